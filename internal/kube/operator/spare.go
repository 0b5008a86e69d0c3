package operator

import (
	"cmp"
	"maps"
	"slices"
)

// Nothing fails over to a worker that is cordoned. So evictions alone, which do not say that a machine will go, cordon at most half
// of the workers that could take actors. The others serve on, and those who have evicted their holds wait for their turn.

// spare marks the workers that wait. Down has those that Stet has last found absent.
func spare(all map[string]*facts, down map[string]bool) {
	var evictees []string
	live := 0
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if f := all[name]; !f.marked && f.hasWorker && !down[name] {
			if live++; f.leaving != "" {
				evictees = append(evictees, name)
			}
		}
	}
	if len(all) == 1 { // Its actors could fail over nowhere in any case.
		return
	}
	waits := func(name string) int {
		if all[name].entry == evicted {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(evictees, func(a, b string) int { return cmp.Compare(waits(a), waits(b)) })
	for _, name := range evictees[min(len(evictees), live/2):] {
		all[name].spared = true
	}
}

// planSpared leaves the evicted hold, for which the eviction goes on waiting.
func (f *facts) planSpared() plan {
	if f.entry.departing() && f.done != uncordonCall {
		return plan{entry: f.entry, call: uncordonCall}
	}
	return plan{entry: serving}
}
