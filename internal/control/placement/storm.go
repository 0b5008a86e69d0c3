package placement

import (
	"cmp"
	"time"
)

// A storm makes every other actor's checkpoints older, so neither actors that cannot be restored nor a stream of resumptions may keep one up. See journal/lost-zone.md.

const (
	// leastStorm is the fewest actors whose restores are a burden to any store.
	leastStorm = 500
	// An actor counts for displacedFor at most, and a storm goes on for stormTail at most once too few are left to begin one.
	displacedFor, stormTail = time.Minute, 10 * time.Second
)

// countDisplaced keeps their count true of an actor that may have changed.
func (s *Scheduler) countDisplaced(a *actor) {
	if a.displaced {
		s.displaced--
	}
	if t := cmp.Or(a.at, a.holder); s.actors[a.ID] != a || !a.Started || a.resumed || s.wantsRest(a) || a.at != nil && !a.at.silent {
		a.displaced, a.displacedAt = false, 0
	} else {
		a.displacedAt = cmp.Or(a.displacedAt, s.now)
		a.displaced = !a.homeless && (t == nil || t.silent) && s.now < a.displacedAt+displacedFor
	}
	if a.displaced {
		s.displaced++
	}
}

// Storm reports whether so many actors are on their way to other workers that the store's routine work should give way.
func (s *Scheduler) Storm() bool {
	if s.displaced > max(leastStorm, len(s.actors)/20) {
		s.stormEnds = s.now + stormTail
	} else if s.displaced <= max(leastStorm/10, len(s.actors)/400) {
		s.stormEnds = 0
	}
	return s.now < s.stormEnds
}
