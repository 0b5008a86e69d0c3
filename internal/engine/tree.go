// Package engine captures a running process tree and restores it in another sandbox.
// It knows nothing of clusters or stores: a cut leaves pages in a stage and returns a
// blob of state, and a restore takes the same back.
//
// Its subpackages each own one kind of state. This package runs them in order, and starts
// the commands that make up the tree.
//
// Lock order: Tree.cutting, Tree.tracing, Tree.streams, Tree.mu.
package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/kernfile"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/landlock"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/policy"
	"github.com/stet-run/stet/internal/engine/procstat"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/stage"
)

// ErrClosed is returned by a tree, and by its sessions, after Close.
var ErrClosed = errors.New("the engine has let go of the actor")

// ErrFrozen says that the actor's cgroup is frozen. That is an obstacle of the kind [obstacle.Busy].
var ErrFrozen = fmt.Errorf("the actor is frozen: %w", obstacle.Busy)

// Config names the parts of an actor that the engine works on.
type Config struct {
	// Sandbox must have been started with the program from package stub as its init.
	Sandbox   *sandbox.Sandbox
	Stage     *stage.Stage
	HostFiles *fileref.Cache
	// Version is the cluster's, which limits what a cut may hold. Nil stays at the oldest.
	Version *version.Cluster
}

// A Tree is the processes of one actor. Goroutines may share it.
type Tree struct {
	config  Config
	initMem *os.File
	filters int             // The number of the sandbox's own seccomp filters.
	ctx     context.Context // Ends at Close.
	cancel  context.CancelCauseFunc

	checkpointing sync.Mutex // Held for a whole call of Cut, and before cutting. It guards policy.
	policy        policy.Policy

	cutting   sync.Mutex // Guards the rest of this group.
	memory    *memory.Tracker
	shared    *shmem.Tracker
	files     *fds.Tracker
	tasks     task.Memo
	lastPause time.Duration
	cuts      int // Counts the attempts.
	finder    fileref.Finder
	visit     *visit           // Or nil, once the tree may have seen this processor.
	limited   []processorLimit // Those that the restore found.

	tracing    chan struct{}         // Holds a token while any thread of the actor is traced.
	roster     tracee.Roster         // Belongs to whoever has the token.
	failures   failures              // Belongs to whoever has the token.
	awaitsLate atomic.Bool           // A stop has given up the token while it waits for late threads.
	load       atomic.Pointer[load]  // Of a restore on demand.
	delicate   atomic.Pointer[pause] // See AwaitPause.
	streams    gate                  // Shut while the whole tree is stopped.

	rest  atomic.Pointer[rest] // Of the last cut, while it may still describe the tree.
	cutAt atomic.Pointer[time.Time]
	moved atomic.Uint64 // Counts what the worker has done to init and the streams.

	starts   *procstat.Server // Shows restored processes their start times, or is nil.
	hollow   bool             // See LeaveHollow.
	repeated bool             // See Repeat.
	flags    flagSearch
	scores   scores

	continued bool // See Continue.

	favored sync.Map // Has the host's id of each session that has a head start.

	tmpfsDirs *mounts.Collector
	turnstile *os.File // Where the programs' own attaches wait for the token, or nil.

	mu       sync.Mutex
	held     *pause
	sessions map[string]*Session
	draining map[*Session]slot             // Those that have been retired, and whose outputs are still read.
	alarms   map[pidns.HostPID]*time.Timer // By the host's id of the thread.

	renumbered bool // See RenumberedTmpfs.
}

// Prepare does ahead what the first Attach in a process would otherwise wait for.
func Prepare() {
	_ = tracee.Prepare() // Attach reports a failure.
	_ = CanLandlock()
	fds.Warm()
	task.Warm()
	memory.Warm()
}

// Attach takes charge of a new sandbox, or of one that has outlived its worker. The
// first cut then holds everything, unless a restore comes before it.
func Attach(c Config) (*Tree, error) {
	if err := tracee.Prepare(); err != nil {
		return nil, err
	}
	task.Warm()
	memory.Warm()
	init, err := hostproc.ReadStatus(c.Sandbox.Pid())
	if err != nil {
		return nil, sandbox.ErrGone
	}
	if err := checkWhole(c.Sandbox); err != nil {
		return nil, err
	}
	mem, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", c.Sandbox.Pid()), os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("attach to init: %w", err)
	}
	t := &Tree{
		config: c, initMem: mem, filters: init.SeccompFilters, tracing: make(chan struct{}, 1),
		memory: memory.NewTracker(c.Stage, c.Sandbox.Cgroup()), shared: shmem.NewTracker(c.Stage, c.Sandbox), files: fds.NewTracker(c.Sandbox),
		sessions: map[string]*Session{}, draining: map[*Session]slot{}, alarms: map[pidns.HostPID]*time.Timer{}, tmpfsDirs: mounts.NewCollector(c.Sandbox),
	}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	if err := script.Steps(t.openTurnstile, t.reopenStarts, t.openSessions, t.resumeProcessorLimits); err != nil {
		return nil, errors.Join(fmt.Errorf("attach to init: %w", err), t.Close())
	}
	t.FindAlarms()
	t.collectTmpfsDirs()
	go t.endHeadStarts()
	return t, nil
}

// Close lets go of the actor without killing it. A tree that a cut holds runs on, so
// kill its sandbox first if it must not. A restored tree that was never resumed dies.
func (t *Tree) Close() error {
	t.cancel(ErrClosed)
	t.cutting.Lock()
	defer t.cutting.Unlock()
	var err error
	if p := t.takeHeld(); p != nil {
		if err = p.end(p.restored); p.load != nil {
			p.load.end(ErrClosed)
		}
	}
	if l := t.load.Load(); l != nil {
		<-l.over // It fails now, if it has not ended.
		l.Close()
	}
	t.tracing <- struct{}{}
	defer func() { <-t.tracing }()
	if t.shutStreams(context.Background()) == nil { // A stream cannot be closed while it is in use.
		t.streams.open()
	}
	t.cancelAlarms()
	for _, s := range t.Sessions() {
		s.closeFiles()
	}
	t.memory.Close()
	t.initMem.Close()
	t.turnstile.Close()
	t.starts.Close()
	return err
}

// Resume lets a tree that a cut or a restore holds run. It does nothing to a running one.
func (t *Tree) Resume() error {
	if t.hollow {
		return errors.New("the tree was rebuilt without its memory")
	}
	if p := t.takeHeld(); p != nil && p.load != nil {
		go func() { p.load.end(t.intercept(p)) }()
	} else if p != nil {
		// After a cut, a tracer that has died has let it go already.
		if err := p.end(false); p.restored || !obstacle.In(err) {
			return err
		}
	}
	return context.Cause(t.ctx)
}

// CheckHeld returns an error unless the tree has stayed stopped since the cut that
// holds it. The kernel lets it go if the process that traces it is killed.
func (t *Tree) CheckHeld() error {
	t.mu.Lock()
	p := t.held
	t.mu.Unlock()
	if p == nil {
		return errors.New("the tree is not held")
	}
	return p.Check()
}

func (t *Tree) hold(p *pause) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held = p
}

func (t *Tree) takeHeld() (p *pause) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, t.held = t.held, nil
	return p
}

// bound returns a context that also ends at Close.
func (t *Tree) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(t.ctx, func() { cancel(ErrClosed) })
	return ctx, func() { stop(); cancel(nil) }
}

// A pause is a stop of the whole tree or of one thread.
type pause struct {
	*tracee.Group
	tree     *Tree
	whole    bool
	restored bool
	load     *load
	over     chan struct{} // nil unless the streams have been shut.
}

// stop stops the whole tree if tid is 0, or else that thread.
func (t *Tree) stop(ctx context.Context, tid pidns.HostPID, options tracee.Options) (_ *pause, err error) {
	select {
	case t.tracing <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	p := &pause{tree: t, whole: tid == 0}
	switch err = t.checkRunnable(); {
	case t.ctx.Err() != nil:
		err = ErrClosed
	case err != nil:
	case p.whole:
		if err = t.shutStreams(ctx); err == nil {
			p.over = make(chan struct{})
			err = p.stopWhole(ctx, t.describe(options))
		}
	default:
		p.Group, err = tracee.StopThread(ctx, tid, t.describe(options))
		err = t.noteStop(err)
	}
	if err != nil {
		p.unlock()
		return nil, err
	}
	if err := checkCrowd(len(p.Procs)); err != nil { // It may have grown during the stop.
		return nil, errors.Join(err, p.end(false))
	}
	return p, nil
}

// describe adds what every stop of this tree must know.
func (t *Tree) describe(options tracee.Options) tracee.Options {
	monotonic, _ := t.config.Sandbox.Clocks()
	options.ClockOffset, options.Filters = monotonic-hostproc.Monotonic(), t.filters
	options.Barred = landlock.ForbidsTracing
	return options
}

// stopWhole fills in the group. Precondition: the caller has the token.
func (p *pause) stopWhole(ctx context.Context, options tracee.Options) (err error) {
	t, beginning := p.tree, options.Beginning
	if err := t.checkCensus(); err != nil {
		return err
	}
	options.Census, options.Slow, options.Roster = t.config.Sandbox.Cgroup().Procs, t.config.Sandbox.Cgroup().Throttle, &t.roster
	options.Aside = func(wait func()) error { return p.stepAside(ctx, wait) }
	options.Beginning = func() {
		if beginning != nil {
			beginning()
		}
		if options.Daring == tracee.LeaveAll { // The worker must not wake the sleepers that the stop leaves alone.
			t.delicate.Store(p)
		}
	}
	p.Group, err = tracee.Stop(ctx, t.config.Sandbox.Pid(), options)
	return t.noteStop(err)
}

// stepAside gives up the token and opens the streams during wait, so that commands and alarms are not held up.
// The pause has the token again afterwards, even after an error.
func (p *pause) stepAside(ctx context.Context, wait func()) error {
	t := p.tree
	t.awaitsLate.Store(true)
	defer t.awaitsLate.Store(false)
	p.unlock()
	p.over = nil
	wait()
	t.tracing <- struct{}{}
	if err := t.checkRunnable(); err != nil {
		return err
	} else if err := t.shutStreams(ctx); err != nil {
		return err
	}
	p.over = make(chan struct{})
	return nil
}

// checkRunnable returns an error if the actor's threads could not run injected calls.
func (t *Tree) checkRunnable() error {
	select {
	case <-t.config.Sandbox.Done():
		return sandbox.ErrGone
	default:
	}
	freeze, err := kernfile.Read(filepath.Join(t.config.Sandbox.Cgroup().UnifiedPath(), "cgroup.freeze"))
	if bytes.HasPrefix(freeze, []byte("1")) {
		return ErrFrozen
	}
	return err
}

// end lets the threads go. With discard, the processes made in the pause die instead.
func (p *pause) end(discard bool) error {
	defer p.unlock()
	return p.release(discard)
}

// release is end for a caller that keeps the token.
func (p *pause) release(discard bool) error {
	release := p.Release
	if discard {
		release = p.Discard
	}
	alarms, err := release()
	if p.whole {
		p.tree.cancelAlarms()
	}
	p.tree.setAlarms(alarms)
	return err
}

// AwaitPause returns once a pause that input from the network could spoil is over, or ctx has ended.
// Such a pause is never held. Whoever relays that input calls it first.
func (t *Tree) AwaitPause(ctx context.Context) {
	if p := t.delicate.Load(); p != nil {
		select {
		case <-p.over:
		case <-ctx.Done():
		}
	}
}

func (p *pause) unlock() {
	if p.whole && p.over != nil {
		p.tree.delicate.Store(nil)
		close(p.over)
		p.tree.streams.open()
	}
	<-p.tree.tracing
}

// alone is for stopping one thread, for which nothing else waits.
var alone = tracee.Options{Limit: 5 * time.Second}

// inInit runs f with init stopped and the rest of the tree running.
func (t *Tree) inInit(ctx context.Context, f func(init *tracee.Process) error) error {
	ctx, cancel := t.bound(ctx)
	defer cancel()
	if l := t.load.Load(); l != nil {
		l.Hurry()
	}
	urge := func() { _ = setNice(t.config.Sandbox.Pid(), urgentNice) } // It only changes who waits. Init keeps that until the next cut.
	urge()
	p, err := t.stop(ctx, t.config.Sandbox.Pid(), alone)
	if err != nil {
		return err
	}
	urge() // That cut may have come first.
	t.moved.Add(1)
	if err = sandbox.ErrGone; len(p.Procs) > 0 { // Init may be killed as it stops.
		err = f(p.Procs[0])
	}
	return errors.Join(err, p.end(err != nil))
}
