package task

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/landlock"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// Nest records the namespaces that a survey has found, once nothing more is added to that. It may be nil.
func (s *State) Nest(survey *nest.Survey) {
	s.Nested = survey.State()
	for _, p := range s.Processes {
		p.Namespaces = survey.SetOf(p.Pid)
	}
}

// UsedIDs returns those in the actor's pid namespace that Build will give to any task.
func (s *State) UsedIDs() map[int32]bool {
	used := map[int32]bool{}
	for _, p := range s.Processes {
		used[int32(p.Pid)], used[int32(p.Session)], used[int32(p.Group)] = true, true, true
		for _, t := range p.Threads {
			used[int32(t.Tid)] = true
		}
	}
	for id, helpers := int32(initPid), len(s.Processes)+2; helpers > 0; id++ { // See freePid.
		if !used[id] {
			used[id], helpers = true, helpers-1
		}
	}
	return used
}

// Within has Build put the processes in the namespaces of r. It calls founded for each pid namespace
// as soon as that exists, with a helper in it that has init's capabilities.
func (s *State) Within(sb *sandbox.Sandbox, r *nest.Restorer, founded func(nest.ID, *tracee.Process) error) {
	s.sb, s.namespaces, s.founded = sb, r, founded
}

// innerID returns what a process knows a task, group or session by, or 0 if it cannot see that.
func (tree *Tree) innerID(viewer *tracee.Process, id pidns.ActorPID) int32 {
	return tree.state.Nested.IDFor(viewer, id)
}

// clone has forker make a thread or process with that id in the actor's pid namespace, and its saved ones in those down to in.
func (tree *Tree) clone(forker *tracee.Thread, flags uint64, id pidns.ActorPID, in nest.ID) (made *tracee.Thread, err error) {
	if forker.Process.Landlocked {
		defer func() { tree.domains.current.Store(made, tree.domains.of(forker)) }()
	}
	if in == 0 && !forker.Process.Confined {
		return forker.Clone(flags, id)
	}
	namespaces := tree.state.namespaces
	ids := append([]int32{int32(id)}, namespaces.Pids[id].IDs...)
	if namespaces.Pids[id].In != in { // It is a helper.
		ids = append(ids[:1], slices.Repeat([]int32{namespaces.Spare()}, len(namespaces.Chain(in)))...)
	}
	if !forker.Process.Confined {
		return forker.CloneNested(flags, ids)
	}
	if err := namespaces.Reserve(in, ids); err != nil {
		return nil, fmt.Errorf("choose the ids of pid %d: %w", id, err)
	}
	made, err = forker.CloneNested(flags, nil)
	for depth := 0; err == nil && depth < len(ids); depth++ {
		if got := made.Status.TidAt(depth); got != ids[depth] {
			err = fmt.Errorf("pid %d got the id %d for %d", id, got, ids[depth])
		}
	}
	return made, err
}

// routeOf returns that of a process or a helper. It is empty if the actor has made no namespace.
func (tree *Tree) routeOf(pid pidns.ActorPID) *route {
	if tree.routes == nil {
		return &route{}
	}
	return tree.routes[pid]
}

// forkHelper has p make a process in its own pid namespace.
func (tree *Tree) forkHelper(p *tracee.Process, pid pidns.ActorPID, domain landlock.Domain) error {
	if err := tree.restrict(p.Threads[0], domain); err != nil {
		return err
	}
	helper, err := tree.clone(p.Threads[0], 0, pid, tree.pidNamespaces[p])
	if err == nil {
		tree.Procs[pid], tree.pidNamespaces[helper.Process] = helper.Process, tree.pidNamespaces[p]
	}
	return err
}

// forkInto makes a child of forker in its saved pid namespace. One that is born into another than forker's inherits group.
func (tree *Tree) forkInto(forker *tracee.Thread, flags uint64, pid, group pidns.ActorPID) (child *tracee.Thread, err error) {
	to, namespaces := tree.routeOf(pid), tree.state.namespaces
	in := to.In[nest.Pid]
	defer func() {
		if err == nil && in != 0 {
			tree.pidNamespaces[child.Process] = in
		}
	}()
	if !to.crosses {
		return tree.clone(forker, flags, pid, in)
	}
	// The go-between shares the memory, so that the child gets what a fork would, and passes on its own exit signal.
	between, err := tree.clone(forker, flags|unix.CLONE_VM, pidns.ActorPID(namespaces.Spare()), tree.pidNamespaces[forker.Process])
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, nest.Reap(forker, between.Process)) }()
	if group != 0 {
		err = between.Run(inject.NewCall(unix.SYS_SETPGID, 0, tree.innerID(between.Process, group)))
	}
	if err := errors.Join(err, tree.follow(between, to.before)); err != nil {
		return nil, err
	}
	if flags = flags&^unix.CSIGNAL | unix.CLONE_PARENT; to.founds {
		flags |= unix.CLONE_NEWPID
	}
	if child, err = tree.clone(between, flags, pid, in); err != nil || !to.founds {
		return child, err
	}
	helper, err := namespaces.Found(in, child.Process)
	if err != nil {
		return nil, err
	}
	return child, tree.state.founded(in, helper)
}

// follow has a thread make moves. It keeps the actor's root until [Tree.EnterRoots].
func (tree *Tree) follow(t *tracee.Thread, moves []move) (err error) {
	for len(moves) > 0 && err == nil {
		n := slices.IndexFunc(moves, func(m move) bool { return m.unshare != 0 })
		switch {
		case n == 0:
			n, err = 1, unsharePids(t, tree.state.namespaces.Get(moves[0].unshare).Ended)
		case n < 0:
			n = len(moves)
			fallthrough
		default:
			err = tree.followAtOnce(t, moves[:n])
		}
		moves = moves[n:]
	}
	if err != nil {
		return fmt.Errorf("namespaces of pid %d: %w", t.NSTid, err)
	}
	return nil
}

// followAtOnce makes joins and changes of ids in one batch, as each stop of each process adds to the restore of a crowd.
func (tree *Tree) followAtOnce(t *tracee.Thread, moves []move) (err error) {
	namespaces := tree.state.namespaces
	var files []int
	for _, m := range moves {
		if m.join != 0 {
			files = append(files, namespaces.File(m.join))
		}
	}
	if len(files) > 0 {
		if files, err = t.Process.GiveFDs(files); err != nil {
			return err
		}
	}
	var s script.Script
	for _, m := range moves {
		if m.become != nil {
			m.become.setIDs(&s, namespaces.Users(m.from.In[nest.User]), m.from.ids)
		} else if m.join != 0 {
			kind := namespaces.Get(m.join).Kind
			t.Process.Confined = t.Process.Confined || kind == nest.User
			addJoin(&s, files[0], kind)
			files = files[1:]
		}
	}
	return run(&s, t)
}

// addJoin adds the calls by which a thread enters the namespace behind its descriptor, closes that, and keeps its root.
func addJoin(s *script.Script, namespace int, kind nest.Kind) {
	if kind == nest.Mount {
		root := s.Add("hold the root", unix.SYS_OPEN, "/", unix.O_PATH)
		s.Add("enter a mount namespace", unix.SYS_SETNS, namespace, 0)
		s.Add("keep the root", unix.SYS_FCHDIR, root)
		s.Add("keep the root", unix.SYS_CHROOT, ".")
		s.Add("close", unix.SYS_CLOSE, root)
	} else {
		s.Add("enter a namespace", unix.SYS_SETNS, namespace, 0)
	}
	s.Add("close", unix.SYS_CLOSE, namespace)
}

// settleAll has every live process make its last moves, several at a time. A move that may fork is made alone.
func (tree *Tree) settleAll() error {
	if tree.routes == nil {
		return nil
	}
	var forking sync.RWMutex
	return tree.allLive(func(saved *Process, p *tracee.Process) error {
		to, lock := tree.routes[saved.Pid], forking.RLocker()
		if to.apart != nil || slices.ContainsFunc(to.late, func(m move) bool { return m.unshare != 0 }) {
			lock = &forking
		}
		lock.Lock()
		defer lock.Unlock()
		return tree.settle(saved, p)
	})
}

// settle has a process and its threads make their last moves. It keeps a flaw in a route from giving
// one its capabilities in a wider namespace than its own.
func (tree *Tree) settle(saved *Process, p *tracee.Process) error {
	to := tree.routes[saved.Pid]
	if err := tree.follow(p.Threads[0], to.late); err != nil {
		return err
	}
	for i, t := range saved.Threads {
		own, differs := tree.state.Nested.Threads[t.Tid]
		if !differs && i < len(saved.Threads)-1 && to.apart == nil {
			continue
		} else if !differs {
			own = saved.namespaces()
		}
		if err := tree.follow(tree.threads[t.Tid], to.apart[t.Tid]); err != nil {
			return err
		}
		for _, id := range own.In {
			if id != 0 && !tree.state.namespaces.Has(id, tree.threads[t.Tid]) {
				return fmt.Errorf("pid %d is outside its %v namespace", t.Tid, tree.state.Nested.Get(id).Kind)
			}
		}
	}
	return nil
}

// ownMounts returns the move that takes a thread from its process's mount namespace to its own, if that is another.
func (tree *Tree) ownMounts(saved *Process, t *Thread) []move {
	if tree.routes != nil {
		if own, differs := tree.state.Nested.Threads[t.Tid]; differs && own.In[nest.Mount] != saved.namespaces().In[nest.Mount] {
			return []move{{join: own.In[nest.Mount]}}
		}
	}
	return nil
}

// WithRoots calls f while each process has its saved root. It must come before [Tree.EnterDirectories].
func (tree *Tree) WithRoots(files *fileref.Opener, f func() error) error {
	for _, saved := range tree.state.Processes {
		if len(saved.Threads) == 0 {
			continue
		}
		if d, p, inner := saved.Threads[0].Directories, tree.Procs[saved.Pid], f; d != nil && d.Root != 0 && !files.File(d.Root).Dead {
			f = func() error {
				change, err := files.PrepareChroot(p.Threads[0], d.Root)
				if err != nil {
					return err
				}
				return keepingRoot(p.Threads[0], func() error { return script.Steps(change, inner) })
			}
		}
	}
	return f()
}

func unsharePids(t *tracee.Thread, ended bool) error {
	if _, err := t.Call(unix.SYS_UNSHARE, unix.CLONE_NEWPID); err != nil || !ended {
		return err
	}
	first, err := t.CloneNested(0, nil)
	if err != nil {
		return err
	}
	return nest.Reap(t, first.Process)
}

func keepingRoot(t *tracee.Thread, f func() error) error {
	root, err := t.Call(unix.SYS_OPEN, "/", unix.O_PATH)
	if err := errors.Join(err, f()); err != nil {
		return err
	}
	return t.Run(inject.NewCall(unix.SYS_FCHDIR, root), inject.NewCall(unix.SYS_CHROOT, "."), inject.NewCall(unix.SYS_CLOSE, root))
}

// applyCredentials adds the calls that give c to a thread of the process pid.
func (tree *Tree) applyCredentials(s *script.Script, pid pidns.ActorPID, c *Credentials) {
	all, at := tree.init.Threads[0].Status.CapPermitted, tree.routeOf(pid)
	if at.In[nest.User] == 0 {
		c.apply(s, all)
	} else if users := tree.state.Nested.Users(at.In[nest.User]); mayBecome(users, at.ids, c) { // Only one that has exited may fail this.
		c.setIDs(s, users, at.ids)
		c.setCapabilities(s, all)
	}
}
