package gc

import (
	"slices"
	"sync"
	"time"
)

// removalLife is for how long a collector remembers a removed actor.
const removalLife = 8 * StrayTime

// removals are the actors that a collector has lately found removed.
type removals struct {
	mu sync.Mutex
	// at has when that first was, for each ID in order.
	at    map[string]time.Time
	order []string
	// settled counts the first in order, which have been yielded after their last uploads had landed.
	settled int
}

func (r *removals) note(id string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.at == nil {
		r.at = map[string]time.Time{}
	}
	if r.at[id].IsZero() {
		r.at[id], r.order = time.Now(), append(r.order, id)
	}
	for len(r.order) > 0 && time.Since(r.at[r.order[0]]) > removalLife {
		delete(r.at, r.order[0])
		r.order, r.settled = r.order[1:], max(r.settled-1, 0)
	}
}

func (r *removals) take() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	ids := slices.Clone(r.order[r.settled:])
	for r.settled < len(r.order) && time.Since(r.at[r.order[r.settled]]) > 2*StrayTime {
		r.settled++
	}
	return ids
}

// LatelyRemoved yields the removed actors that this collector has swept of late, and whose uploads may have landed since. It yields no error.
func (c *Collector) LatelyRemoved(yield func(id string, _ error) bool) {
	for _, id := range c.removals.take() {
		if !yield(id, nil) {
			return
		}
	}
}
