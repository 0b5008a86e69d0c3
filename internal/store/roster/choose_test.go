package roster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func sitesIn(zones, count int) (sites []Site) {
	for i := range count {
		sites = append(sites, Site{Member{Name: fmt.Sprint("n", i), ID: NodeID(i + 1), Zone: fmt.Sprint("z", i%zones)}, 1 << 30})
	}
	return sites
}

func TestChooseSpreadsOverTheZonesThatHaveRoom(t *testing.T) {
	for _, c := range []struct {
		name             string
		full             []int
		have             []NodeID
		n, perZone, most int // most is zero for a refusal
	}{
		{"copies", nil, nil, 3, 2, 1},
		{"5+4", nil, nil, 9, 4, 3},
		{"7+5", nil, nil, 12, 5, 4},
		{"a repair", nil, []NodeID{1, 4, 7, 2, 5, 8, 3, 6}, 9, 4, 3},
		{"a zone with one node left", []int{0, 3, 6, 9}, nil, 9, 4, 4},
		{"copies without a zone", []int{0, 3, 6, 9, 12}, nil, 3, 2, 2},
		{"5+4 without a zone", []int{0, 3, 6, 9, 12}, nil, 9, 4, 0},
	} {
		sites := sitesIn(3, 15)
		for _, i := range c.full {
			sites[i].Free = 0
		}
		for seed := range uint64(100) {
			set, ok := Choose(sites, c.have, c.n, c.perZone, rand.New(rand.NewPCG(seed, 0)))
			if ok != (c.most > 0) {
				t.Fatalf("%s: chose %v", c.name, set)
			} else if !ok {
				continue
			}
			inZone := map[string]int{}
			for _, id := range set {
				inZone[sites[id-1].Zone]++
			}
			if len(slices.Compact(slices.Sorted(slices.Values(set)))) != c.n || !slices.Equal(set[:len(c.have)], c.have) ||
				slices.Max(slices.Collect(maps.Values(inZone))) != c.most || slices.ContainsFunc(set, func(id NodeID) bool { return sites[id-1].Free == 0 }) {
				t.Fatalf("%s: chose %v, in the zones %v", c.name, set, inZone)
			}
		}
	}
}

func TestChooseFillsUnequalDisksEqually(t *testing.T) {
	sites, random := sitesIn(3, 30), rand.New(rand.NewPCG(1, 0))
	size := func(i int) int64 { return 1000 * int64(1+i/15) }
	for i := range sites {
		sites[i].Free = size(i)
	}
	for range 9000 { // 60% of all room
		set, _ := Choose(sites, nil, 3, 2, random)
		for _, id := range set {
			sites[id-1].Free--
		}
	}
	for i, s := range sites {
		if share := 1 - float64(s.Free)/float64(size(i)); share > 0.6*1.15 {
			t.Errorf("%s is %.2f full", s.Name, share)
		}
	}
}
