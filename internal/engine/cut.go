package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/engine/stub"
	"github.com/stet-run/stet/internal/engine/sysv"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// CutOptions let the caller take part in a cut. The zero value is a plain cut.
type CutOptions struct {
	// Before runs while the actor still runs, shortly before each attempt to stop it.
	Before func(context.Context) error
	// Stopped runs at most once, beside the capture. Nothing in the tree runs until it returns.
	Stopped func() error
	// Hold leaves the tree stopped after a successful cut, until Resume or Close.
	Hold bool
	// Routine says that nobody has asked for the cut. It then waits, or fails at once, while
	// failed attempts have had their share of the actor's time.
	Routine bool
	// MayBeLong says that the pause is long if nothing else helps, as that of a Hold is. It
	// takes several calls to get there, for as long as [WorthAnotherCut] says.
	MayBeLong bool
	// Method says how to capture memory. The default is best.
	Method memory.Method
}

// A Cut is a tree at one instant. Its pages are in the stage.
type Cut struct {
	// State is everything but the pages, for [Describe] and [Tree.Restore].
	State []byte
	// Spaces names the spaces that State needs.
	Spaces    []string
	HostFiles []fileref.HostFile
	// Needs is what another host must have to restore it.
	Needs Features
	// At is the instant.
	At time.Time
	// Pause is the longest that the actor was stopped at a time, apart from a hold.
	Pause time.Duration
	// Memory tells how the memory was captured.
	Memory memory.Stats
	// Hashed is the bytes of shared memory that the pause had to look through.
	Hashed uint64
}

const (
	// A stop lets go after firstLimit, whatever the late threads lack: under overload a cut is
	// delayed, and the actor is not. So that it is not delayed for ever, the limit doubles
	// with each attempt that fails after the first shortAttempts, up to lastLimit. From then on the late threads go first.
	firstLimit, lastLimit = 50 * time.Millisecond, 1600 * time.Millisecond
	shortAttempts         = 3
	// A stop gives threads nudging to leave the vDSO. A cut that someone has asked for then tries again for vdsoPatience,
	// and one that is to move for heldVDSOPatience. After that, being saved matters more than fitting every kernel.
	nudging, vdsoPatience, heldVDSOPatience = 10 * time.Millisecond, patience * 3 / 4, 8 * time.Second
	// When it tries again, the thread that was inside first gets leading to leave, while the others run.
	leading = 400 * time.Millisecond
	// longestGrace is how long a server may get to catch up with its stopped clients.
	longestGrace = 32 * time.Millisecond
	// patience is how long Cut goes on trying.
	patience = 2 * time.Second
)

// Cut captures the tree. A failure never harms the actor, and the next cut makes up for it.
//
// Cut retries passing obstacles for a while, but never calls Stopped twice. An error that
// wraps [tracee.ErrBusy] is worth another try. State that cannot be saved gives a
// [*tracee.UnsupportedError].
func (t *Tree) Cut(ctx context.Context, o CutOptions) (*Cut, error) {
	if err := t.Loaded(ctx); err != nil {
		return nil, err
	}
	t.cutting.Lock()
	defer t.cutting.Unlock()
	ctx, cancel := t.bound(ctx)
	defer cancel()
	defer t.shared.Close()
	defer t.memory.Unwatch()
	t.memory.Method, t.memory.Leaving, t.memory.Insistent = o.Method, o.Hold, o.MayBeLong
	c := &cutter{Tree: t, CutOptions: o}
	var obstacle error
	wereSlow := t.slowStops
	for began := time.Now(); ; {
		c.insists = !o.Routine && time.Since(began) < vdsoPatience || o.Hold && time.Since(began) < heldVDSOPatience
		lastResort := o.MayBeLong && errors.Is(t.waste.last, memory.ErrTooMuch)
		c.probes = o.Routine && t.waste.probes(time.Now())
		if err := t.waste.await(ctx, o.Routine && !lastResort && !c.probes); err != nil {
			return nil, err
		}
		c.paused = 0
		tried := time.Now()
		cut, err := c.try(ctx)
		t.caution.note(err)
		if !c.probes || !errors.Is(err, tracee.ErrSlow) {
			t.waste.note(time.Now(), c.paused, err)
		}
		if err == nil {
			t.slowStops = 0
			t.tardy.forget()
		} else if errors.Is(err, tracee.ErrSlow) {
			t.slowStops = weigh(t.slowStops, time.Since(tried))
		}
		if errors.Is(err, tracee.ErrBusy) && (obstacle == nil || errors.Is(obstacle, tracee.ErrSlow) || !errors.Is(err, tracee.ErrSlow)) {
			obstacle = err // A slow stop says less than what another attempt has met.
		}
		if c.calledStopped || !errors.Is(err, tracee.ErrBusy) {
			return cut, err
		} else if errors.Is(err, errInVDSO) && o.Hold {
			continue // Its threads have run meanwhile.
		} else if time.Since(began) >= patience && !errors.Is(err, errInVDSO) {
			if !o.Routine && !o.Hold && t.slowStops > wereSlow && stopLimit(t.slowStops-1) < lastLimit {
				obstacle = fmt.Errorf("%w (%w)", obstacle, errLimitGrows)
			}
			return nil, obstacle
		}
		if backlog, ok := errors.AsType[*sockets.BacklogError](err); ok {
			// A busy server always has a backlog, unless its clients stop first.
			c.stopping.Late = append(c.stopping.Late, backlog.Pid)
			c.stopping.Grace = min(max(2*c.stopping.Grace, time.Millisecond), longestGrace)
		}
		// The actor gets most of the time, and the jitter keeps out of step with its loops.
		select {
		case <-time.After(2*c.paused + rand.N(time.Millisecond+time.Since(began)/8)):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// stopLimit returns the limit for a stop that follows so many slow ones.
func stopLimit(slow int) time.Duration {
	return min(firstLimit<<min(max(slow+1-shortAttempts, 0), 16), lastLimit)
}

// weigh counts a failed attempt that took long as several short ones. Otherwise a checkpoint
// would run out of patience before its limit had begun to grow.
func weigh(slow int, took time.Duration) int {
	const usualAttempt = 500 * time.Millisecond
	return max(slow, min(slow+int(took/usualAttempt), shortAttempts))
}

// A cutter is the state of one call of Cut.
type cutter struct {
	*Tree
	CutOptions
	allowForks    func()
	stopping      tracee.Options
	calledStopped bool
	probes        bool          // This attempt gives a slow stop no extra time.
	insists       bool          // This attempt is given up if a thread stops inside the vDSO.
	inside        pidns.HostPID // The last that has.
	paused        time.Duration // In this attempt.
	longest       time.Duration
}

// stopAll stops the tree. Unless it is to be held, that passes over sleeping threads which are not wanted.
func (c *cutter) stopAll(ctx context.Context, held bool, wanted func(tid pidns.HostPID) bool) (*pause, error) {
	if c.stopping.Limit = stopLimit(c.slowStops); c.Hold {
		c.stopping.Limit = lastLimit // It has to stop anyway.
	} else if c.probes {
		c.stopping.Limit = firstLimit
	}
	c.stopping.Daring, c.stopping.Wanted = c.caution.daring(), wanted
	c.stopping.Expected = 2 * c.lastPause
	if held {
		c.stopping.Daring = tracee.StopAll
	}
	c.tardy.describe(&c.stopping)
	p, err := c.stop(ctx, 0, c.stopping)
	c.tardy.note(c.stopping, err)
	if errors.Is(err, tracee.ErrSlow) {
		c.count(c.stopping.Limit)
		c.slowStops++
	}
	return p, err
}

// stopToCapture stops the tree, if possible in a state that any kernel can go on from.
func (c *cutter) stopToCapture(ctx context.Context) (*pause, error) {
	if c.stopping.Nudging = nudging; c.Hold && c.insists {
		c.stopping.Nudging = lastLimit / 2
	}
	if c.insists && !c.Hold && c.inside != 0 {
		c.stopping.Lead, c.stopping.Leading = c.inside, leading
	}
	c.stopping.Braking = c.insists && (c.Hold || c.inside != 0)
	defer func() { c.stopping.Nudging, c.stopping.Lead, c.stopping.Leading = 0, 0, 0 }()
	p, err := c.stopAll(ctx, c.Hold, c.unknown)
	if err != nil || !c.insists {
		return p, err
	}
	if t := insideVDSO(p.Procs); t != nil {
		c.inside = t.Tid
		c.count(time.Since(p.Began))
		return nil, errors.Join(errInVDSO, p.end(false))
	}
	return p, nil
}

var errInVDSO = fmt.Errorf("a thread is inside the vDSO: %w", tracee.ErrBusy)

// rush puts the worker and the actor ahead of all other work, until relax.
func (c *cutter) rush() (relax func()) {
	if !priority.Contended() || c.tardy.limit != 0 { // The wait for late threads is too long for that.
		return func() {}
	}
	done, granted := priority.Rush()
	if !granted {
		return done // A boosted actor would keep the processors from its own worker.
	}
	release := c.config.Sandbox.Cgroup().Boost()
	return sync.OnceFunc(func() { release(); done() })
}

func (c *cutter) count(pause time.Duration) {
	c.paused += pause
	c.longest = max(c.longest, pause)
}

// A capture is what one pause has read.
type capture struct {
	state
	objects *shmem.Set
	table   *fileref.Table
	pages   *memory.Pending
	splits  splits
	rest    rest
}

func (c *cutter) try(ctx context.Context) (_ *Cut, err error) {
	c.cuts++
	if err := c.prepare(ctx); err != nil {
		return nil, err
	}
	k := &capture{state: state{Version: version.State.Stamp(version.Oldest)}, objects: c.shared.Begin()}
	defer k.objects.Close()
	k.table = fileref.NewTable(c.config.Sandbox, c.config.HostFiles, &c.finder, k.objects)
	defer k.table.Close()

	c.rest.Store(nil)
	k.rest.inputs = c.inputs()
	relax := c.rush()
	defer relax()
	p, allowForks, err := stopHoldingForks(&c.stopping, func() (*pause, error) { return c.stopToCapture(ctx) })
	if err != nil {
		return nil, err
	}
	c.allowForks = allowForks
	defer allowForks()
	at := time.Now()
	k.splits.note("stopped")
	err = c.capture(p, k)
	if err == nil && c.Hold {
		defer func() {
			if err == nil {
				err = p.Tidy()
			}
			if err == nil {
				c.hold(p)
			} else {
				err = errors.Join(err, p.end(false))
			}
		}()
	} else {
		err = errors.Join(err, p.end(false))
	}
	c.lastPause = time.Since(p.Began)
	c.count(c.lastPause)
	relax()
	k.splits.log(filepath.Base(c.config.Sandbox.Cgroup().UnifiedPath()), p.Began, err)
	if err != nil {
		if k.pages != nil {
			k.pages.Abort()
		}
		return nil, err
	}
	cut, err := k.finish(ctx)
	if err == nil {
		err = c.memory.TryRebuild(ctx, k.Memory, lineage{new(*k.Tasks)})
	}
	if err != nil {
		return nil, err
	}
	cut.At, cut.Pause = at, c.longest
	c.mayRest(&k.rest, at, k.Tasks)
	return cut, nil
}

// capture reads the stopped tree, every kind of state at once.
func (c *cutter) capture(p *pause, k *capture) error {
	defer c.config.Stage.Hurry()()
	var beside, parts errgroup.Group
	beside.Go(func() (err error) {
		defer k.splits.note("ipc")
		k.IPC, err = sysv.Capture(c.config.Sandbox, p.Procs)
		return err
	})
	var lastPid pidns.ActorPID
	var writes *shmem.Writes
	parts.Go(func() (err error) {
		defer k.splits.note("threads")
		k.Tasks, err = task.Capture(p.Group, k.table, c.config.Sandbox, &c.tasks)
		return err
	})
	parts.Go(func() (err error) {
		defer k.splits.note("memory")
		writes = c.memory.SharedWrites() // A twin would spoil it.
		k.pages, err = c.memory.Capture(p.Procs[1:], k.table, k.objects)
		return err
	})
	parts.Go(func() (err error) {
		defer k.splits.note("descriptors")
		k.Descriptors, err = c.files.Capture(p.Procs, k.table)
		if c.allowForks(); err != nil {
			return err
		}
		// Descriptors are the usual passing obstacle, so the attempt is now likely to succeed.
		if c.Stopped != nil {
			c.calledStopped = true
			beside.Go(func() error {
				defer k.splits.note("files")
				return c.Stopped()
			})
		}
		lastPid, err = task.LastPid(p.Procs[0])
		return err
	})
	slots, err := c.readSlots(0, stub.Slots)
	if err = errors.Join(err, parts.Wait()); err == nil {
		k.Tasks.LastPid = lastPid
		k.Descriptors.NameWatches(k.table)
		err = errors.Join(k.Descriptors.TieMappings(k.pages.MappedFiles()), k.objects.Capture(writes))
		k.splits.note("shared")
	}
	err = errors.Join(err, beside.Wait())
	if killed := p.Check(); killed != nil {
		return killed // It explains any other error.
	}
	if err == nil {
		c.tasks.Confirm()
		err = c.crossCheck(p, k)
	}
	if k.CPU = featuresFor(p.Procs); err == nil {
		c.keepProcessor(&k.state)
	}
	k.Sessions = slices.Collect(maps.Values(slots))
	k.Monotonic, k.Boottime = c.config.Sandbox.Clocks()
	k.Wall = time.Duration(wallclock.Now().UnixNano())
	monotonicOffset, boottimeOffset := c.config.Sandbox.Offsets()
	k.ClockData = memory.NewClockData(time.Duration(time.Now().UnixNano()), k.Monotonic, monotonicOffset, boottimeOffset)
	k.rest.note(p.Group)
	if k.Limited = c.limited; err == nil {
		k.Histories = c.starts.Histories(startTimes(k.Tasks))
	}
	k.Numbers, k.BootID = c.config.Sandbox.Devices(), c.config.Sandbox.BootID()
	return err
}

// finish completes a capture while the actor runs again.
func (k *capture) finish(ctx context.Context) (_ *Cut, err error) {
	cut := &Cut{}
	if k.Memory, cut.Spaces, err = k.pages.Finish(ctx); err != nil {
		return nil, err
	}
	cut.Memory = k.pages.Stats()
	cut.Hashed = k.objects.Hashed()
	k.placeScratch()
	if err := k.Tasks.Check(); err != nil {
		return nil, err
	}
	if k.Files, err = k.table.Finish(); err != nil {
		return nil, err
	}
	if err := k.Descriptors.CheckCopies(k.Files); err != nil {
		return nil, err
	}
	var shared []string
	k.Shared, shared = k.objects.Finish()
	cut.Spaces = slices.Concat(cut.Spaces, shared)
	k.CPU = k.neededFeatures()
	cut.HostFiles, cut.Needs = k.Files.HostFiles(), k.CPU
	if cut.State, err = cbor.Marshal(&k.state); err != nil {
		return nil, fmt.Errorf("encode the state: %w", err)
	}
	return cut, nil
}

// placeScratch finds room among each process's mappings for the scratch memory of its restore.
func (s *state) placeScratch() {
	places := map[pidns.ActorPID]uint64{}
	for _, space := range s.Memory.Spaces {
		at := tracee.ScratchRange
		for _, m := range space.Mappings { // They are in order.
			if m.Start < at.End && m.End > at.Start {
				at = page.Range{Start: m.End, End: m.End + at.End - at.Start}
			}
		}
		for _, pid := range space.Pids {
			places[pid] = at.Start
		}
	}
	for _, p := range s.Tasks.Processes {
		p.Scratch = places[p.Pid]
	}
}
