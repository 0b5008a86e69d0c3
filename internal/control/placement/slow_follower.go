package placement

import (
	"iter"
	"slices"
	"time"
)

// After each replacement of a slow follower the next waits twice as long, from slowRest on, since the owner may be the slow one.
// The actor forgets them once it has had none for slowMemory.
const slowRest, slowMemory = 15 * time.Second, 10 * time.Minute

// slowFollowers is one actor's account of those that have failed to keep up with it.
type slowFollowers struct {
	// reported is the address of the one that its owner complains of, if any.
	reported string
	// replaced is never changed in place, as [Followers] share it. The last was added at replacedAt.
	replaced   []*node
	replacedAt time.Duration
}

// noteSlow takes the address that an actor's owner reports.
func (fo *failovers) noteSlow(a *actor, address string) {
	if a.hot && address != "" && address != a.failover.slow.reported {
		fo.hotWaits = true
	}
	a.failover.slow.reported = address
}

// replaceSlow ranks down the followers that their owners complain of, and returns those owners' actors.
func (fo *failovers) replaceSlow(all iter.Seq[*actor]) map[*actor]bool {
	changed := map[*actor]bool{}
	for a := range all {
		slow := &a.failover.slow
		since := fo.s.now - slow.replacedAt
		if slow.reported == "" && since > slowMemory {
			slow.replaced = nil
		}
		if slow.reported == "" || len(slow.replaced) > 0 && since < min(slowRest<<len(slow.replaced), slowMemory) {
			continue
		}
		n := fo.follower(a, a.at.node)
		if n == nil || n.Address != slow.reported {
			continue
		}
		if slices.Contains(slow.replaced, n) || since >= slowMemory { // Each has had its turn, and the earlier ones may have recovered.
			slow.replaced = nil
		}
		slow.replaced, slow.replacedAt, changed[a] = append(slices.Clip(slow.replaced), n), fo.s.now, true
	}
	return changed
}
