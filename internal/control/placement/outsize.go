package placement

import (
	"slices"
	"time"
)

// An actor that has outgrown every worker's memory setting runs only on an empty one. While it waits, one worker at a time is emptied by moves.

const (
	// clearingRest is for how long that goes on after the actor has last looked for a worker.
	clearingRest = 15 * time.Second
	// Another worker is tried after clearingTurn, or once an actor has failed clearingTries times to leave. None is tried again for clearingGap.
	clearingTurn, clearingGap = 10 * time.Minute, 5 * time.Minute
	clearingTries             = 3
)

// A clearing has the worker that is being emptied, if any, and when that began and ends.
type clearing struct {
	node         *node
	since, until time.Duration
}

// outgrown reports whether no live worker has the memory, even when it is empty.
func (s *Scheduler) outgrown(need need) bool {
	return !need.fresh && !slices.ContainsFunc(s.nodeList, func(n *node) bool { return len(n.tenures) > 0 && n.capacity() >= need.memory })
}

// clearFor has a worker emptied for an actor that has found none, if that is what it waits for.
func (s *Scheduler) clearFor(a *actor) {
	need := a.need()
	if !s.outgrown(need) {
		return
	}
	if s.clearing.until = s.now + clearingRest; s.clearing.node != nil && s.answers(s.clearing.node.current) {
		return
	}
	s.endClearing()
	need.resident = true // Its memory is no bar.
	var best *node
	var spare int64
	for _, n := range s.nodeList {
		if s.misfit(n, need) != "" {
			continue
		}
		if spare += n.spare(); s.now >= n.clearableAt && !n.StoreAway && (best == nil || n.memory < best.memory) {
			best = n
		}
	}
	if best != nil && spare-best.spare() >= best.memory && !s.Storm() {
		s.clearing.node, s.clearing.since, best.cleared = best, s.now, true
		s.touchNode(best)
	}
}

// spare returns the memory that a worker can take on without strain.
func (n *node) spare() int64 { return max(0, n.freeAfter(n.incomingMemory, ample)) }

// tendClearing follows a renewal.
func (s *Scheduler) tendClearing(n *node) {
	if !n.cleared {
		return
	}
	stuck := n.current != nil && slices.ContainsFunc(n.current.running.sorted(), func(a *actor) bool { return a.failures >= clearingTries })
	if stuck || s.now >= min(s.clearing.until, s.clearing.since+clearingTurn) {
		n.clearableAt = s.now + clearingGap
		s.endClearing()
	}
}

// claimCleared ends the clearing of a worker that is given such an actor.
func (s *Scheduler) claimCleared(a *actor, n *node) {
	if n.cleared && a.memory > n.capacity() {
		s.endClearing()
	}
}

func (s *Scheduler) endClearing() {
	if n := s.clearing.node; n != nil {
		n.cleared, s.clearing.node = false, nil
	}
}
