package tracee

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxTracers = 16
	// reapEvery is how often an idle tracer looks for threads that were killed. Until it
	// has reaped them, their pid namespace cannot end.
	reapEvery = 20 * time.Millisecond
)

var errReleased = errors.New("the process is no longer held")

// A tracer is an operating system thread that holds tracees, through a thread of the deputy's.
// When it ends, the kernel lets go of whatever it still holds.
type tracer struct {
	group  *Group
	index  int
	tid    int
	port   port
	holder int // The id of the thread behind the port.
	jobs   chan func()
	ready  chan struct{}
	done   chan struct{}

	// These belong to the tracer's own goroutine, or to Stop between jobs.
	threads  []*Thread
	released bool
	buffer   []byte   // For laying out batches.
	errands  []errand // For askEach.
}

func (g *Group) startTracers(n int) (err error) {
	relays := make([]*relay, n)
	if g.options.Direct {
		muteStops()
	} else if relays, err = dial(n, g.options); err != nil {
		return err
	}
	for i, r := range relays {
		tr := &tracer{group: g, index: i, jobs: make(chan func()), ready: make(chan struct{}), done: make(chan struct{})}
		g.tracers = append(g.tracers, tr)
		go tr.serve(r)
	}
	for _, tr := range g.tracers {
		<-tr.ready
	}
	return nil
}

// serve is the tracer. It holds its tracees itself if r is nil.
func (tr *tracer) serve(r *relay) {
	runtime.LockOSThread()
	if unix.Gettid() == os.Getpid() {
		// The main thread never ends. Occupy it while another one starts.
		go tr.serve(r)
		<-tr.ready
		runtime.UnlockOSThread()
		return
	}
	defer close(tr.done)
	tr.tid = unix.Gettid()
	if tr.port, tr.holder = (direct{}), tr.tid; r != nil {
		tr.port, tr.holder = r, r.tid
		defer r.end()
	}
	hurry(tr.tid)
	var anywhere unix.CPUSet
	_ = unix.SchedGetaffinity(0, &anywhere)
	close(tr.ready)
	tick := time.NewTicker(reapEvery)
	defer tick.Stop()
	for !tr.released || slices.ContainsFunc(tr.threads, func(t *Thread) bool { return t.keep && t.state == stopped }) {
		select {
		case job := <-tr.jobs:
			tr.run(job, &anywhere)
		case <-tick.C:
			if tr.group.settled.Load() {
				tr.reap()
			}
		}
	}
}

// run does a job on one processor with the deputy's thread. They take turns, and waking
// another processor for each would cost more than the request.
func (tr *tracer) run(job func(), anywhere *unix.CPUSet) {
	if tr.holder != tr.tid {
		var here unix.CPUSet
		here.Set(currentCPU())
		_, _ = unix.SchedSetaffinity(0, &here), unix.SchedSetaffinity(tr.holder, &here) // It only saves time.
		defer unix.SchedSetaffinity(0, anywhere)                                        //nolint:errcheck // It had that set before.
	}
	job()
}

// hurry favours the calling thread, whose id is tid. That only shortens pauses, so a refusal is no error.
func hurry(tid int) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	_ = unix.Setpriority(unix.PRIO_PROCESS, tid, -15)
}

// reap collects the threads that have died.
func (tr *tracer) reap() {
	held := slices.DeleteFunc(slices.Clone(tr.threads), func(t *Thread) bool { return t.state != stopped && t.state != undead })
	answers, _ := tr.askEach(held, func(list []errand, t *Thread) []errand { return append(list, waiting(t.Tid, unix.WNOWAIT)) })
	for i, t := range held {
		_, _ = t.polled(answers[i][0]) // The thread's state has the outcome.
	}
}

// do runs f on the tracer.
func (tr *tracer) do(f func() error) error {
	select {
	case <-tr.done:
		return errReleased
	default:
	}
	if unix.Gettid() == tr.tid {
		return f()
	}
	result := make(chan error, 1)
	tr.start(f, result)
	return <-result
}

// start has the tracer run f and send its error to result, which must have room.
func (tr *tracer) start(f func() error, result chan<- error) {
	select {
	case tr.jobs <- func() { result <- f() }:
	case <-tr.done:
		result <- errReleased
	}
}

// awaitEnd returns once the kernel has ended the tracer's thread, and so let go of its tracees.
func (tr *tracer) awaitEnd() {
	<-tr.done
	for b := newBackoff(); ; b.wait() {
		if status, err := ReadStatus(tr.holder); err != nil || status.State == 'Z' || status.State == 'X' {
			return
		}
	}
}

// A backoff paces a poll. The kernel has no wait for a tracee that takes a deadline.
type backoff struct{ start time.Time }

func newBackoff() backoff { return backoff{time.Now()} }

func (b backoff) elapsed() time.Duration { return time.Since(b.start) }

func (b backoff) wait() {
	const spin = 30 * time.Microsecond
	if elapsed := b.elapsed(); elapsed > spin {
		pause := unix.NsecToTimespec(int64(min(elapsed/4, 2*time.Millisecond)))
		_ = unix.Nanosleep(&pause, nil) // Waking early is harmless.
	}
}
