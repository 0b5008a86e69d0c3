package shards

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file keeps each stripe within one of a few sets of nodes. Were they drawn freely, nearly any handful of a large store's disks would share some stripe.

// setsPerNode is in how many copysets a node of the mean size is. More give its repair more nodes, and more combinations of dead disks something to lose.
const setsPerNode = 8

// A copyset has room for the wide code and its spares.
var setSize, setPerZone = erasure.Wide.Shards() + mostSpares, erasure.Wide.PerZone() + 1

// A stake is a member with the number of copysets that its size calls for.
type stake struct {
	name, zone string
	sets       int
}

// copysets has the numbers of the sets that each member is in, by its name. Nodes need not agree on it, as each stripe's holders are recorded.
type copysets map[string][]int

// rank orders the members for a set, whichever others there are.
func rank(set int, name string) uint64 { return xxhash.Sum64String(strconv.Itoa(set) + "/" + name) }

// newCopysets matches members and sets by rank. So one member more or less changes few sets.
func newCopysets(stakes []stake) copysets {
	type pair struct {
		*stake
		set  int
		rank uint64
	}
	total := 0
	for _, s := range stakes {
		total += s.sets
	}
	var pairs []pair
	var inZone []map[string]int
	for set := range max(1, total/setSize) {
		inZone = append(inZone, map[string]int{})
		for i, s := range stakes {
			pairs = append(pairs, pair{&stakes[i], set, rank(set, s.name)})
		}
	}
	slices.SortFunc(pairs, func(a, b pair) int { return cmp.Compare(a.rank, b.rank) })
	c, size := copysets{}, make([]int, len(inZone))
	for more := 0; len(pairs) > 0; more++ { // The members of a small zone must each be in more.
		pairs = slices.DeleteFunc(pairs, func(p pair) (settled bool) {
			if size[p.set] == setSize || inZone[p.set][p.zone] == setPerZone {
				return true
			} else if len(c[p.name]) >= p.sets+p.sets*more/setsPerNode {
				return false
			}
			c[p.name] = append(c[p.name], p.set)
			size[p.set]++
			inZone[p.set][p.zone]++
			return true
		})
	}
	return c
}

// nearest returns a set that has the most of these members.
func (c copysets) nearest(names ...string) (best int) {
	shared := map[int]int{}
	for _, name := range names {
		for _, i := range rand.Perm(len(c[name])) {
			set := c[name][i]
			if shared[set]++; shared[set] > shared[best] {
				best = set
			}
		}
	}
	return best
}

// extend is [roster.Choose] within a set, and returns as many of the n nodes as it can.
// Where the set's members do not suffice, it takes others by rank, so that the same few stand in each time.
func (c copysets) extend(set int, sites []roster.Site, have []roster.NodeID, n, perZone int) []roster.NodeID {
	var inside []roster.Site
	var outside []*roster.Site
	for i, site := range sites {
		if slices.Contains(c[site.Name], set) || slices.Contains(have, site.ID) {
			inside = append(inside, site)
		} else if site.Free > 0 {
			outside = append(outside, &sites[i])
		}
	}
	if all, ok := choose(inside, have, n, perZone); ok {
		return all
	}
	for len(have) < n {
		if more, ok := choose(inside, have, len(have)+1, perZone); ok {
			have = more
			continue
		}
		inZone := map[string]int{}
		for _, site := range inside {
			if slices.Contains(have, site.ID) {
				inZone[site.Domain()]++
			}
		}
		if outside = slices.DeleteFunc(outside, func(site *roster.Site) bool { return inZone[site.Domain()] >= perZone }); len(outside) == 0 {
			break
		}
		next := slices.MinFunc(outside, func(a, b *roster.Site) int { return cmp.Compare(rank(set, a.Name), rank(set, b.Name)) })
		inside, outside = append(inside, *next), slices.DeleteFunc(outside, func(site *roster.Site) bool { return site == next })
	}
	return have
}

func choose(sites []roster.Site, have []roster.NodeID, n, perZone int) ([]roster.NodeID, bool) {
	return roster.Choose(sites, have, n, perZone, rand.New(rand.NewPCG(rand.Uint64(), 0)))
}
