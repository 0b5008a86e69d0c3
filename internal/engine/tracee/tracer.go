package tracee

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

const (
	maxTracers = 16
	tracerNice = -15
	// usualTracers is the most that a stop starts. More only contend for the kernel's locks.
	usualTracers = 4
	// reapEvery is how often an idle tracer looks for threads that were killed. Until it
	// has reaped them, their pid namespace cannot end.
	reapEvery = 20 * time.Millisecond
)

var errReleased = errors.New("the process is no longer held")

// A tracer holds tracees, and runs one job at a time on them. The kernel's tracer is a thread of the
// ptrace server's or, for a direct group, one of this process's. When that ends, the kernel lets go of whatever it still holds.
type tracer struct {
	group  *Group
	index  int
	port   ptrace.Port
	holder pidns.HostPID // The id of the thread behind the port.
	direct chan func()   // Takes the jobs to that thread, if it is this process's.
	done   chan struct{} // Closed once it takes no more jobs.
	runner atomic.Int64  // The id of the thread that runs its job, or 0.

	busy sync.Mutex // Held for a job. It guards the rest, which Stop may also use between jobs.

	threads    []*Thread
	released   bool
	reaper     *time.Timer
	buffer     []byte             // For laying out batches.
	operations []ptrace.Operation // For askEach.
}

func (g *Group) startTracers(n int) (err error) {
	relays := make([]*ptrace.Relay, n)
	if g.options.Direct {
		ptrace.MuteStops()
	} else if relays, err = g.dial(n); err != nil {
		return err
	}
	for _, r := range relays {
		g.addTracer(r)
	}
	return nil
}

func (g *Group) dial(n int) ([]*ptrace.Relay, error) {
	o := g.options
	return ptrace.Dial(ptraceServer, n, o.Limit, ptrace.Tree{Root: o.root, ClockOffset: o.ClockOffset, Filters: o.Filters})
}

// connect gives a tracer that was started with an empty relay a real one.
func (tr *tracer) connect() error {
	if r, ok := tr.port.(*ptrace.Relay); !ok || !r.Empty() {
		return nil
	}
	relays, err := tr.group.dial(1)
	if err == nil {
		tr.port, tr.holder = relays[0], relays[0].Tid
	}
	return err
}

// addTracer starts a tracer, which is direct if r is nil. With an empty one, it does without the ptrace server until its first request.
func (g *Group) addTracer(r *ptrace.Relay) {
	tr := &tracer{group: g, index: len(g.tracers), done: make(chan struct{})}
	if r != nil {
		tr.port, tr.holder = r, r.Tid
	} else {
		tr.port, tr.direct = ptrace.Direct{}, make(chan func())
		ready := make(chan struct{})
		go helper.OnOwnThread(func() error { return tr.serve(ready) }) //nolint:errcheck // It has none.
		<-ready
	}
	g.tracers = append(g.tracers, tr)
	tr.busy.Lock()
	defer tr.busy.Unlock()
	tr.reaper = time.AfterFunc(reapEvery, tr.reapIdle)
}

// serve is the thread of a direct tracer.
func (tr *tracer) serve(ready chan struct{}) error {
	tr.holder = pidns.HostPID(unix.Gettid())
	hurry(tr.holder)
	close(ready)
	for job := range tr.direct {
		job()
	}
	return nil
}

// do runs f as a job, or as part of the one that the caller is in. Through the ptrace server it runs in the
// caller's own thread, because handing it to another would cost more than most jobs do.
func (tr *tracer) do(f func() error) (err error) {
	if runner := tr.runner.Load(); runner != 0 && runner == int64(unix.Gettid()) {
		return f()
	}
	tr.busy.Lock()
	defer tr.busy.Unlock()
	if chans.IsClosed(tr.done) {
		return errReleased
	}
	if r, ok := tr.port.(*ptrace.Relay); ok {
		runtime.LockOSThread()
		tr.runner.Store(int64(unix.Gettid()))
		leave := r.Join()
		err = f()
		leave()
		tr.runner.Store(0)
		runtime.UnlockOSThread()
	} else {
		over := make(chan struct{})
		tr.runner.Store(int64(tr.holder))
		tr.direct <- func() { err = f(); close(over) }
		<-over
		tr.runner.Store(0)
	}
	if tr.released && !slices.ContainsFunc(tr.threads, func(t *Thread) bool { return t.keep && t.state == stopped }) {
		tr.endLocked()
	}
	return err
}

func (tr *tracer) endLocked() {
	tr.reaper.Stop()
	if r, ok := tr.port.(*ptrace.Relay); ok {
		r.Retire(len(tr.group.tracers) == 1 && !slices.ContainsFunc(tr.threads, func(t *Thread) bool { return t.state != ended && t.state != asleep }))
	} else {
		close(tr.direct)
	}
	close(tr.done)
}

// reapIdle reaps between jobs, and takes no more than a twentieth of the tracer's time for that.
func (tr *tracer) reapIdle() {
	_ = tr.do(func() error { // One that has ended holds nothing.
		began := time.Now()
		if tr.group.settled.Load() {
			tr.reap()
		}
		tr.reaper.Reset(max(reapEvery, 20*time.Since(began)))
		return nil
	})
}

// hurry favours the calling thread, whose id is tid. That only shortens pauses, so a refusal is no error.
func hurry(tid pidns.HostPID) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	_ = unix.Setpriority(unix.PRIO_PROCESS, int(tid), tracerNice)
}

// hurryCaller gives the calling goroutine a tracer's priority until relax.
func hurryCaller() (relax func()) {
	runtime.LockOSThread()
	level, err := unix.Getpriority(unix.PRIO_PROCESS, 0) // It is 20 less the nice value.
	if err != nil || unix.Setpriority(unix.PRIO_PROCESS, 0, tracerNice) != nil {
		return runtime.UnlockOSThread
	}
	return func() {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-level) // Anyone may give up a favour.
		runtime.UnlockOSThread()
	}
}

// reap collects the threads that have died.
func (tr *tracer) reap() {
	held := slices.DeleteFunc(slices.Clone(tr.threads), func(t *Thread) bool { return t.state != stopped && t.state != undead })
	answers, _ := tr.askEach(held, func(list []ptrace.Operation, t *Thread) []ptrace.Operation {
		return append(list, ptrace.Waiting(t.Tid, unix.WNOWAIT))
	})
	for i, t := range held {
		_, _ = t.polled(answers[i][0]) // The thread's state has the outcome.
	}
}

// Start has the tracer run f and send its error to result, which must have room.
func (tr *tracer) start(f func() error, result chan<- error) {
	go func() { result <- tr.do(f) }()
}

// awaitEnd returns once the kernel has ended the tracer's thread, and so let go of its tracees.
// It kills a ptrace server whose thread takes too long.
func (tr *tracer) awaitEnd() {
	<-tr.done
	for b, left := ptrace.NewBackoff(), stragglerLimit; left > 0; {
		if status, err := hostproc.ReadStatus(tr.holder); err != nil || status.State == 'Z' || status.State == 'X' {
			return
		}
		began := time.Now()
		b.Wait()
		left -= min(time.Since(began), ptrace.LongestRead)
		if r, ok := tr.port.(*ptrace.Relay); ok {
			r.ContinueServer(stragglerLimit - left)
		}
	}
	if r, ok := tr.port.(*ptrace.Relay); ok {
		r.KillServer(stragglerLimit)
	}
}
