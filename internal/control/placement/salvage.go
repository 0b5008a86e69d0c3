package placement

import (
	"slices"
	"time"
)

// A hot actor's newest cut is on the worker that its owner reports, which for a while after a change of follower is the old one.
// That worker is the first choice at a failover. If it is not to run the actor, it commits the cut before anyone else takes
// the head. See journal/bugs/followers-cut-lost.md.

// lastFollowing is for how long a drain waits for the cuts that its worker holds to be kept elsewhere.
const lastFollowing = 30 * time.Second

// noteCutHolder takes the address that an actor's owner reports. The record keeps the last name, so that it is seldom written.
func (s *Scheduler) noteCutHolder(a *actor, address string) {
	n := s.nodes[a.CutHolder]
	if n != nil {
		delete(n.cuts, a)
	}
	if a.stored = address == ""; a.stored {
		return
	}
	if n == nil || n.Address != address {
		i := slices.IndexFunc(s.nodeList, func(n *node) bool { return n.Address == address && len(n.tenures) > 0 })
		if i < 0 {
			return
		}
		if n, a.CutHolder = s.nodeList[i], s.nodeList[i].Name; a.Phase != "" {
			s.save(a)
		}
	}
	if n.cuts == nil {
		n.cuts = actorSet{}
	}
	n.cuts[a] = struct{}{}
}

// cutHolder returns the worker that may have a cut which the store lacks, and could commit it. It may be nil.
func (s *Scheduler) cutHolder(a *actor) *node {
	if n := s.nodes[a.CutHolder]; !a.stored && n != nil && len(n.tenures) > 0 && s.answers(n.current) && !n.current.silent && n.Stalled == 0 {
		return n
	}
	return nil
}

// salvage has an actor's cut committed, if it needs that before its head goes to a worker or, with nil, to nobody.
// It reports whether it has sent that command, which it does once. Precondition: the head's owner no longer runs the actor.
func (s *Scheduler) salvage(a *actor, h *Head, to *node) bool {
	n := s.cutHolder(a)
	if n == nil || n == to || n.StoreAway || h.Owner.Node == "" {
		return false
	}
	a.stored = true
	s.dismiss(a, nil)
	s.send(a, Command{Kind: Salvage, Epoch: h.Epoch, From: h.Owner, To: n.current.owner, worker: n.current})
	return true
}

// reliedOn returns the name of an actor whose newest cut is on a worker that is being drained, if the drain should wait for that.
func (s *Scheduler) reliedOn(n *node) (name string) {
	if n.evicting() || len(n.tenures) == 0 || s.now >= n.undrainedAt+lastFollowing {
		return ""
	}
	for a := range n.cuts {
		if !a.stored && !s.wantsRest(a) {
			name = max(name, a.Spec.Name)
		}
	}
	return name
}
