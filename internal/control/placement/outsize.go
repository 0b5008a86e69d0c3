package placement

import (
	"slices"
	"time"
)

// An actor that has outgrown every worker's memory setting runs only on an empty one. While it waits, one worker at a time is emptied by moves.

const (
	// clearingRest is for how long that goes on after the actor has last looked for a worker.
	clearingRest = 15 * time.Second
	// After clearingTurn another worker is tried, as some actor may be unable to leave. None is tried twice within clearingGap.
	clearingTurn, clearingGap = 10 * time.Minute, time.Hour
)

// A clearing has the worker that is being emptied, if any, and when that ends.
type clearing struct {
	node  *node
	until time.Duration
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
		s.clearing.node, best.cleared, best.clearableAt = best, true, s.now+clearingGap
		s.touchNode(best)
	}
}

// spare returns the memory that a worker can take on without strain.
func (n *node) spare() int64 { return max(0, n.freeAfter(n.incomingMemory, ample)) }

// tendClearing follows a renewal.
func (s *Scheduler) tendClearing(n *node) {
	if n.cleared && (s.now >= s.clearing.until || s.now >= n.clearableAt-clearingGap+clearingTurn) {
		s.endClearing()
	}
}

// claimCleared ends the clearing of a worker that is given such an actor.
func (s *Scheduler) claimCleared(a *actor, n *node) {
	if n.cleared && a.memory > n.capacity() {
		n.clearableAt = 0
		s.endClearing()
	}
}

func (s *Scheduler) endClearing() {
	if n := s.clearing.node; n != nil {
		n.cleared, s.clearing.node = false, nil
	}
}
