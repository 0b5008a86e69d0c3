package engine

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/stub"
	"github.com/stet-run/stet/internal/engine/sysv"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Restore rebuilds a cut in a new sandbox that meets its [Needs], from its state and the
// spaces in src. The tree stays stopped until Resume, and the next cut holds only what
// has changed since. After an error nothing has run, and the sandbox is of no further use.
//
// The stopped tree may wait for any time. Its clocks and timers run meanwhile, as those of a
// stopped job do. It dies without having run at Close, or if this process does.
func (t *Tree) Restore(ctx context.Context, state []byte, src page.Source) error {
	return t.RestoreOnDemand(ctx, state, src, nil)
}

// RestoreOnDemand is like Restore, but unless d is nil it may leave memory to be read from src
// later. It calls d.Ended unless it returns an error.
func (t *Tree) RestoreOnDemand(ctx context.Context, state []byte, src page.Source, d *Demand) error {
	s, err := decodeState(state)
	if err != nil {
		return err
	}
	if missing := s.CPU.Missing(LocalCPU()); len(missing) > 0 {
		return fmt.Errorf("this host lacks %s", strings.Join(missing, ", "))
	}
	if len(s.Sessions) > stub.Slots {
		return fmt.Errorf("the saved state has %d sessions", len(s.Sessions))
	}
	if err := t.receiveConnections(ctx, s.Descriptors.Sockets, src); err != nil {
		return err
	}
	localLimits().makeRoom(s)
	src = s.repeatClockReadings(src)
	t.cutting.Lock()
	defer t.cutting.Unlock()
	t.visit = t.beginVisit(s)
	ctx, cancel := t.bound(ctx)
	defer cancel()
	p, err := t.stop(ctx, 0, tracee.Options{Limit: alone.Limit, Direct: true})
	if err != nil {
		return err
	}
	p.restored = true
	defer t.config.Sandbox.Cgroup().Boost()() // Each step waits for one of its threads to get a processor.
	loader := t.newLoader(d, s)
	if len(p.Procs) > 1 || len(t.Sessions()) > 0 {
		err = errors.New("the sandbox has been used")
	} else {
		err = t.rebuild(ctx, s, p.Procs[0], src, loader)
	}
	if err == nil {
		err = beginLoad(loader, d, p)
	}
	if err == nil {
		err = p.Tidy()
	}
	if loader != nil && (err != nil || p.load == nil) {
		defer loader.Close()
	}
	if err != nil {
		return errors.Join(err, p.end(true))
	}
	if t.load.Store(p.load); p.load == nil && d != nil {
		d.Ended(nil)
	}
	t.hold(p)
	t.tmpfsDirs.Wake()
	go t.endHeadStarts()
	return nil
}

// rebuild restores each kind of state. Until the last step every process has all of
// init's capabilities.
func (t *Tree) rebuild(ctx context.Context, s *state, init *tracee.Process, src page.Source, loader *memory.Loader) (err error) {
	// A child that has inherited descriptors of the actor's files keeps those and their mounts busy until it executes.
	awaitForks, err := fds.WatchForks(ctx)
	if err != nil {
		return err
	}
	defer awaitForks()
	sb := t.config.Sandbox
	release, err := sb.Cgroup().Headroom(rebuildRoom(s))
	if err != nil {
		return err
	}
	defer release()
	dismiss, err := sb.Cgroup().AllowHelpers()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dismiss()) }()
	if err := t.showProgram(s.Sessions); err != nil {
		return err
	}
	if err := errors.Join(sysv.SkipUsedIDs(sb, s.IPC), sysv.RestorePOSIXQueues(sb, s.IPC, init)); err != nil {
		return err
	}
	nested, err := t.beginNested(s, init)
	defer func() { err = errors.Join(err, nested.close()) }()
	if err == nil {
		err = nested.extract(ctx, init, src)
	}
	if err != nil {
		return fmt.Errorf("sandboxes: %w", err)
	}
	objects, err := t.shared.Restore(ctx, s.Shared, init, src)
	if err != nil {
		return fmt.Errorf("shared memory: %w", err)
	}
	defer objects.Close()
	if err := nested.ifMounts((*mounts.Restorer).MakeLinkable); err != nil {
		return fmt.Errorf("sandboxes: %w", err)
	}
	// The opener writes copies of files. A child that still has one open for writing would keep it from being leased or executed.
	awaitWriters, err := fds.WatchForks(ctx)
	if err != nil {
		return err
	}
	opener, err := fileref.NewOpener(ctx, s.Files, sb, t.config.HostFiles, init, objects, s.Descriptors.Locked(), append(s.Descriptors.Uses(), s.Tasks.Uses()...))
	if awaitWriters(); err != nil {
		return fmt.Errorf("files: %w", err)
	}
	defer func() { err = errors.Join(err, opener.Close()) }()
	opener.Namespaces, opener.Mounts = nested.namespaces, nested.mounts
	descriptors, err := fds.Prepare(s.Descriptors, init, opener)
	if err != nil {
		return fmt.Errorf("descriptors: %w", err)
	}
	defer func() { err = errors.Join(err, descriptors.Close()) }()
	descriptors.Arrive = t.files.Network().Arrive
	spaces, err := t.planMemory(ctx, s, memory.Site{Init: init, Opener: opener, Objects: objects, Source: src, Mapped: s.Descriptors.MappedLocker()})
	if err != nil {
		return fmt.Errorf("memory: %w", err)
	}
	tree, err := task.Build(s.Tasks, s.Descriptors.SecondTables(), init, opener, func(leader *tracee.Process) error {
		return descriptors.AdoptTerminal(leader, leader.NSPid)
	}, func(parent *tracee.Process) (bool, error) { return spaces.BeforeFork(ctx, parent) }, descriptors.OpenEnding)
	if err != nil {
		return err
	}
	var databases []movedFile
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"sandboxes", func() error { return nested.fill(tree.Procs) }},
		{"start times", func() error { return t.keepStarts(s, nested.views()) }},
		{"message queues and semaphores", func() error { return sysv.Restore(sb, s.IPC, tree.Procs) }},
		{"memory", func() error {
			if !t.hollow {
				databases = s.movedDatabases(sb)
			}
			if len(databases) > 0 { // Memory has to be searched.
				loader = nil
			}
			return spaces.Finish(ctx, tree.Procs, loader)
		}},
		{"sandboxes", func() error { return nested.ifMounts((*mounts.Restorer).Reserve) }},
		{"databases", func() error { return renumberDatabases(s, databases, tree.Procs, src) }},
		{"lists of mounts", func() error { return descriptors.OpenMountLists(tree.WithRoots) }},
		{"directories", func() error { return tree.EnterDirectories(opener) }},
		{"descriptors", func() error { return descriptors.Restore(tree.Procs) }},
		{"limits of queues and semaphores", func() error { return sysv.RestoreLimits(s.IPC, init) }},
		{"directories", func() error { return tree.EnterRoots(opener) }},
		{"shared memory", objects.Finish},
		{"attaches", func() error { return t.returnTurnstile(init) }},
		{"start times", func() error { return t.lendStarts(init) }},
		{"room for registers", func() error { return widenTrampolines(s, tree.Procs) }},
		{"threads", func() error { return tree.Finish(task.Clocks{Monotonic: s.Monotonic, Boottime: s.Boottime}, t.clocks) }},
		{"processor time", func() error { return carryUsage(ctx, s, tree.Procs, opener, src) }},
		{"random numbers", func() error { return reseedAll(s, tree.Procs, opener) }},
		{"random numbers", func() error { return t.clearForkFlags(ctx, s, tree.Procs, src) }},
		{"watches", descriptors.Watch},
		{"sandboxes", nested.finish},
		{"boot id", func() error { return t.announceFork(s) }},
		{"sessions", func() error { return t.restoreSessions(s.Sessions) }},
		{"limits of init", tree.LimitInit},
	} {
		if err := step.run(); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	descriptors.FindPlaces()
	t.watchProcessorLimits(s, tree.Procs)
	return nil
}

func (t *Tree) clocks() (c task.Clocks) {
	c.Monotonic, c.Boottime = t.config.Sandbox.Clocks()
	return c
}

// showProgram must come before any file is opened, since a process can hold one of the links that it makes.
func (t *Tree) showProgram(slots []slot) error {
	for _, s := range slots {
		if s.id() == MainSession {
			return t.config.Sandbox.ShowProgram(pidns.ActorPID(s.Pid))
		}
	}
	return nil
}

func (t *Tree) restoreSessions(slots []slot) error {
	for index, s := range slots {
		if err := t.writeSlot(index, s); err != nil {
			return err
		}
	}
	return t.openSessions()
}
