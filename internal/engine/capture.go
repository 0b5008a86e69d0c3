package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/policy"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/stub"
	"github.com/stet-run/stet/internal/engine/sysv"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A capture is what one pause has read.
type capture struct {
	state
	objects *shmem.Set
	table   *fileref.Table
	pages   *memory.Pending
	splits  splits
	rest    rest
}

// capture reads the stopped tree, every kind of state at once.
func (c *cutter) capture(p *pause, k *capture) error {
	defer c.config.Stage.Hurry()()
	if err := c.surveyNested(p, k); err != nil {
		return cmp.Or(p.Check(), err)
	}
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
			beside.Go(func() error {
				defer k.splits.note("files")
				began := time.Now()
				err := c.Stopped(c.flushLimit)
				c.flush = &policy.Flush{Took: time.Since(began), Late: errors.Is(err, obstacle.SlowFlush)}
				return err
			})
		}
		lastPid, err = task.LastPid(p.Procs[0])
		return err
	})
	slots, err := c.readSlots(0, stub.Slots)
	if err = errors.Join(err, parts.Wait()); err == nil {
		k.Tasks.LastPid = lastPid
		k.Descriptors.NameWatches(k.table)
		err = errors.Join(c.checkVersion(p, k), k.Descriptors.TieMappings(k.pages.MappedFiles()), k.captureNested(), k.objects.Capture(writes))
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
	if k.CPU = LocalCPU(); err == nil {
		c.keepProcessor(&k.state)
	}
	k.CPU.Inside = c.clusterVersion() < version.StandInRandom && insideVDSO(p.Procs) != nil
	k.Sessions = slices.Collect(maps.Values(slots))
	k.Monotonic, k.Boottime = c.config.Sandbox.Clocks()
	k.Wall = time.Duration(wallclock.Now().UnixNano())
	monotonicOffset, boottimeOffset := c.config.Sandbox.Offsets()
	k.ClockData = memory.NewClockData(time.Duration(time.Now().UnixNano()), k.Monotonic, monotonicOffset, boottimeOffset)
	k.rest.note(p.Group)
	c.weighInit(p.Group)
	if k.Limited = c.limited; err == nil {
		k.Histories = c.starts.Histories(startTimes(k.Tasks))
	}
	k.Numbers, k.BootID = c.config.Sandbox.Devices(), c.config.Sandbox.BootID()
	return err
}

func (t *Tree) clusterVersion() version.Version {
	if t.config.Version == nil {
		return version.Oldest
	}
	return t.config.Version.Load()
}

// checkVersion refuses what some worker of the cluster could not restore.
func (c *cutter) checkVersion(p *pause, k *capture) error {
	const until = " until the cluster has been upgraded"
	switch {
	case c.clusterVersion() >= version.RareStates:
		return nil
	case k.table.HasLongPaths():
		return tracee.Unsupported("a file whose path is longer than 4095 bytes" + until)
	case k.Descriptors.Sockets.HasSelfConnected():
		return tracee.Unsupported("a TCP socket that is connected to itself" + until)
	}
	for _, process := range p.Procs {
		for _, t := range process.Threads {
			if d := t.Debug; d != nil && (d.MidCall() || d.Stop == tracee.AtJobStop || t.Vforked != nil) {
				return fmt.Errorf("pid %d is not saved where its debugger holds it%s: %w", t.NSTid, until, obstacle.Busy)
			}
		}
	}
	return nil
}

// finish completes a capture while the actor runs again.
func (c *cutter) finish(ctx context.Context, p *pause, k *capture) (_ *Cut, err error) {
	cut := &Cut{state: &k.state}
	if k.Memory, cut.Spaces, err = k.pages.Finish(ctx); err != nil {
		return nil, err
	}
	cut.Memory = k.pages.Stats()
	cut.Hashed = k.objects.Hashed()
	k.placeScratch()
	c.scores.normalize(k.Tasks)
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
	if err := errors.Join(k.checkSegments(), k.checkCode()); err != nil {
		return nil, err
	}
	output, err := k.spillOutput(c.config.Stage)
	if err != nil {
		return nil, err
	}
	cut.Spaces = slices.Concat(cut.Spaces, shared, output)
	k.CPU, k.FlagPointers = k.neededFeatures(), c.flags.note(c.ctx, &k.state, p.Procs)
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
