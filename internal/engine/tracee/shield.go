package tracee

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

// shieldTime is how long shielded threads stay still after their tracer's death.
var shieldTime = time.Second

// shieldCodeSize is the room for one thread's code, and half of the root's. The last page of the scratch stays unused.
const shieldCodeSize = 256

// A shield is a group's count of the calls of Shield that are in progress.
type shield struct {
	wanted atomic.Bool // Shield has been called.

	mu     sync.Mutex
	users  int
	lower  func(whole bool) error
	err    error // of raising it
	spoilt bool  // Some f has failed since, and may have left a change behind.
}

// Shield runs f, during which the death of the tracer would leave every thread of the
// group asleep for another second. That lets a process which outlives the caller put back
// what f has it change for a moment. If the ptrace server lives, it holds the threads besides until no
// process has the descriptor latch any more. That is -1 for a group that does without the ptrace server.
// If it dies, the root ends half way through that second, and the tree with it, unless f has succeeded by then.
//
// It returns [obstacle.Exposed] if the stop has left alone a sleeper that could ever wake by itself. [LeaveUntimed] leaves none.
// Calls in the group's processes wait until f returns, so f must make none. Shields may
// overlap and nest.
func (p *Process) Shield(f func(latch int) error) (err error) {
	s := &p.group.shield
	s.wanted.Store(true)
	if slices.ContainsFunc(p.group.sleepers, func(t *Thread) bool { return t.mayWakeBy(math.MaxInt64) }) {
		return obstacle.Exposed
	}
	s.mu.Lock()
	if s.users == 0 {
		s.lower, s.err = p.group.raiseShield()
		s.spoilt = false
	}
	s.users, err = s.users+1, s.err
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.spoilt = s.spoilt || err != nil && s.err == nil
		if s.users--; s.users == 0 {
			err = errors.Join(err, s.lower(!s.spoilt))
		}
	}()
	if err != nil {
		return err
	}
	return f(p.group.latch())
}

// WantedShield reports whether [Process.Shield] has been called, even in vain.
func (g *Group) WantedShield() bool { return g.shield.wanted.Load() }

// ErrandPatience is how long a process with a shield's latch may hold the tree. That is then killed, and so restored.
var ErrandPatience = 30 * time.Second

// Pledge is for the process that has a shield's latch. If that dies before it has called redeem, the tree is killed and
// so restored: what it had taken out of a queue is gone.
func Pledge(latch int) (redeem func()) {
	ptrace.TellPledge(latch, 1)
	return func() { ptrace.TellPledge(latch, -1) }
}

// latch returns the connection to one of the ptrace server's tracers. They learn of the worker's death from its end, and wait for each other.
func (g *Group) latch() int {
	if r, ok := g.tracers[0].port.(*ptrace.Relay); ok && !r.Empty() {
		return r.FD()
	}
	return -1
}

// raiseShield occupies every tracer, and points its threads at code that sleeps.
// Call lower after an error too, and tell it whether all that was changed meanwhile is known to be back.
func (g *Group) raiseShield() (lower func(whole bool) error, err error) {
	root := g.Procs[0].Threads[0]
	if err := root.do(func() error { return nil }); err != nil { // It may have been left asleep.
		return func(bool) error { return nil }, err
	}
	var fuse uint64
	var occupied sync.WaitGroup
	occupied.Add(len(g.tracers))
	raised, lowered, done := make(chan error, len(g.tracers)), make(chan error, len(g.tracers)), make(chan struct{})
	var mu sync.Mutex
	used := map[*space]uint64{}
	place := func(t *Thread) (uint64, error) {
		mu.Lock()
		defer mu.Unlock()
		s := t.Process.space
		at := used[s]
		if used[s] += shieldCodeSize; t == root {
			used[s], fuse = used[s]+shieldCodeSize, s.scratch+at
		}
		if used[s] > scratchSize-page.Size {
			return 0, Unsupported("unread messages beside over %d threads of one process", at/shieldCodeSize)
		}
		return s.scratch + at, nil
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
					diverted, err = append(diverted, t), t.pointAtSleep(addr, t == root)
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
	return func(whole bool) error {
		if whole && fuse != 0 {
			_, _ = root.Process.WriteAt(amd64.Words(0), int64(fuse)) // It fails for a root that has ended.
		}
		close(done)
		return gather(lowered)
	}, gather(raised)
}

// pointAtSleep writes code at addr that sleeps and goes back to the program. Unlike
// nanosleep, ppoll leaves alone what the kernel keeps to restart an interrupted call.
// With a fuse it exits half way, unless the word at addr has been cleared or the ptrace server leads it past that.
func (t *Thread) pointAtSleep(addr uint64, fused bool) error {
	span := func(d time.Duration) []byte { return amd64.Words(uint64(d/time.Second), uint64(d%time.Second)) }
	p := amd64.Program{Base: addr, Text: slices.Concat(amd64.Words(1), span(shieldTime))}
	if fused {
		p.Text = slices.Concat(amd64.Words(1), span(shieldTime/2), span(shieldTime/2))
	}
	entry := p.Here()
	p.Syscall(unix.SYS_PPOLL, 0, 0, addr+8, 0, 8)
	if fused {
		var exit amd64.Program
		exit.Syscall(unix.SYS_EXIT_GROUP, 1)
		p.Load(amd64.RCX, addr)
		p.Emit(0xe3, byte(len(exit.Text))) // JRCXZ past the exit
		p.Emit(exit.Text...)
		p.Syscall(unix.SYS_PPOLL, 0, 0, addr+24, 0, 8)
	}
	p.Epilogue(t.Regs, t.Mask)
	return t.pointAt(&p, entry)
}
