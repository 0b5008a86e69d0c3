package task

import (
	"cmp"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/landlock"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Landlock lets a thread trace, and perhaps signal, only those whose domain descends from its own. Equal
// rules are not enough, so threads must inherit a domain as they did. Before each fork, the forker
// therefore takes all the layers that it has in common with everything that it is yet to make.

// domains are those of a tree that is being built.
type domains struct {
	// before has what a forker takes before the step with that index, and atBirth what a process takes before it has threads.
	before  map[int]landlock.Domain
	atBirth map[pidns.ActorPID]landlock.Domain
	current sync.Map // From a thread to the domain that it has so far.
}

func (tree *Tree) planDomains(steps []step) {
	saved, d := tree.state.Landlock, &tree.domains
	if saved == nil {
		return
	}
	d.before, d.atBirth = map[int]landlock.Domain{}, map[pidns.ActorPID]landlock.Domain{}
	ahead := map[pidns.ActorPID]landlock.Domain{} // For a thread or helper, what it and its later forks have in common, unless that is nobody.
	narrow := func(id pidns.ActorPID, to landlock.Domain) {
		if sofar, ok := ahead[id]; ok {
			to = saved.Common(sofar, to)
		}
		ahead[id] = to
	}
	for _, p := range tree.state.Processes {
		for _, t := range p.Threads {
			narrow(t.Tid, saved.Of(t.Tid))
		}
	}
	narrow(initPid, 0)
	for i, st := range slices.Backward(steps) {
		if st.op != opFork && st.op != opForkHelper {
			continue
		}
		forker := st.pid
		if p := tree.saved[st.arg]; p != nil {
			for _, t := range p.Threads {
				narrow(p.Pid, ahead[t.Tid])
			}
			if d.atBirth[p.Pid] = ahead[p.Pid]; p.Parent == forker {
				forker = p.ParentThread
			}
		}
		if common, ok := ahead[st.arg]; ok {
			if narrow(forker, common); tree.saved[st.pid] != nil && i < tree.routeOf(st.pid).delay {
				for _, t := range tree.saved[st.pid].Threads {
					narrow(forker, ahead[t.Tid])
				}
			}
			d.before[i] = ahead[forker]
		}
		delete(ahead, st.arg) // A helper's pid is used again.
	}
}

func (d *domains) of(t *tracee.Thread) landlock.Domain {
	domain, _ := d.current.LoadOrStore(t, landlock.Domain(0))
	return domain.(landlock.Domain)
}

// restrict gives a thread the layers of a domain that it lacks.
func (tree *Tree) restrict(t *tracee.Thread, to landlock.Domain) error {
	saved := tree.state.Landlock
	if to == 0 || saved.Common(tree.domains.of(t), to) == to {
		return nil
	}
	layer := &saved.Layers[to-1]
	if err := tree.restrict(t, layer.Parent); err != nil {
		return err
	}
	t.Process.Landlocked = true
	tree.domains.current.Store(t, to)
	return layer.Restrict(tree.state.sb, tree.init, t)
}

// restrictScoped gives a process's threads those domains early that the kernel notes in the sockets and signal owners which they set up.
func (tree *Tree) restrictScoped(saved *Process) (err error) {
	for _, t := range saved.Threads {
		if to := tree.state.Landlock.Of(t.Tid); err == nil && tree.state.Landlock.HasScope(to) {
			err = tree.restrict(tree.threads[t.Tid], to)
		}
	}
	return err
}

// findKin returns, for each process that shares more of its domain with an older one than with its parent, the oldest such one.
// Its real forker has ended, and only a fork from that relative gives the two one domain again.
func (s *State) findKin() map[pidns.ActorPID]pidns.ActorPID {
	if s.Landlock == nil {
		return nil
	}
	type circle struct {
		domain  landlock.Domain
		session pidns.ActorPID // Zero for any.
	}
	byPid, oldest, kin := map[pidns.ActorPID]*Process{}, map[circle]pidns.ActorPID{}, map[pidns.ActorPID]pidns.ActorPID{}
	for _, p := range s.Processes {
		byPid[p.Pid] = p
	}
	for _, pid := range s.Births() {
		p := byPid[pid]
		own, bornIn := s.Landlock.Of(pid), p.Session
		if bornIn == pid {
			bornIn = 0
		}
		inherited := s.Landlock.Common(own, s.Landlock.Of(p.ParentThread))
		for d := own; d != 0; d = s.Landlock.Layers[d-1].Parent {
			if relative := oldest[circle{d, bornIn}]; d > inherited && relative != 0 && kin[pid] == 0 {
				kin[pid] = relative
			}
			for _, c := range []circle{{d, 0}, {d, p.Session}} {
				oldest[c] = cmp.Or(oldest[c], pid)
			}
		}
	}
	return kin
}
