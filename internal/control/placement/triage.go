package placement

import (
	"cmp"
	"errors"
	"time"
)

// If the fleet has too little room for all the actors that have lost their workers, those that were working get it. Leases
// end one after another, and so an idle actor also leaves room for those whose turn is yet to come. See journal/lost-zone.md.

// firstRefusal is for how long room is left to the working actors that wait, before an idle one takes it. Each of
// them looks again within that time. One that still does not take it cannot use it, and must hold up nobody.
const firstRefusal = 3 * time.Second

var errYields = errors.New("the workers' free memory is kept for actors that were working: add workers")

type pace int

const (
	working pace = iota // or not known to be idle
	idle
)

// A stage is how far an actor has come that wants memory which no worker counts yet.
type stage int

const (
	// doubted actors are on a silent worker.
	doubted stage = iota
	// freed ones are about to look for a worker.
	freed
	// unplaced ones have looked in vain.
	unplaced
)

type claim struct {
	pace   pace
	stage  stage
	memory int64
}

// reclaim keeps the sums of the claims true of an actor that may have changed.
func (s *Scheduler) reclaim(a *actor) {
	s.claims[a.claim.pace][a.claim.stage] -= a.claim.memory
	c := claim{a.pace, freed, max(a.memory, leastMemory)}
	switch t := cmp.Or(a.at, a.holder); {
	case s.actors[a.ID] != a || s.wantsRest(a) || t != nil && !t.silent,
		a.failover.hasStandby(), a.command != nil && a.command.Kind == Start:
		c = claim{}
	case t != nil:
		c.stage = doubted
	case a.homeless:
		c.stage = unplaced
	}
	a.claim = c
	s.claims[c.pace][c.stage] += c.memory
	s.countDisplaced(a)
}

// pending returns the memory of the actors that have looked for a worker in vain.
func (s *Scheduler) pending() int64 { return s.claims[working][unplaced] + s.claims[idle][unplaced] }

// scarce reports whether the fleet has too little room for all the claims.
func (s *Scheduler) scarce() bool {
	left := s.survey().room - s.claims[working][unplaced]
	for _, of := range s.claims {
		left -= of[doubted] + of[freed]
	}
	return left < 0
}

// yields reports whether an actor for which a worker has room should leave that to others.
func (s *Scheduler) yields(a *actor) bool {
	if a.pace != idle {
		return false
	}
	first, fleet := s.claims[working], s.survey()
	left := fleet.room - max(a.memory, leastMemory)*(2+fleet.offers)/2 // Each worker is left with a piece that is too small to use.
	fits := func(claimed int64) bool { return claimed == 0 || claimed <= left }
	switch {
	case fits(first[doubted] + first[freed] + first[unplaced]):
		return false
	case !fits(first[doubted]):
		a.offeredAt = 0
		return true
	}
	a.offeredAt = cmp.Or(a.offeredAt, s.now)
	return s.now < a.offeredAt+firstRefusal
}

// home returns the worker on which an actor that runs nowhere is to start.
func (s *Scheduler) home(a *actor, h *Head) (*node, error) {
	if to := s.failovers.successor(a); to != nil && (!s.scarce() || !s.yields(a)) {
		return to, nil
	}
	need := a.need()
	if a.Started && h.Phase == Running {
		s.failovers.prefer(&need, a, s.nodes[h.Owner.Node])
	} else if a.lastOn != nil && !a.lastOn.mayFollow() { // It was saved as its worker went.
		s.failovers.prefer(&need, a, a.lastOn)
	}
	to, err := s.placeOn(a.firstNode(), need)
	if err != nil {
		a.offeredAt = 0
	} else if s.yields(a) {
		to, err = nil, errYields
	}
	a.homeless = err != nil
	return to, err
}
