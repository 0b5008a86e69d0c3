package task

import (
	"cmp"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A process can only inherit its session, and only from the process that forks it. Its
// parent may be in another session by now, and the leaders of its session and group may
// be long gone. This file works out forks and calls that end in a given family all the same.

// A step is one thing that process pid does in rebuilding a tree.
type step struct {
	op       op
	pid, arg pidns.ActorPID
}

type op int

const (
	opFork       op = iota // Fork the saved process arg.
	opForkHelper           // Fork a helper with the pid arg.
	opRetire               // End and reap the helper arg.
	opSetsid
	opSetpgid    // Join the group arg.
	opSubreaper  // Start (arg 1) or stop (arg 0) adopting orphans.
	opBirthGroup // Put the next fork, which is into another pid namespace, in the group arg.
)

type planner struct {
	procs    map[pidns.ActorPID]*Process
	order    []*Process
	children map[pidns.ActorPID][]*Process
	taken    map[pidns.ActorPID]bool
	turns    map[pidns.ActorPID]int      // By which siblings are sorted.
	fosters  map[pidns.ActorPID]*Process // By the pid of an orphan. They may be nil.
	reforked map[pidns.ActorPID]bool     // Those that only their fosters may fork.

	home    map[pidns.ActorPID]pidns.ActorPID // For a session without its leader, the parent of a stand-in.
	birth   map[pidns.ActorPID]pidns.ActorPID // The session that a process must be born in, if it matters.
	adopted map[pidns.ActorPID]bool           // Processes that a helper in their session forks and orphans.

	steps   []step
	exists  map[pidns.ActorPID]bool
	orphans []*Process // To be forked once their session exists, and they are ready.
	last    []step

	nested          *nest.State
	inherited       map[pidns.ActorPID]pidns.ActorPID
	forked, founded map[pidns.ActorPID]bool // The saved processes, and the groups, that exist so far.
	premature       *Process                // One that had to be forked before it was ready.
}

// plan returns the steps that build the processes under init.
func plan(saved []*Process, nested *nest.State, order Order) ([]step, error) {
	init := &Process{Pid: initPid, Session: initPid, Group: initPid}
	l := &planner{
		procs: map[pidns.ActorPID]*Process{initPid: init}, order: saved, children: map[pidns.ActorPID][]*Process{}, taken: map[pidns.ActorPID]bool{initPid: true},
		home: map[pidns.ActorPID]pidns.ActorPID{}, birth: map[pidns.ActorPID]pidns.ActorPID{}, adopted: map[pidns.ActorPID]bool{}, exists: map[pidns.ActorPID]bool{}, turns: map[pidns.ActorPID]int{},
		reforked: map[pidns.ActorPID]bool{}, nested: nested, forked: map[pidns.ActorPID]bool{initPid: true}, founded: map[pidns.ActorPID]bool{},
	}
	for i, pid := range order.Turns {
		l.turns[pid] = i
	}
	for _, p := range saved {
		l.procs[p.Pid] = p
		l.children[p.Parent] = append(l.children[p.Parent], p)
		l.taken[p.Pid], l.taken[p.Session], l.taken[p.Group] = true, true, true
		for _, t := range p.Threads {
			l.taken[t.Tid] = true
		}
	}
	l.findHomes()
	l.findFosters(order)
	l.findInherited()
	if err := l.findBirths(); err != nil {
		return nil, err
	}
	reforks := map[pidns.ActorPID]pidns.ActorPID{}
	if maps.Copy(reforks, order.kin); order.Refork {
		maps.Copy(reforks, order.Fosters)
	}
	l.findReforks(reforks)
	l.orphans = l.inTurn(slices.DeleteFunc(slices.Clone(saved), func(p *Process) bool { return !l.adopted[p.Pid] }))
	l.grow(init)
	for len(l.orphans) > 0 {
		i := slices.IndexFunc(l.orphans, func(p *Process) bool {
			return !l.reforked[p.Pid] && (!l.adopted[p.Pid] || l.exists[l.birth[p.Pid]]) && l.ready(p)
		})
		if i < 0 {
			return nil, tangled(l.orphans[0])
		}
		p := l.orphans[i]
		l.orphans = slices.Delete(l.orphans, i, i+1)
		if l.adopted[p.Pid] {
			l.adopt(p, l.birth[p.Pid])
		} else {
			l.fork(p.Parent, p)
			l.grow(p)
		}
	}
	if l.premature != nil {
		return nil, tangled(l.premature)
	}
	l.joinGroups()
	slices.Reverse(l.last)
	return append(l.steps, l.last...), nil
}

func tangled(p *Process) error {
	return tracee.Unsupported("pid %d, which no order of forks puts both under pid %d and in session %d", p.Pid, p.Parent, p.Session)
}

func (l *planner) inTurn(procs []*Process) []*Process {
	slices.SortStableFunc(procs, func(p, q *Process) int { return l.turns[p.Pid] - l.turns[q.Pid] })
	return procs
}

func (l *planner) add(op op, pid, arg pidns.ActorPID) { l.steps = append(l.steps, step{op, pid, arg}) }

// covers reports whether pid is top or a descendant of it.
func (l *planner) covers(top, pid pidns.ActorPID) bool {
	for pid != top && pid != initPid {
		pid = l.procs[pid].Parent
	}
	return pid == top
}

// findHomes places the stand-in for each dead session leader. It goes under the deepest
// process that can only have adopted a member, or else above all members.
func (l *planner) findHomes() {
	adopter := map[pidns.ActorPID]pidns.ActorPID{}
	for _, p := range l.order {
		if l.procs[p.Session] != nil {
			continue
		}
		parent := l.procs[p.Parent]
		if parent.Session != p.Session && (parent.Session != parent.Pid || parent.Pid == initPid) {
			if above, ok := adopter[p.Session]; !ok || l.covers(above, parent.Pid) {
				adopter[p.Session] = parent.Pid
			}
		}
		home, ok := l.home[p.Session]
		if !ok {
			home = parent.Pid
		}
		for !l.covers(home, parent.Pid) {
			home = l.procs[home].Parent
		}
		l.home[p.Session] = home
	}
	maps.Copy(l.home, adopter)
}

// findFosters moves each stand-in down to the foster of a member of its session.
func (l *planner) findFosters(order Order) {
	l.fosters = map[pidns.ActorPID]*Process{}
	highest := maps.Clone(l.home)
	for _, p := range slices.Backward(l.order) {
		f := l.procs[cmp.Or(order.kin[p.Pid], order.Fosters[p.Pid], order.Foster)]
		if f != nil && !l.mayFoster(f, p, order.kin[p.Pid] != 0) {
			continue
		}
		l.fosters[p.Pid] = f
		if home, dead := highest[p.Session]; dead && f != nil && l.covers(home, f.Pid) && f.Session != p.Session {
			l.home[p.Session] = f.Pid
		}
	}
}

// mayFoster reports whether a fork of f can get into p's namespaces. From the actor's own it can join all but another pid namespace.
// One that is kin was chosen for its session, and so need not be able to name that.
func (l *planner) mayFoster(f, p *Process, kin bool) bool {
	from, to := f.namespaces(), p.namespaces()
	return (from == to || from == nest.Set{} && to.In[nest.Pid] == 0) && !l.crosses(p) && (kin || sees(l.nested, f, p.Session))
}

// findBirths decides, from the leaves up, how each process comes by its session.
func (l *planner) findBirths() error {
	for _, p := range slices.Backward(l.order) {
		if p.Session != p.Pid {
			l.birth[p.Pid] = p.Session
		}
		session, parent := l.birth[p.Pid], l.procs[p.Parent]
		if session == 0 || session == parent.Session {
			continue
		}
		origin, dead := l.home[session]
		if !dead {
			origin = session
		}
		switch other := l.birth[parent.Pid]; {
		case l.covers(parent.Pid, origin) && p.Shares == 0:
			l.adopted[p.Pid] = true
		case parent.Session == parent.Pid && parent.Pid != initPid && (other == 0 || other == session):
			l.birth[parent.Pid] = session // The parent forked it before its own setsid.
		default:
			return tangled(p)
		}
	}
	return nil
}

// findReforks has a foster fork each process among the keys of wanted that its parent would otherwise, as the foster's own descendant once did.
func (l *planner) findReforks(wanted map[pidns.ActorPID]pidns.ActorPID) {
	for _, p := range l.order {
		f, parent := l.fosters[p.Pid], l.procs[p.Parent]
		if wanted[p.Pid] == 0 || f == nil || f == parent || !l.covers(p.Parent, f.Pid) || p.Shares != 0 ||
			f.Session != cmp.Or(l.birth[p.Pid], f.Session) || !p.couldBeOrphan() && !p.couldBeCloneOf(f) {
			continue
		}
		above := f
		for above != parent && wanted[above.Pid] == 0 {
			above = l.procs[above.Parent]
		}
		if above == parent { // So the foster waits for nobody.
			l.adopted[p.Pid], l.reforked[p.Pid], l.birth[p.Pid] = true, true, f.Session
		}
	}
}

func (p *Process) couldBeOrphan() bool {
	return p.ParentThread == p.Parent && p.ExitSignal == int(unix.SIGCHLD)
}

// couldBeCloneOf reports whether CLONE_PARENT in q would give p its place.
func (p *Process) couldBeCloneOf(q *Process) bool {
	return q != nil && p.ParentThread == q.ParentThread && p.ExitSignal == q.ExitSignal
}

// grow has p, which exists now, take its session and fork its descendants.
func (l *planner) grow(p *Process) {
	var later []*Process
	for _, child := range l.inTurn(l.children[p.Pid]) {
		switch session := l.birth[child.Pid]; {
		case l.adopted[child.Pid]:
		case session != 0 && session != p.Session:
			l.fork(p.Pid, child)
			l.grow(child)
		default:
			later = append(later, child)
		}
	}
	if p.Session == p.Pid && p.Pid != initPid {
		l.add(opSetsid, p.Pid, 0)
	}
	l.exists[p.Pid] = true
	var founded []*Process
	for _, session := range slices.Sorted(maps.Keys(l.home)) {
		if l.home[session] == p.Pid {
			founded = append(founded, &Process{Pid: session})
		}
	}
	l.orphans = slices.DeleteFunc(l.orphans, func(orphan *Process) bool {
		mine := l.forkerOf(orphan) == p.Pid
		if mine {
			later = append(later, orphan)
		}
		return mine
	})
	for _, child := range l.inTurn(append(founded, later...)) {
		switch {
		case l.procs[child.Pid] == nil:
			l.standIn(p.Pid, child.Pid)
			l.add(opSetsid, child.Pid, 0)
		case !l.ready(child):
			l.orphans = append(l.orphans, child)
		case l.adopted[child.Pid]:
			l.adopt(child, p.Pid)
		default:
			l.fork(p.Pid, child)
			l.grow(child)
		}
	}
}

// forkerOf returns the member of its session from which an orphan is best forked.
func (l *planner) forkerOf(orphan *Process) pidns.ActorPID {
	if f := l.fosters[orphan.Pid]; f != nil && f.Session == l.birth[orphan.Pid] && l.covers(orphan.Parent, f.Pid) && !l.covers(orphan.Pid, f.Pid) {
		return f.Pid
	}
	return l.birth[orphan.Pid]
}

// standIn has parent fork a helper that stays until the end.
func (l *planner) standIn(parent, pid pidns.ActorPID) {
	l.add(opForkHelper, parent, pid)
	l.last = append(l.last, step{opRetire, parent, pid})
	l.exists[pid], l.taken[pid] = true, true
}

func (l *planner) freePid() pidns.ActorPID {
	pid := pidns.ActorPID(initPid)
	for l.taken[pid] {
		pid++
	}
	return pid
}

// adopt forks p from a member of its session and orphans it, so that it falls to its parent.
func (l *planner) adopt(p *Process, member pidns.ActorPID) {
	if l.reforked[p.Pid] && !p.couldBeOrphan() && p.couldBeCloneOf(l.procs[member]) {
		l.fork(member, p)
		l.grow(p)
		return
	}
	l.foundBirthGroup(member, p)
	helper := l.freePid()
	l.add(opForkHelper, member, helper)
	l.fork(helper, p)
	l.add(opSubreaper, p.Parent, 1)
	l.add(opRetire, member, helper)
	l.add(opSubreaper, p.Parent, 0)
	l.grow(p)
}

// joinGroups founds each process group, and then has its members join it.
func (l *planner) joinGroups() {
	for _, p := range l.order {
		if p.Group != p.Session {
			l.found(p.Group, p.Pid)
		}
	}
	for _, p := range l.order {
		if p.Session != p.Pid && sees(l.nested, p, p.Group) {
			l.add(opSetpgid, p.Pid, p.Group)
		}
	}
}

// found makes a group exist. If its leader has gone, a member of its session forks a stand-in.
func (l *planner) found(group, member pidns.ActorPID) {
	if l.founded[group] {
		return
	}
	l.founded[group] = true
	leader := l.procs[group]
	if leader == nil {
		l.standIn(member, group)
	}
	l.add(opSetpgid, group, group)
	if leader != nil && leader.Group != group {
		l.standIn(leader.Pid, l.freePid()) // It keeps the group alive when the leader leaves.
	}
}
