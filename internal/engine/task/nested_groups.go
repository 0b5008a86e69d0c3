package task

import (
	"slices"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/nest"
)

// A process cannot name a group that began outside its pid namespace, and so must inherit it.
// Such a group is founded before the first fork into that namespace.

// sees reports whether p has a number for a process or group.
func sees(s *nest.State, p *Process, id pidns.ActorPID) bool {
	in := p.namespaces().In[nest.Pid]
	return in == 0 || slices.Contains(s.Chain(s.Pids[id].In), in)
}

// findInherited notes such a group for each member, and for its ancestors that cannot name it either.
func (l *planner) findInherited() {
	l.inherited = map[pidns.ActorPID]pidns.ActorPID{}
	for _, p := range l.order {
		for heir := p; !sees(l.nested, heir, p.Group); heir = l.procs[heir.Parent] {
			l.inherited[heir.Pid] = p.Group // If it needs two, its route finds out.
		}
	}
}

// crosses reports whether p is in another pid namespace than its parent.
func (l *planner) crosses(p *Process) bool {
	return p.namespaces().In[nest.Pid] != l.procs[p.Parent].namespaces().In[nest.Pid]
}

// groupAtBirth returns the group that p must be put in as it is forked, or 0.
func (l *planner) groupAtBirth(p *Process) pidns.ActorPID {
	if group := l.inherited[p.Pid]; group != 0 && l.crosses(p) && sees(l.nested, l.procs[p.Parent], group) {
		return group
	}
	return 0
}

// ready reports whether all exists that p must be born into.
func (l *planner) ready(p *Process) bool {
	if !l.crosses(p) {
		return true
	}
	group, in := l.groupAtBirth(p), p.namespaces().In[nest.Pid]
	return (l.procs[group] == nil || l.forked[group]) && !slices.ContainsFunc(l.order, func(q *Process) bool {
		return q != p && q.namespaces().In[nest.Pid] == in && isInit(l.nested, q.Pid) && !l.forked[q.Pid]
	})
}

// fork has forker make p.
func (l *planner) fork(forker pidns.ActorPID, p *Process) {
	if !l.ready(p) {
		l.premature = p
	}
	if group := l.foundBirthGroup(forker, p); group != 0 {
		l.add(opBirthGroup, forker, group)
	}
	l.add(opFork, forker, p.Pid)
	l.forked[p.Pid] = true
}

// foundBirthGroup is like groupAtBirth, and has a member of its session make sure that the group exists.
func (l *planner) foundBirthGroup(member pidns.ActorPID, p *Process) pidns.ActorPID {
	group := l.groupAtBirth(p)
	if group != 0 && !slices.ContainsFunc(l.order, func(q *Process) bool { return q.Session == group }) {
		l.found(group, member)
	}
	return group
}
