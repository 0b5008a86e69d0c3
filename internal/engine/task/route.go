package task

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A process gets its pid namespace only at birth. It can enter a user namespace only while it has one thread, and
// then loses the right to enter any namespace outside that, or to take an id that has no mapping there.
// So each process stays out of its namespaces for as long as it can. This file works out who enters what, and when.

// A place is the namespaces and ids that a process has at some point of a restore.
type place struct {
	nest.Set
	ids   *Credentials
	group pidns.ActorPID
}

// A move is one change of place. Only one of its fields is set, apart from the first.
type move struct {
	from   place
	join   nest.ID
	become *Credentials
	// unshare is a pid namespace without an init, for the process's children.
	unshare nest.ID
}

// A route takes a process from the place of its forker to its own.
type route struct {
	// crosses says that it is in another pid namespace than its forker. A go-between then takes the steps in
	// before, and forks it. If founds is set, the namespace begins with it.
	crosses, founds bool
	before          []move
	// inside, if there are any, are the moves that it makes at birth, so as to execute in its user namespace.
	inside []move
	// born is its place after those.
	born place
	// early comes before it has threads, and late when the tree is whole.
	early, late []move
	// delay, unless it is 0, is the index of the step before which it makes the early moves and its threads.
	delay int
	// apart has the last moves of each thread that leaves some of its namespaces.
	apart map[pidns.ActorPID][]move
	place
}

// A router follows a plan.
type router struct {
	*nest.State
	routes  map[pidns.ActorPID]*route // Also of helpers.
	founded map[nest.ID]bool
	err     error
}

func (p *Process) namespaces() nest.Set { return *cmp.Or(p.Namespaces, &nest.Set{}) }

// ids returns those of p's first thread.
func (p *Process) ids() *Credentials {
	if len(p.Threads) > 0 {
		return &p.Threads[0].Credentials
	}
	return cmp.Or(p.Exited.Credentials, &Credentials{})
}

// findRoutes returns those of the processes that steps make, or nil if the actor has made no namespace.
func (s *State) findRoutes(steps []step) (map[pidns.ActorPID]*route, error) {
	if s.Nested == nil {
		return nil, nil
	}
	routes, err := s.tryRoutes(steps, false, false)
	delay := err != nil // A parent may have forked before it entered a user namespace and made its threads.
	if delay {
		if delayed, failure := s.tryRoutes(steps, true, false); failure == nil {
			routes, err = delayed, nil
		}
	}
	if err == nil && slices.ContainsFunc(s.Processes, func(p *Process) bool { return p.OpenToItsRoot }) {
		if exact, failure := s.tryRoutes(steps, delay, true); failure == nil {
			return exact, nil
		}
	}
	return routes, err
}

// tryRoutes has each process make its threads at its birth, or with delay as late as it can. With inside it plans [route.inside] too.
func (s *State) tryRoutes(steps []step, delay, inside bool) (map[pidns.ActorPID]*route, error) {
	r := &router{State: s.Nested, routes: map[pidns.ActorPID]*route{initPid: {place: place{ids: &Credentials{}, group: initPid}}}, founded: map[nest.ID]bool{}}
	saved, sharesDirectories := map[pidns.ActorPID]*Process{}, map[pidns.ActorPID]bool{}
	for _, p := range s.Processes {
		if saved[p.Pid] = p; p.Shares&unix.CLONE_FS != 0 {
			sharesDirectories[p.Pid], sharesDirectories[p.Parent] = true, true
		}
	}
	var birthGroup pidns.ActorPID
	makeThreads := func(p *Process, before int) {
		to := r.routes[p.Pid]
		to.early, to.delay = r.enter(to, p, p.namespaces().In[nest.User], true), before
	}
	bornOf := func(pid, tid pidns.ActorPID) *route {
		to := &route{place: r.routes[pid].place}
		if own, differs := r.Threads[tid]; differs && r.routes[pid].delay < len(steps) {
			to.In[nest.Mount] = own.In[nest.Mount]
		}
		return to
	}
	for i, st := range steps {
		switch p := saved[st.arg]; st.op {
		case opForkHelper:
			r.routes[st.arg] = bornOf(st.pid, st.pid)
		case opSetsid, opSetpgid:
			r.need(r.Pids[st.pid].In == r.routes[st.pid].In[nest.Pid], st.pid, "its session or group")
			r.routes[st.pid].group = cmp.Or(st.arg, st.pid)
		case opBirthGroup:
			birthGroup = st.arg
		case opFork:
			if r.routes[st.pid].delay == len(steps) && p.ParentThread != st.pid {
				makeThreads(saved[st.pid], i)
			}
			to := bornOf(st.pid, st.pid)
			if st.pid == p.Parent {
				to = bornOf(st.pid, p.ParentThread)
			}
			r.routes[p.Pid], to.group, birthGroup = to, cmp.Or(birthGroup, to.group), 0
			r.cross(to, p)
			if user := p.namespaces().In[nest.User]; inside && user != to.In[nest.User] && p.mayExecInside(saved[p.Parent]) {
				to.inside = r.enter(to, p, user, true)
			}
			to.born = to.place
			switch threaded := len(p.Threads) > 1 || p.Exited != nil; {
			case len(p.Threads) == 0:
			case sharesDirectories[p.Pid] || threaded && !delay:
				makeThreads(p, 0)
			case threaded:
				to.delay = len(steps)
			}
			r.need(p.Shares&unix.CLONE_FS == 0 || len(to.before)+len(to.early) == 0, p.Pid, "namespaces that it does not share with its working directory")
		default:
		}
	}
	for _, p := range s.Processes {
		if r.routes[p.Pid].delay == len(steps) {
			makeThreads(p, len(steps))
		}
		if r.need(r.routes[p.Pid].group == p.Group, p.Pid, "its process group"); len(p.Threads) > 0 {
			r.settle(r.routes[p.Pid], p)
		}
	}
	return r.routes, r.err
}

func (r *router) need(ok bool, pid pidns.ActorPID, what string) {
	if !ok && r.err == nil {
		r.err = tracee.Unsupported("pid %d, to which no order of forks gives %s", pid, what)
	}
}

// cross takes p into its pid namespace.
func (r *router) cross(to *route, p *Process) {
	want := p.namespaces().In[nest.Pid]
	if to.crosses = want != to.In[nest.Pid]; !to.crosses {
		return
	}
	if r.need(want != 0 && r.Get(want).Parent == to.In[nest.Pid], p.Pid, "its pid namespace"); r.err != nil {
		return
	}
	if to.founds = !r.founded[want]; to.founds {
		r.need(isInit(r.State, p.Pid), p.Pid, "a pid namespace with an init")
		to.before, r.founded[want] = r.enter(to, p, r.Get(want).Owner, false), true
		if len(p.Threads) == 0 && p.Exited.Status.Signaled() && p.Exited.Status.Signal() != unix.SIGKILL { // No other signal can be sent to it.
			r.err = cmp.Or(r.err, fmt.Errorf("pid %d, the init of a pid namespace, has crashed and is yet to be reaped: %w", p.Pid, obstacle.Busy))
		}
	} else {
		to.before = []move{r.join(to, p, want)}
	}
	to.In[nest.Pid], to.Children = want, want
}

func isInit(s *nest.State, pid pidns.ActorPID) bool {
	ids := s.Pids[pid].IDs
	return len(ids) > 0 && ids[len(ids)-1] == initPid
}

func (r *router) join(to *route, p *Process, id nest.ID) move {
	if r.need(id != 0 && r.Governs(to.In[nest.User], r.Get(id).Owner), p.Pid, "its namespaces"); r.err != nil {
		return move{}
	}
	if kind := r.Get(id).Kind; kind == nest.Pid {
		to.Children = id
	} else {
		to.In[kind] = id
	}
	return move{join: id}
}

// enter takes p into a user namespace. First it enters all its others, or else only those that would then be out of reach.
func (r *router) enter(to *route, p *Process, user nest.ID, all bool) (moves []move) {
	for kind, id := range p.namespaces().In {
		if kind := nest.Kind(kind); kind == nest.User || kind == nest.Pid || id == to.In[kind] || len(p.Threads) == 0 {
			continue
		}
		if all || id != 0 && !r.Governs(user, r.Get(id).Owner) {
			moves = append(moves, r.join(to, p, id))
		}
	}
	if user != to.In[nest.User] {
		for _, ids := range []*Credentials{p.ids().levelled(r.Users(user)), p.ids()} {
			if mayBecome(r.Users(to.In[nest.User]), to.ids, ids) {
				moves, to.ids = append(moves, move{from: to.place, become: ids}), ids
				break
			}
		}
		moves = append(moves, r.join(to, p, user))
	}
	return moves
}

// settle takes a live process the rest of its way.
func (r *router) settle(to *route, p *Process) {
	want := p.namespaces()
	user := want.In[nest.User]
	if want.Children != to.Children && r.founded[want.Children] {
		to.late = append(to.late, r.join(to, p, want.Children))
	} else if want.Children != to.Children && !r.Get(want.Children).Ended && r.Get(want.Children).Owner != user {
		to.late, to.Children = append(r.enter(to, p, r.Get(want.Children).Owner, false), move{unshare: want.Children}), want.Children
	}
	to.late = append(to.late, r.enter(to, p, user, true)...)
	if want.Children != to.Children && r.err == nil {
		to.late = append(to.late, move{unshare: want.Children})
	}
	for _, t := range p.Threads {
		if own, differs := r.Threads[t.Tid]; differs {
			r.setApart(to, p, t, own)
		}
	}
	if user != 0 {
		r.need(!slices.ContainsFunc(p.Threads, func(t *Thread) bool { return !mayBecome(r.Users(user), to.ids, &t.Credentials) }), p.Pid, "its ids")
		if len(p.Threads) == 1 && p.Exited == nil && to.ids != p.ids() {
			to.late, to.ids = append(to.late, move{from: to.place, become: p.ids()}), p.ids()
		}
	}
}

// setApart takes a thread from its process's namespaces to its own. See cloneThreads for that of its mounts.
func (r *router) setApart(to *route, p *Process, t *Thread, own nest.Set) {
	var moves []move
	its := &route{place: to.place}
	for kind, id := range own.In {
		if id == to.In[kind] {
			continue
		} else if m := r.join(its, p, id); nest.Kind(kind) != nest.Mount {
			moves = append(moves, m)
		}
	}
	r.need(own.In[nest.Mount] == to.In[nest.Mount] || t != p.Threads[0] || p.Shares&unix.CLONE_FS == 0, p.Pid, "its mounts")
	if own.Children != to.Children && r.founded[own.Children] {
		moves = append(moves, r.join(its, p, own.Children))
	} else if own.Children != to.Children {
		moves = append(moves, move{unshare: own.Children})
	}
	if to.apart == nil {
		to.apart = map[pidns.ActorPID][]move{}
	}
	to.apart[t.Tid] = moves
}

// mayBecome reports whether a thread with every capability among those users can change its ids so.
func mayBecome(users *nest.Users, from, to *Credentials) bool {
	_, uids := translate(users.UIDs, from.UIDs, to.UIDs)
	_, gids := translate(users.GIDs, from.GIDs, to.GIDs)
	_, groups := translateGroups(users.GIDs, to.Groups)
	return uids && gids && (bytes.Equal(from.Groups, to.Groups) || groups && !users.DenyGroups && len(users.GIDs) > 0)
}

// translate returns the ids in to as they are under m. One that stays and has no mapping is -1.
func translate(m nest.IDMap, from, to [4]uint32) (inner [4]uint32, ok bool) {
	for i, id := range to {
		if inner[i], ok = m.Inner(id); !ok && id != from[i] {
			return inner, false
		} else if !ok {
			inner[i] = ^uint32(0)
		}
	}
	return inner, from == to || !stranded(m, to)
}

func translateGroups(m nest.IDMap, groups []byte) (inner []byte, ok bool) {
	for group := range slices.Chunk(groups, 4) {
		id, ok := m.Inner(le.Uint32(group))
		if !ok {
			return nil, false
		}
		inner = le.AppendUint32(inner, id)
	}
	return inner, true
}
