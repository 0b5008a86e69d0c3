package actor

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A saver drives an instance's [save.Machine] on the instance's goroutine, and carries out its steps.
type saver struct {
	*parts
	// writer is nil until Open, or until the instance goes on without the store. Opening is held by whoever sets it.
	writer  atomic.Pointer[snapshot.Writer]
	opening sync.Mutex
	// running counts the instance's goroutine and its helpers. stopped is closed once that goroutine has ended.
	running sync.WaitGroup
	stopped chan struct{}
	mail    mailbox
	// client joins the scheduler when it is first called, and joined says that it has been.
	client    func() *sched.Client
	joined    atomic.Bool
	feed      *ship.Feed
	spool     spool
	timeline  timeline
	watermark watermark
	// protected is the same for cuts that the follower or the store has taken, and setbacks counts those that have got to neither.
	protected watermark
	setbacks  atomic.Uint64
	// Once capturing has ended, no checkpoint goes on trying to capture the actor.
	capturing   context.Context
	endCaptures context.CancelFunc
	// Once storing has ended, the upload of a provisional cut is given up.
	storing    context.Context
	endStoring context.CancelFunc
	// asked is signalled by each request for a checkpoint.
	asked chan struct{}
	// mayLoad is closed when it is the volume's turn to load.
	mayLoad chan struct{}
	// hurried is what [Instance.Hurry] has last been told, and uploading says that an Upload step is under way.
	hurried, uploading atomic.Bool
	// called numbers the last period in which the scheduler has heard of a request.
	called atomic.Int64
	// submitted counts the jobs of handovers and exits that have not ended.
	submitted atomic.Int32
	// keptCut is the sequence of the last cut that was begun, or 0 if that is neither spooled nor committed. committedCut is that of the last commit.
	keptCut, committedCut atomic.Uint64
	// savedFiles has the hashes of the host files that the store was found to hold since its last recovery.
	savedFiles sync.Map

	// Only the machine's steps use the rest, or an exit while it has the machine to itself.

	// captured is the cut between a Capture and its Settle, or nil.
	captured *cut
	// book ends the commit whose Swap is over.
	book func() (heads.Head, error)
	// recorded is closed once the worker's disk has all that recordCommit was given. It is nil before the first call.
	recorded <-chan struct{}
	// uploadBegan is when the last Upload step did.
	uploadBegan time.Time
	trials      trials
	// historyLost says that the volume's saved history is to be dropped.
	historyLost bool
	// savedLookups is the version of those in the last cut, or 0 if that has failed.
	savedLookups uint64
}

// A mailbox carries calls of the machine to the instance's goroutine, in order. Its lock is a leaf.
type mailbox struct {
	mu      sync.Mutex
	calls   []func(*save.Machine)
	arrived chan struct{}
}

// tell has the instance's goroutine make a call between two steps. It never waits.
func (in *saver) tell(call func(*save.Machine)) {
	in.mail.mu.Lock()
	defer in.mail.mu.Unlock()
	in.mail.calls = append(in.mail.calls, call)
	chans.Signal(in.mail.arrived)
}

func (in *saver) readMail(m *save.Machine) {
	in.mail.mu.Lock()
	calls := in.mail.calls
	in.mail.calls = nil
	chans.Clear(in.mail.arrived)
	if _, commit := m.States(); commit != save.Swapping { // Otherwise the swap may be waiting for it.
		chans.Clear(in.asked)
	}
	in.mail.mu.Unlock()
	if err := in.Err(); err != nil {
		m.Stop(err)
	}
	for _, call := range calls {
		call(m)
	}
}

// initSaving prepares a new instance. Precondition: its host and ctx are set.
func (in *saver) initSaving() {
	in.stopped, in.mayLoad = make(chan struct{}), make(chan struct{})
	in.mail.arrived, in.asked, in.spool.followed = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	in.feed = ship.NewFeed(in.ID(), feedSource{in})
	in.client = sync.OnceValue(func() *sched.Client {
		ahead := in.spool.inherited.Load()
		client := in.host.scheduler.Join(sched.Terms{
			Interval: max(in.record.Spec.Interval, 0), Sooner: in.record.Spec.Sooner, Phase: rand.Float64(),
			Unsaved: in.unsaved(), Followed: in.maySpool(), Ahead: ahead, Whole: in.recalled > 0 && !ahead,
		}, in.grant)
		context.AfterFunc(in.ctx, client.Leave)
		in.joined.Store(true)
		return client
	})
}

// unsaved returns for how long the instance has run since its last cut. An earlier worker may have started it.
func (in *saver) unsaved() time.Duration {
	in.mu.Lock()
	defer in.mu.Unlock()
	return max(0, min(time.Since(in.status.CutAt), time.Since(in.record.Started)))
}

func (in *saver) grant(job sched.Job) {
	switch job.Kind {
	case sched.Load:
		close(in.mayLoad)
	case sched.Compact:
		go in.compact()
	default:
		in.tell(func(m *save.Machine) { m.Granted(job) })
	}
}

// beginSaving has a running instance saved, loaded and collected until it ends.
func (in *saver) beginSaving() {
	go func() {
		began := time.Now()
		in.awaitFullSpeed()
		in.timeline.add(began, "load")
		if in.record.RestoredFrom > 0 {
			charged := facts{in}.Charged()
			in.tell(func(m *save.Machine) { m.SetCharged(charged) })
		}
		in.client()
	}()
	go in.loadFiles()
	go in.collect()
	go in.outliveRecoveries()
	if s := in.record.Spec; s.Interval > time.Second && !s.Sooner {
		go in.watchQuiet(min(s.Interval/8, time.Second))
	}
}

// drive is the instance's goroutine. It returns once the instance has ended, and its machine has wound down.
func (in *saver) drive() {
	defer close(in.stopped)
	interval := in.record.Spec.Interval
	m := save.New(save.Config{
		Scheduler: func() save.Scheduler { return in.client() }, Instance: facts{in},
		OnRequest: interval < 0, Batches: interval == 0 || interval >= time.Second,
	})
	defer in.leaveToNextWorker()
	for ended := in.ctx.Done(); ; {
		in.readMail(m)
		step, again := m.Next(time.Now())
		if step != nil {
			in.take(m, step)
			continue
		} else if m.Over() {
			return
		}
		var due <-chan time.Time
		if !again.IsZero() {
			due = time.After(time.Until(again))
		}
		select {
		case <-in.mail.arrived:
		case <-due:
		case <-ended:
			ended = nil
		}
	}
}

// take carries out a step, or begins one for the background.
func (in *saver) take(m *save.Machine, s *save.Step) {
	run := func() save.Result { return in.carryOut(s) }
	if s.Kind == save.Upload {
		run = in.beginUpload(s)
	}
	run = in.timed(s, run)
	if s.Background {
		in.running.Go(func() {
			result := run()
			in.tell(func(m *save.Machine) { m.Done(time.Now(), s, result) })
		})
		return
	}
	result := run()
	in.readMail(m)
	m.Done(time.Now(), s, result)
}

func (in *saver) carryOut(s *save.Step) (r save.Result) {
	switch s.Kind {
	case save.Examine:
		r.Finding = in.examine(s)
	case save.Capture:
		r = in.capture(s)
	case save.Spool:
		r.Stats, r.Err = in.spoolCut(s)
	case save.Swap:
		in.swap(s)
	case save.Book:
		r.Head, r.Err = in.bookCommit(s)
	case save.Settle:
		r.Err = in.settle(s)
	case save.Audit:
		r.Whole, r.Err = in.audit()
	case save.Evict:
		in.evict()
	}
	return r
}

// facts is the [save.Instance] of a saver that has a writer.
type facts struct{ in *saver }

func (f facts) Charged() int64 {
	bytes, _ := f.in.sandbox.Cgroup().MemoryUsage() // It fails only as the instance ends.
	return bytes
}

func (f facts) Used() time.Duration {
	used, _ := f.in.sandbox.Cgroup().CPUTime() // It fails only as the instance ends.
	return used
}

func (f facts) Backlog() (snapshot.Stats, bool) { return f.in.writer.Load().Backlog() }

func (f facts) Deserted() bool { return !f.in.feed.Followed() && f.in.feed.Progress().Holder != "" }

func (f facts) CheckLabel(label string) error { return f.in.writer.Load().Head().CheckName(label) }

func (f facts) MaySpool() bool { return f.in.maySpool() }
func (f facts) Hurried() bool  { return f.in.hurried.Load() }
func (f facts) Wasteful() bool { return f.in.writer.Load().Wasteful() }
func (f facts) SpoolEvicted()  { f.in.noteSpoolEvicted() }
