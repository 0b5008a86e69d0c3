package placement

import (
	"cmp"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/lease"
)

const (
	// patience is how long a live lease may hold an actor that it does not run.
	patience = 10 * time.Second
	// restartTime is how long a worker that takes no commands may just be restarting.
	restartTime = lease.TTL + time.Second
	// longestRestart adds the minute for which it may first wait for the actors that are on their way to it.
	longestRestart = time.Minute + restartTime
	// drainWidth is how many actors leave one node at once.
	drainWidth = 8
	// A drain sends a worker one actor at a time for each coresPerArrival. Restores that share
	// processors lengthen each other's blackouts, and the pauses of the actors that are there.
	coresPerArrival = 4
	// drainRest is how long a drain waits after its best target was busy. It waits up to ten times as long for one that failovers swamp.
	drainRest = 100 * time.Millisecond
	// leastLife spaces the restarts of an actor that breaks as soon as it runs.
	leastLife = 500 * time.Millisecond
)

// reconcile takes an actor one step towards what is wished for it.
func (s *Scheduler) reconcile(a *actor) {
	if s.actors[a.ID] != a || s.deferQuiet(a) {
		return
	}
	if c := a.command; c.takesHead() && c.worker.node.StoreAway && s.now-c.sent > patience {
		a.avoid(c.worker.node)
		s.abandon(a) // Its head then shows whether the store works for others.
	}
	if c := a.command; c != nil && (c.Kind == Stop || c.Kind == ForceStop) && s.wedged(a) {
		s.abandon(a)
	}
	if c := a.command; c != nil && c.worker != nil && s.expels(c.worker.node) && !s.failovers.commitsCut(a) {
		s.abandon(a)
	} else if s.now >= s.obeyBy(a) {
		a.defiedBy, c.worker.node.slowUntil = c.worker, s.now+doubt
		s.abandon(a)
	}
	defer func() {
		if by := s.obeyBy(a); by != timers.Never {
			s.timers.Set(a, by)
		}
	}()
	s.failovers.tend(a)
	if s.failovers.watch(a); a.command != nil {
		return
	}
	if a.request != nil && a.request.done {
		a.request = nil
	}
	if s.now < a.retryAt {
		s.timers.Set(a, a.retryAt)
		return
	}
	if h := a.head; h != nil && h.Phase != "" && a.Phase == "" {
		s.adopt(a, h)
	} else if h != nil && h.Phase == Removed && a.Phase != Removed {
		a.buried, a.buriedAt, a.lastOwner = true, s.now, h.LastOwner
		s.setPhase(a, Removing)
	}
	switch {
	case a.Phase == Creating:
	case a.Phase == Removing || a.Phase == Removed:
		s.remove(a)
	case a.at != nil && a.Phase != "":
		s.steer(a)
	case a.Phase == Suspended || a.Phase == Exited:
	case a.head == nil:
		s.read(a)
	case a.head.Phase == "" && a.Phase == "" && a.at == nil:
		s.forget(a)
	case a.head.Phase == "":
		s.stall(a, "its head is missing from the store: check the store's address and bucket")
	default:
		s.follow(a, a.head)
	}
}

// stall makes an actor wait with a reason, and look again later.
func (s *Scheduler) stall(a *actor, reason string) {
	a.reason, a.head = reason, nil
	a.failures = max(a.failures, 1)
	s.backOff(a, 2*time.Second)
}

// wantsRest reports whether an actor should be saved and owned by nobody.
func (s *Scheduler) wantsRest(a *actor) bool {
	return s.halted || a.Phase != Running || a.Rollback != 0 || a.Undoing
}

// wantsForce reports whether an actor's instance on a worker is to end even if it cannot be saved.
func (s *Scheduler) wantsForce(a *actor, n *node) bool {
	return n.evicting() || s.halted || a.rollsBack()
}

// steer stops or moves a running actor, if that is wished.
func (s *Scheduler) steer(a *actor) {
	t, n := a.at, a.at.node
	if a.Phase == Suspended {
		s.setPhase(a, Suspending)
	}
	if a.Undoing { // Another Start has run the program after all.
		a.Undoing = false
		s.save(a)
	}
	if r := a.request; r.is(move) && (r.node == n.Name || r.sent && r.epoch != a.epoch) {
		r.finish("")
	}
	moving := a.request.is(move)
	switch {
	case s.takesFrom(t, a) && (!s.wedged(a) || !a.finishable()):
		s.expel(a, t, a.epoch)
	case s.wedged(a):
		s.unwedge(a)
	case a.starved && s.answers(t) && !s.wantsForce(a, n):
		s.rescue(a)
	case s.withdrawStop(a, n, a.epoch):
	case !s.wantsRest(a) && !moving && !n.shedding(a):
		a.reason, a.failures = "", 0
	case !s.answers(t):
		a.reason = n.Name + " does not answer" // A renewal or the lease's end brings the next step.
		s.noteStop(a, t, a.epoch)
	case n.evicting():
		s.send(a, Command{Kind: n.evict, Epoch: a.epoch, Unasked: !s.wantsRest(a), worker: t})
	case a.Rollback != 0 && !a.rollsBack() && !s.halted: // A restart needs only the last files.
		s.send(a, Command{Kind: Stop, Epoch: a.epoch, RollbackID: a.RollbackID, Restart: a.Restart, OrExit: a.Restart != nil, worker: t})
	case s.halted || a.Rollback != 0:
		s.send(a, Command{Kind: ForceStop, Epoch: a.epoch, OrExit: a.Rollback != 0, worker: t})
	case s.wantsRest(a):
		s.send(a, Command{Kind: Stop, Epoch: a.epoch, IfIdle: a.IfIdle, worker: t})
	case moving:
		to, err := s.placeOn(a.request.node, s.failovers.needToMove(a))
		if err != nil && s.awaitsTarget(a.request) {
			a.reason = err.Error()
			s.timers.Set(a, s.now+targetPoll)
			return
		} else if err != nil {
			a.request.finish(err.Error())
			s.timers.Set(a, s.now)
			return
		}
		a.request.sent, a.request.epoch = true, a.epoch
		s.handOver(a, to)
	case n.outgoing < drainWidth && s.now >= n.restUntil && s.Swamped(): // Each search for a target takes as long as ten failovers.
		n.restUntil = s.now + 10*drainRest
		s.timers.Set(a, n.restUntil)
	case n.outgoing < drainWidth && s.now >= n.restUntil:
		switch to, err := s.place(s.failovers.needToMove(a)); {
		case err != nil:
			s.stall(a, err.Error())
			s.clearFor(a)
		case to.busy():
			// Its other actors are looked at again at the node's next handover or renewal.
			n.restUntil = s.now + drainRest*time.Duration(min(to.incoming/to.arrivals(), 10))
			s.timers.Set(a, n.restUntil)
		default:
			s.handOver(a, to)
		}
	}
}

// rescue rolls back an actor that is stuck for want of its pages, if the fault is its worker's alone.
// While the whole store is away, it would lose work and gain nothing.
func (s *Scheduler) rescue(a *actor) {
	a.reason = "it waits for pages, and " + a.at.node.Name + " cannot reach the store"
	switch _, err := s.place(a.need()); {
	case err != nil:
		s.stall(a, a.reason)
	case a.head == nil:
		s.read(a) // That shows that the store works.
	default:
		s.send(a, Command{Kind: Evict, Epoch: a.epoch, worker: a.at})
	}
}

func (s *Scheduler) handOver(a *actor, to *node) {
	s.claimCleared(a, to)
	s.leave(a, a.at.node)
	s.send(a, Command{Kind: Stop, Epoch: a.epoch, Chosen: !a.request.is(move) && !a.at.node.Cordoned, worker: a.at, target: to.current})
}

// follow acts on the head of an actor that no worker reports.
func (s *Scheduler) follow(a *actor, h *Head) {
	delete(s.bound, a)
	s.takeCommand(a, h)
	var t *tenure
	if h.Owner != (lease.Owner{}) && h.Phase == Running {
		t = s.tenure(h.Owner)
	}
	if a.IfIdle && h.Phase == Running { // It was not saved as idle, and may not be.
		a.request.finish("its instance has ended")
		s.setPhase(a, Running)
	}
	if t != nil && t.state != lease.Ended && t.spent[a.ID].Epoch < h.Epoch {
		s.prompt(a, t, h)
		return
	}
	if k := s.keeper(a); k != nil {
		s.hold(a, k)
		s.stall(a, k.node.Name+" has it and has yet to reach its head")
		return
	}
	s.hold(a, nil)
	unrun := t != nil && t.spent[a.ID].Epoch == h.Epoch && t.spent[a.ID].Unrun
	switch {
	case s.wantsRest(a) && s.failovers.salvage(a, h, nil):
	case t != nil && s.wantsRest(a):
		if !unrun {
			a.lastError = "its instance on " + t.node.Name + " was lost"
		}
		s.send(a, Command{Kind: Release, From: h.Owner, Unrun: unrun})
	case a.Undoing:
		s.undo(a, h)
	case a.Rollback != 0:
		s.send(a, Command{Kind: Rollback, Generation: a.Rollback, RollbackID: a.RollbackID, Restart: a.Restart})
	case h.Phase == Exited:
		a.request.finish("it has exited")
		s.rest(a, Exited)
	case a.Phase == Suspending:
		s.send(a, Command{Kind: Suspend, Rest: a.Rest()})
	case s.halted:
		a.request.finish("the cluster is halted")
		s.rest(a, Running)
	case s.now < a.startedAt+leastLife && a.Started && h.Phase == Running && a.leaving == nil && (t == nil || t.state != lease.Ended):
		s.timers.Set(a, a.startedAt+leastLife)
	default:
		to, err := s.home(a, h)
		if s.failovers.salvage(a, h, to) {
			return
		}
		if s.failovers.dismiss(a, to); err != nil && s.awaitsFirstNode(a) {
			a.reason = err.Error()
			s.timers.Set(a, s.now+targetPoll)
			return
		} else if err != nil {
			s.stall(a, err.Error())
			a.head = h // A stale one is found out when it is used.
			s.clearFor(a)
			return
		}
		s.claimCleared(a, to)
		s.send(a, Command{Kind: Start, Epoch: h.Epoch, From: h.Owner, Unrun: unrun, worker: to.current, target: to.current})
	}
}

// FirstTries is how many steps of a new actor may fail in a row before its creator should give it up.
const FirstTries = 6

// firstNode returns the node that a new actor insists on, until it is plain that its creator has gone.
func (a *actor) firstNode() string {
	if a.Started || a.failures > FirstTries+2 {
		return ""
	}
	return a.FirstNode
}

func (s *Scheduler) rest(a *actor, p Phase) {
	a.reason, a.failures = "", 0
	s.leave(a, nil)
	if s.setPhase(a, p); a.further { // A halt changes no phase.
		s.save(a)
	}
}

// awaitsEnd reports whether an actor only waits for the end of a silent lease. Its head is then hardly worth reading again: a stale one is found out when it is used.
func (s *Scheduler) awaitsEnd(a *actor, t *tenure) bool {
	return t.silent && a.Started && !s.wantsRest(a)
}

// prompt has the live lease that a head names run the actor or give it up.
func (s *Scheduler) prompt(a *actor, t *tenure, h *Head) {
	s.hold(a, t)
	adopts := s.failovers.adopts(a, t, h)
	if adopts {
		s.failovers.awaitCut(a, h, t.node)
	} else if s.takesFrom(t, a) {
		s.expel(a, t, h.Epoch)
		return
	}
	// A worker that takes commands gives the actor up by itself, and its other actors must not pay for this one.
	if s.now-a.heldAt > patience && (!s.answers(t) || s.now < t.node.shunUntil) {
		s.revoke(t)
	}
	switch {
	case s.awaitsEnd(a, t) && s.now < a.readAt+patience:
		a.reason = t.node.Name + " has it and does not answer"
		s.timers.Set(a, s.now+time.Second) // It may then get a standby, or lose it.
		s.noteStop(a, t, h.Epoch)
	case !s.answers(t):
		s.stall(a, t.node.Name+" has it and does not answer")
		s.noteStop(a, t, h.Epoch)
	case t.node.StoreAway && adopts: // It may be adopting the cut, and be the last to find the store again.
		s.failovers.awaitHolder(a)
	case t.node.StoreAway:
		s.send(a, Command{Kind: Evict, Epoch: h.Epoch, worker: t})
	case (s.wantsRest(a) || t.node.Cordoned) && adopts:
		s.send(a, Command{Kind: Salvage, Epoch: h.Epoch, From: h.Owner, To: t.owner, worker: t})
	case s.wantsRest(a) || t.node.evicting():
		s.send(a, Command{Kind: Stop, Epoch: h.Epoch, worker: t})
	case s.now < a.startedAt+leastLife && a.leaving == nil:
		s.timers.Set(a, a.startedAt+leastLife)
	default:
		s.send(a, Command{Kind: Start, Epoch: h.Epoch, From: h.Owner, worker: t, target: t})
	}
}

// mayBeRestarting reports whether a worker has said so of late, or has only just fallen silent.
func (s *Scheduler) mayBeRestarting(t *tenure) bool {
	return t.node.graceEnds != 0 && s.now < t.node.graceEnds+reachable || !s.answers(t) && s.now < t.heard+restartTime
}

// remove buries the head, ends the instance, frees the name, and last frees the storage.
func (s *Scheduler) remove(a *actor) {
	delete(s.bound, a)
	if a.at == nil && a.holder == nil && a.lastOwner != (lease.Owner{}) { // It may run there unreported.
		if last := s.tenure(a.lastOwner); last.state != lease.Ended {
			s.hold(a, last)
		}
		a.lastOwner = lease.Owner{}
	}
	if k := s.keeper(a); k != nil && a.at == nil && a.holder == nil {
		if a.defiedBy != nil && a.defiedBy.node == k.node { // It keeps an instance that is ending for no longer than the old lease.
			s.stall(a, k.node.Name+" has not ended it")
			return
		}
		s.hold(a, k)
	}
	t := cmp.Or(a.at, a.holder)
	restarting := s.now < a.buriedAt+restartTime
	if t != nil && s.mayBeRestarting(t) && s.now < a.buriedAt+longestRestart {
		restarting, a.failures = true, min(a.failures, 1) // Its next process is asked too.
	}
	switch {
	case !a.buried:
		s.send(a, Command{Kind: Bury})
	case t != nil && s.takesFrom(t, a): // The tombstone has deposed it.
		s.seal(t)
		s.stall(a, t.node.Name+" has not ended it")
	case t != nil && s.answers(t) && (a.failures < 3 || restarting):
		s.send(a, Command{Kind: Kill, worker: t})
	case t != nil && restarting: // If its lease were closed now, its other actors would fail over.
		s.stall(a, t.node.Name+" has it and does not answer")
	case t != nil:
		// Under a new lease the worker finds the tombstone by itself.
		t.node.revokeAt = min(t.node.revokeAt, t.node.revokedAt+patience)
		s.revoke(t)
		s.stall(a, t.node.Name+" has it and does not answer")
	case a.Phase == Removing:
		s.rest(a, Removed)
		fallthrough
	default:
		s.send(a, Command{Kind: Sweep})
	}
}
