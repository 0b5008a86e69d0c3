package tracee

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// A Group is a set of stopped processes.
type Group struct {
	// Procs are the live processes: the root first, and each parent before its children.
	Procs []*Process
	// Zombies are the statuses of the processes that wait to be reaped.
	Zombies []hostproc.Status
	// Began is when the first thread was told to stop.
	Began time.Time

	ctx     context.Context
	root    pidns.HostPID
	options Options
	tracers []*tracer
	discard bool
	settled atomic.Bool // Stop has returned the group.
	astray  atomic.Bool // Some thread runs injected code, and nobody waits for it.
	woken   atomic.Bool // A sleeper has been stopped, and may have run before that.

	indebted atomic.Bool // It has had a loan.

	sleepers  []*Thread     // Those that the stop has left alone.
	untouched bool          // They were all of its threads.
	calmUntil time.Duration // It counts on the pause to be over by then, on the caller's monotonic clock.

	shield shield
	brakes brakes
	loans  []*loan // Belongs to whoever stops or releases the group.
	naps   map[pidns.HostPID]restart.Nap
	lonely sync.Mutex // Held to rescue a thread that has no Process.

	mu      sync.Mutex
	adopted []*Process
	alarms  []Alarm
}

// onTracers runs f on every tracer at once, and returns their first error. While it
// waits, it calls idle, if there is one, every few milliseconds.
func (g *Group) onTracers(f func(*tracer) error, idle func()) error {
	return onEach(g.tracers, f, idle)
}

// onEach is like onTracers for some of them.
func onEach(tracers []*tracer, f func(*tracer) error, idle func()) (first error) {
	if len(tracers) == 0 {
		return nil
	}
	if idle != nil {
		defer repeat(2*time.Millisecond, idle)()
	}
	results := make(chan error, len(tracers))
	for _, tr := range tracers[1:] {
		tr.start(func() error { return f(tr) }, results)
	}
	first = tracers[0].do(func() error { return f(tracers[0]) })
	for range tracers[1:] {
		first = cmp.Or(first, <-results)
	}
	return first
}

// repeat calls f at intervals until stop has returned. It costs no goroutine before the first.
func repeat(interval time.Duration, f func()) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(interval, func() {
		mu.Lock()
		defer mu.Unlock()
		if timer != nil {
			f()
			timer.Reset(interval)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
	}
}

// Each calls f for every thread of Procs, several at a time, and returns the first
// error. Calls on the thread that f is given are at their cheapest there. f must not
// use any other thread.
func (g *Group) Each(f func(*Thread) error) error {
	return g.onTracers(func(tr *tracer) error { return tr.each(f) }, nil)
}

func (tr *tracer) each(f func(*Thread) error) error {
	for _, t := range tr.threads {
		if t.isMember() {
			if err := f(t); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Thread) isMember() bool {
	return t.Process != nil && !t.keep && (t.state != ended || !t.Process.made && t.Debug == nil)
}

// members returns the threads that each visits.
func (tr *tracer) members() []*Thread {
	return slices.DeleteFunc(slices.Clone(tr.threads), func(t *Thread) bool { return !t.isMember() })
}

// Check returns an error with an obstacle if a sleeper has run or a process has been killed since the
// stop, or a call has let it take a stop or continuation that was on its way. Its parent
// hears of those, so what was read of the group may not be of one instant.
func (g *Group) Check() error {
	if err := g.checkAlarms(); err != nil {
		return err
	}
	return g.onTracers(func(tr *tracer) error {
		if err := tr.checkSleepers(); err != nil {
			return err
		}
		threads := slices.DeleteFunc(tr.members(), func(t *Thread) bool { return t.state == vforking || t.state == asleep })
		for _, t := range threads {
			if t.jobMoved {
				return fmt.Errorf("pid %d was being stopped or continued: %w", t.NSTid, obstacle.Busy)
			} else if t.state != stopped {
				return hostproc.ErrGone
			}
		}
		for _, t := range tr.threads {
			if t.state == vforking {
				if status, _ := hostproc.ReadStatus(t.Tid); !t.stillVforks(status.State) {
					return hostproc.ErrGone
				}
			}
		}
		var mask [8]byte
		_, err := tr.askEach(threads, func(list []ptrace.Operation, t *Thread) []ptrace.Operation {
			return append(list, t.operation(unix.PTRACE_GETSIGMASK, 8, mask[:]))
		})
		return err
	}, nil)
}

// tieToTracer has the root die if the ptrace server does, in a tree with debuggers, or seccomp filters of its own. Injected
// calls could trip those then, and kill one process of many. An actor that dies whole is restored.
func (g *Group) tieToTracer() error {
	root := g.Procs[0].Threads[0]
	if len(g.loans) == 0 && !slices.ContainsFunc(g.Procs, func(p *Process) bool { return slices.ContainsFunc(p.Threads, (*Thread).filtered) }) {
		return nil
	}
	return root.do(func() error { return root.setOptions(baseOptions | unix.PTRACE_O_EXITKILL) })
}

// Tidy removes the scratch memory, so that a later release need not run anything in the
// processes. It works even when they are frozen by then, or the group's context has ended.
// Threads from [Thread.Clone] must have their registers and descriptors by then.
func (g *Group) Tidy() error {
	if g.astray.Load() {
		return nil // That thread still needs its scratch memory.
	}
	g.renewIdentities()
	return errors.Join(g.unmapScratches(), g.returnLoans())
}

func (g *Group) unmapScratches() error {
	if !slices.ContainsFunc(g.Procs, func(p *Process) bool { return p.Scratch() != 0 }) && len(g.adopted) == 0 {
		return nil
	}
	return g.onTracers(func(tr *tracer) error {
		if err := tr.setScratches(false, func(*Thread) bool { return true }); err != nil {
			return err
		}
		return tr.each(func(t *Thread) error {
			caller := t.Process.Caller()
			if t != caller && caller.Sleep == nil || t.Vforked != nil || t.state == asleep {
				return nil
			}
			return unlessGone(t.do(t.unmapScratch))
		})
	}, nil)
}

// Release lets every thread go on, and returns the alarms that their waits need. The
// processes from [Process.Fork] stay until they are killed.
func (g *Group) Release() ([]Alarm, error) {
	_ = g.onTracers((*tracer).rescueRest, nil) // It fails only in a group that is released.
	err := errors.Join(g.Tidy(), g.untieSiblings(), g.settleLoans())
	for _, p := range g.Procs {
		if slices.ContainsFunc(p.Threads, func(t *Thread) bool { return t.lost && t.filtered() }) {
			g.Procs[0].Threads[0].lost = true // So it dies with its tracer: see tieToTracer.
		}
	}
	err = errors.Join(err, g.detachAll())
	var ending sync.Map
	err = errors.Join(err, g.onTracers(func(tr *tracer) (err error) {
		var clings, keeps bool
		for _, t := range tr.threads {
			if t.state == asleep {
				t.noteAlarm()
				continue
			} else if t.state == running && t.seized() {
				t.warnOfStraggler()
			}
			t.keep = t.keep && !g.astray.Load()
			if t.state == stopped && !t.keep && !t.lost {
				err = errors.Join(err, tr.detach(t))
			}
			keeps = keeps || t.state == stopped && t.keep
			clings = clings || t.state != ended
		}
		if clings && !keeps {
			ending.Store(tr, nil)
		}
		tr.released = true
		return err
	}, nil))
	for tr := range ending.Range {
		tr.(*tracer).awaitEnd()
	}
	for _, p := range append(g.adopted, g.Procs...) {
		p.close()
	}
	return g.alarms, err
}

// untieSiblings lets the restored threads that have siblings outlive their tracer, before any of them runs. One that a sibling's
// core dump or exec is ending can no longer be detached, and the tracer's end would then kill the whole process.
func (g *Group) untieSiblings() error {
	tied := func(t *Thread) bool {
		return t.state == stopped && t.Process.made && len(t.Process.Threads) > 1 && t.Regs.Rip != 0 && !t.lost
	}
	if g.discard || len(g.adopted) == 0 {
		return nil
	}
	return g.onTracers(func(tr *tracer) error {
		_, err := tr.askEach(slices.DeleteFunc(tr.members(), func(t *Thread) bool { return !tied(t) }), func(list []ptrace.Operation, t *Thread) []ptrace.Operation {
			return append(t.puttingBack(list), t.order(unix.PTRACE_SETOPTIONS, baseOptions))
		})
		return unlessGone(err)
	}, nil)
}

// Discard is like Release, but the processes from [Thread.Clone] die without having run.
func (g *Group) Discard() ([]Alarm, error) {
	g.discard = true
	return g.Release()
}

func unlessGone(err error) error {
	if errors.Is(err, hostproc.ErrGone) {
		return nil
	}
	return err
}

// detach lets stopped threads go, and passes over those that have been killed.
func (tr *tracer) detach(threads ...*Thread) (err error) {
	threads = slices.DeleteFunc(slices.Clone(threads), func(t *Thread) bool {
		p := t.Process
		return p != nil && p.made && (t.Regs.Rip == 0 || p.group.discard) // It has no program, so it ends with the tracer.
	})
	answers, _ := tr.askEach(threads, func(list []ptrace.Operation, t *Thread) []ptrace.Operation {
		if t.Process != nil {
			if t.noteAlarm(); t.Process.made {
				list = t.puttingBack(list)
			}
		}
		return append(list, t.order(unix.PTRACE_DETACH, 0))
	})
	for i, t := range threads {
		failure := ptrace.Outcome(answers[i])
		if err = errors.Join(err, unlessGone(failure)); failure == nil {
			t.state = ended
		}
	}
	return err
}
