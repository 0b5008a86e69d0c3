package task

import (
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
