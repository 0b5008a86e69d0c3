package placement

import (
	"cmp"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// A storm makes every other actor's checkpoints older, so neither actors that cannot be restored nor a stream of resumptions may keep one up. See journal/lost-zone.md.

const (
	// leastStorm is the fewest actors whose restores are a burden to any store.
	leastStorm = 500
	// An actor counts for displacedFor at most, and a storm goes on for stormTail at most once too few are left to begin one.
	displacedFor, stormTail = time.Minute, 10 * time.Second
	// A quiet actor waits for the busy ones for longestDeferral at most. So many are then let go in one call of Ready.
	longestDeferral, releasedAtOnce = 20 * time.Second, 256
)

// countDisplaced keeps their count true of an actor that may have changed.
func (s *Scheduler) countDisplaced(a *actor) {
	if a.displaced {
		s.displaced--
	}
	if a.pressing {
		s.pressing--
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
	// A leader that has never heard of the actor's pace goes by its record, which says whether it has been busy.
	if a.pressing = a.displaced && (a.works() || a.at == nil && a.lastOn == nil && a.Follower != "" && !a.Quiet); a.pressing {
		s.pressing++
	}
}

// A deferral is a quiet actor that waits for the busy ones, until some time at the latest.
type deferral struct {
	actor *actor
	until time.Duration
}

// Swamped reports whether so many busy actors wait that they alone occupy the leader and the store. Other work then gives way.
func (s *Scheduler) Swamped() bool {
	return s.pressing > max(leastStorm, len(s.actors)/100) && s.Storm()
}

// deferQuiet reports whether nothing is to be done for an actor until it is touched again.
func (s *Scheduler) deferQuiet(a *actor) bool {
	if !s.Swamped() || a.command != nil || a.request != nil || a.failover.standby != nil {
		return false
	}
	if s.countDisplaced(a); !a.displaced || a.pressing || s.now >= a.displacedAt+longestDeferral {
		return false
	}
	if !a.deferred {
		a.deferred, s.deferrals = true, append(s.deferrals, deferral{a, a.displacedAt + longestDeferral})
	}
	return true
}

// nextRelease returns when the first deferral ends.
func (s *Scheduler) nextRelease() time.Duration {
	switch {
	case len(s.deferrals) == 0:
		return timers.Never
	case s.Swamped():
		return s.deferrals[0].until
	}
	return s.now
}

// releaseDeferred lets only a few go, so that renewals are served in between.
func (s *Scheduler) releaseDeferred() {
	for i := 0; i < releasedAtOnce && s.nextRelease() <= s.now; i++ {
		a := s.deferrals[0].actor
		a.deferred, s.deferrals = false, s.deferrals[1:]
		s.touch(a)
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
