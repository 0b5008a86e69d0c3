package roster

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// A Site is a member with the bytes that it has room for. One without room is given nothing more.
type Site struct {
	Member
	Free int64
}

// Domain returns a name that a member shares with those, and only those, that may fail together with it.
func (m Member) Domain() string { return cmp.Or(m.Zone, "\x00"+m.Name) }

// Choose returns have, followed by as many further sites as make n distinct nodes, or false if there are too few.
// It takes no member that is leaving or away, and none from a zone that has perZone of the nodes already.
//
// Each is drawn from the zones that have fewest so far, with a chance in proportion to its free room. So a code
// whose parity is perZone outlives any one zone, and one more disk if the zones with room allow that.
// A node of have counts for its zone only if it is among the sites. Equal arguments give equal results.
func Choose(sites []Site, have []NodeID, n, perZone int, random *rand.Rand) (_ []NodeID, ok bool) {
	chosen, inZone := slices.Clone(have), map[string]int{}
	var open []Site
	for _, s := range sites {
		if slices.Contains(have, s.ID) {
			inZone[s.Domain()]++
		} else if s.Free > 0 && !s.Leaving && !s.Away {
			open = append(open, s)
		}
	}
	// Sorting by such keys is a weighted draw without replacement.
	keys := make(map[NodeID]float64, len(open))
	for _, s := range open {
		keys[s.ID] = random.ExpFloat64() / float64(s.Free)
	}
	slices.SortFunc(open, func(a, b Site) int { return cmp.Compare(keys[a.ID], keys[b.ID]) })
	for level := range min(perZone, n) {
		for _, s := range open {
			if len(chosen) < n && inZone[s.Domain()] == level && !slices.Contains(chosen, s.ID) {
				chosen = append(chosen, s.ID)
				inZone[s.Domain()]++
			}
		}
	}
	if len(chosen) < n {
		return nil, false
	}
	return chosen, true
}
