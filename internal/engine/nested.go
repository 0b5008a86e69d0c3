package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/broker"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/landlock"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/procstat"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/sysv"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// An actor's programs may make sandboxes of their own. This file runs the packages that save
// and restore those, and does nothing for an actor that has none. See journal/nested-sandboxes.md.

// CanNest returns why this host could not save such sandboxes, if so. No actor may make any there.
var CanNest = sync.OnceValue(func() error {
	var r kernel.Reader
	r.Task(pidns.Self(), 0) // It fails in a pid namespace.
	return errors.Join(r.Err, mounts.Load(), broker.Load())
})

// CanLandlock is like CanNest, for the part of them that Landlock makes.
func CanLandlock() error { return cmp.Or(CanNest(), landlock.Load()) }

// nesting is listed like guardRegions, so that no worker without it is given such an actor.
const nesting = "nested_sandboxes"

// WithoutNesting returns the features of a worker that lets no actor make sandboxes.
func WithoutNesting(f Features) Features {
	f.VDSO = slices.DeleteFunc(slices.Clone(f.VDSO), func(name string) bool { return name == nesting })
	return f
}

// HasNesting reports whether a worker offers that, or an actor needs it.
func HasNesting(f Features) bool { return slices.Contains(f.VDSO, nesting) }

func (s *state) nests() bool {
	return s.Tasks.Nested != nil || s.Mounts != nil || s.Tasks.Landlock != nil
}

// collectTmpfsDirs starts the collector. In a new sandbox it waits for a restore or a command, as the volume's directories have no mounts yet.
func (t *Tree) collectTmpfsDirs() {
	if CanNest() != nil {
		return
	}
	go t.tmpfsDirs.Run(t.ctx, func(step func() error) error {
		if err := t.streams.enter(t.ctx); err != nil {
			return err
		}
		defer t.streams.leave()
		// Close opens the gate after it has killed a restored tree, whose mounts have ended although its files are still wanted.
		return script.Steps(t.ctx.Err, t.checkRunnable, step)
	})
	if children, _ := hostproc.Children(t.config.Sandbox.Pid()); len(children) > 0 { // An init that has gone has none.
		t.tmpfsDirs.Wake()
	}
}

// surveyNested comes first in a capture.
func (c *cutter) surveyNested(p *pause, k *capture) (err error) {
	sb := c.config.Sandbox
	if !sb.Nests() {
		return nil
	}
	survey, err := nest.NewSurvey(p.Group, sb.IDMap())
	if err != nil {
		return err
	}
	k.table.Namespaces, k.table.Mounts = survey, mounts.NewTable(sb, survey, p.Procs[0])
	k.NestedIPC = map[nest.ID]*sysv.State{}
	for id, members := range survey.Occupied(nest.IPC) {
		if k.NestedIPC[id], err = sysv.CaptureNested(sb, members); err != nil {
			return err
		}
		if err := k.objects.AddNamespace(id, members); err != nil {
			return err
		}
	}
	if err := k.table.Mounts.AddNamespaces(); err != nil {
		return err
	}
	k.table.Landlock, err = landlock.NewSurvey(p.Group, survey, k.table.Mounts)
	return err
}

// captureNested comes when every file has been named.
func (k *capture) captureNested() error {
	err := k.table.Mounts.Capture(k.objects)
	k.Mounts, k.Tasks.Landlock = k.table.Mounts.State(), k.table.Landlock.State()
	k.Tasks.Nest(k.table.Namespaces)
	return err
}

// checkCode refuses an executable or a mapping that its mount would not let a restore give its process.
// Some kernels show no such mount for a mapping of a host's file, which is then made again through the actor's own.
func (s *state) checkCode() error {
	if s.Mounts == nil {
		return nil
	}
	forbidden := func(id fileref.ID) bool { return id != 0 && s.Mounts.ForbidsExec(s.Files.Files[id-1].Mount) }
	forbiddenCode := func(m memory.Mapping) bool { return m.Prot&unix.PROT_EXEC != 0 && forbidden(m.File) }
	for _, space := range s.Memory.Spaces {
		if forbidden(space.Exe) || slices.ContainsFunc(space.Mappings, forbiddenCode) {
			return tracee.Unsupported("pid %d, which runs code from a mount that has become noexec", space.Pids[0])
		}
	}
	return nil
}

// checkSegments refuses an attachment that its process could not make again.
func (s *state) checkSegments() error {
	if len(s.NestedIPC) == 0 {
		return nil
	}
	in := map[pidns.ActorPID]nest.ID{}
	for _, p := range s.Tasks.Processes {
		if p.Namespaces != nil {
			in[p.Pid] = p.Namespaces.In[nest.IPC]
		}
	}
	for _, space := range s.Memory.Spaces {
		for _, m := range space.Mappings {
			if m.Kind == memory.Segment && !slices.ContainsFunc(s.Shared.Objects, func(o shmem.Object) bool {
				return o.Segment != nil && o.Segment.ID == m.Segment && o.Segment.Namespace == in[space.Pids[0]]
			}) {
				return tracee.Unsupported("a System V segment that pid %d attached in another IPC namespace", space.Pids[0])
			}
		}
	}
	return nil
}

// A nestedRestore is the part of a restore that has to do with those sandboxes. Its fields are nil where the actor has nothing.
type nestedRestore struct {
	*Tree
	state      *state
	init       *tracee.Process
	namespaces *nest.Restorer
	mounts     *mounts.Restorer
	// closeRoot, unless it is nil, is the call that gives the actor's root its own mode again.
	closeRoot *inject.Call
}

// beginNested makes the namespaces and file systems. It comes first in a restore. The caller closes the result, even after an error.
func (t *Tree) beginNested(s *state, init *tracee.Process) (n *nestedRestore, err error) {
	if n = (&nestedRestore{Tree: t, state: s}); !s.nests() {
		return n, nil
	} else if !t.config.Sandbox.Nests() {
		return n, fmt.Errorf("this worker lacks %s", nesting)
	}
	if s.Tasks.Nested == nil {
		s.Tasks.Nested = &nest.State{}
	}
	n.init = init
	if err := n.openRoot(); err != nil {
		return n, err
	}
	if n.namespaces, err = nest.Restore(s.Tasks.Nested, init, s.Tasks.UsedIDs()); err != nil {
		return n, err
	}
	t.shared.Namespaces = n.namespaces
	s.Tasks.Within(t.config.Sandbox, n.namespaces, func(id nest.ID, member *tracee.Process) error {
		return n.ifMounts(func(m *mounts.Restorer) error { return m.ShowPids(id, member) })
	})
	if s.Mounts != nil {
		if n.mounts, err = mounts.Restore(s.Mounts, t.config.Sandbox, init, n.namespaces); err != nil {
			return n, err
		}
		t.renumbered = n.mounts.Renumbered
		for id := range n.mounts.Unshown() {
			if s.Tasks.Nested.Get(id).Ended {
				err = errors.Join(err, nest.InEndingPids(init, func(member *tracee.Process) error { return n.mounts.ShowPids(id, member) }))
			}
		}
	}
	return n, errors.Join(err, n.inEachIPC(func(st *sysv.State) error { return sysv.SkipUsedIDs(t.config.Sandbox, st) }))
}

// openRoot lets all pass through the actor's root. A process in a sandbox keeps that root for most of a restore, and has no capability over it.
func (n *nestedRestore) openRoot() error {
	const search = 0o111
	var st unix.Stat_t
	if err := unix.Stat(n.config.Sandbox.Root(), &st); err != nil || st.Mode&search == search {
		return err
	}
	n.closeRoot = new(inject.NewCall(unix.SYS_CHMOD, "/", st.Mode))
	return n.init.Run(inject.NewCall(unix.SYS_CHMOD, "/", st.Mode|search))
}

// extract fills the files of each tmpfs, apart from the large ones.
func (n *nestedRestore) extract(ctx context.Context, init *tracee.Process, src page.Source) error {
	return n.ifMounts(func(m *mounts.Restorer) error {
		files, err := m.Archived()
		if err != nil {
			return err
		}
		return errors.Join(n.shared.Extract(ctx, n.state.Shared, files, init, src), m.SetRights())
	})
}

func (n *nestedRestore) ifMounts(f func(*mounts.Restorer) error) error {
	if n.mounts == nil {
		return nil
	}
	return f(n.mounts)
}

func (n *nestedRestore) inEachIPC(f func(*sysv.State) error) error {
	for id, st := range n.state.NestedIPC {
		if err := n.namespaces.Visit(id, func() error { return f(st) }); err != nil {
			return err
		}
	}
	return nil
}

// fill comes once the processes exist.
func (n *nestedRestore) fill(procs map[pidns.ActorPID]*tracee.Process) error {
	return errors.Join(
		n.ifMounts((*mounts.Restorer).Complete), n.ifMounts((*mounts.Restorer).SetTimes),
		n.inEachIPC(func(st *sysv.State) error { return sysv.RestoreNested(n.config.Sandbox, st, procs) }))
}

// views returns the procs in the sandboxes. It follows fill.
func (n *nestedRestore) views() (views []procstat.View) {
	if n.mounts == nil {
		return nil
	}
	for _, proc := range n.mounts.Procs() {
		views = append(views, procstat.View{
			Depth: len(n.namespaces.Chain(proc.Pids)),
			Pid:   func(pid pidns.ActorPID) int32 { return n.namespaces.IDIn(proc.Pids, pid) },
			Cover: func(sources map[string]string) error { return proc.Cover(n.config.Sandbox, sources) },
		})
	}
	return views
}

// finish comes once no more file is opened, and no more task made.
func (n *nestedRestore) finish() error {
	if n.namespaces == nil {
		return nil
	}
	err := errors.Join(n.ifMounts((*mounts.Restorer).Finish), n.namespaces.Finish())
	if err == nil && n.closeRoot != nil {
		err = n.init.Run(*n.closeRoot)
	}
	return err
}

func (n *nestedRestore) close() error {
	if n.mounts != nil {
		n.mounts.Close()
	}
	if n.shared.Namespaces = nil; n.namespaces == nil {
		return nil
	}
	return n.namespaces.Close()
}
