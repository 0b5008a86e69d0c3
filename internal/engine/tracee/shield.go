package tracee

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// shieldTime is how long shielded threads stay still after their tracer's death.
var shieldTime = time.Second

// shieldCodeSize is the room for one thread's code. The last page of the scratch stays unused.
const shieldCodeSize = 256

// A shield is a group's count of the calls of Shield that are in progress.
type shield struct {
	mu    sync.Mutex
	users int
	lower func() error
	err   error // of raising it
}

// Shield runs f, during which the death of the tracer would leave every thread of the
// group asleep for another second. That lets a process which outlives the caller put back
// what f has it change for a moment. If the deputy lives, it holds the threads besides until no
// process has the descriptor latch any more. That is -1 for a group that does without the deputy.
//
// It returns [ErrExposed] if the stop has left alone a sleeper that could wake meanwhile.
// Calls in the group's processes wait until f returns, so f must make none. Shields may
// overlap and nest.
func (p *Process) Shield(f func(latch int) error) (err error) {
	if !p.group.allSheltered() {
		return ErrExposed
	}
	s := &p.group.shield
	s.mu.Lock()
	if s.users == 0 {
		s.lower, s.err = p.group.raiseShield()
	}
	s.users, err = s.users+1, s.err
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.users--; s.users == 0 {
			err = errors.Join(err, s.lower())
		}
	}()
	if err != nil {
		return err
	}
	return f(p.group.latch())
}

// Pledge is for the process that has a shield's latch. If that dies before it has called redeem, the tree is killed and
// so restored: what it had taken out of a queue is gone.
func Pledge(latch int) (redeem func()) {
	tell := func(change int) {
		message := appendHeader(nil, [5]int{opPledge, 0, 0, change})
		for errors.Is(unix.Send(latch, message, unix.MSG_NOSIGNAL), unix.EINTR) { // A deputy that has died kills nothing.
		}
	}
	tell(1)
	return func() { tell(-1) }
}

// latch returns the connection to one of the deputy's tracers. They learn of the worker's death from its end, and wait for each other.
func (g *Group) latch() int {
	if r, ok := g.tracers[0].port.(*relay); ok && !r.empty() {
		return r.conn
	}
	return -1
}

// raiseShield occupies every tracer, and points its threads at code that sleeps.
// Call lower after an error too.
func (g *Group) raiseShield() (lower func() error, err error) {
	var occupied sync.WaitGroup
	occupied.Add(len(g.tracers))
	raised, lowered, done := make(chan error, len(g.tracers)), make(chan error, len(g.tracers)), make(chan struct{})
	var mu sync.Mutex
	used := map[*space]uint64{}
	place := func(t *Thread) (uint64, error) {
		mu.Lock()
		defer mu.Unlock()
		s := t.Process.space
		if used[s] += shieldCodeSize; used[s] > scratchSize-page.Size {
			return 0, Unsupported("unread messages beside over %d threads of one process", used[s]/shieldCodeSize-1)
		}
		return s.scratch + used[s] - shieldCodeSize, nil
	}
	select {
	case <-g.tracers[0].done:
		return func() error { return nil }, errReleased
	default:
	}
	for _, tr := range g.tracers {
		tr.start(func() (err error) {
			var threads, diverted []*Thread
			err = tr.connect()
			for _, t := range tr.threads {
				if t.Process != nil && !t.Process.made && t.state == stopped && err == nil {
					threads, err = append(threads, t), t.mapScratch()
				}
			}
			occupied.Done()
			occupied.Wait() // Now no batch uses any part of the scratch memory.
			for _, t := range threads {
				var addr uint64
				if err == nil {
					addr, err = place(t)
				}
				if err == nil {
					diverted, err = append(diverted, t), t.pointAtSleep(addr)
				}
			}
			raised <- err
			<-done
			err = nil
			for _, t := range diverted {
				if !t.lost {
					err = errors.Join(err, t.putBack())
				}
			}
			return err
		}, lowered)
	}
	gather := func(results chan error) (err error) {
		for range g.tracers {
			err = errors.Join(err, <-results)
		}
		if err != nil {
			return fmt.Errorf("shield the threads: %w", err)
		}
		return nil
	}
	return func() error { close(done); return gather(lowered) }, gather(raised)
}

// pointAtSleep writes code at addr that sleeps and goes back to the program. Unlike
// nanosleep, ppoll leaves alone what the kernel keeps to restart an interrupted call.
func (t *Thread) pointAtSleep(addr uint64) error {
	p := program{base: addr, text: Words(uint64(shieldTime/time.Second), uint64(shieldTime%time.Second))}
	entry := p.here()
	p.syscall(unix.SYS_PPOLL, 0, 0, addr, 0, 8)
	p.epilogue(t.Regs, t.Mask)
	return t.pointAt(&p, entry)
}
