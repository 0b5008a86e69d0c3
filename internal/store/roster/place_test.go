package roster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/version"
)

// A fleet is a roster whose nodes lie in three zones and hold a fixed amount of data.
type fleet struct {
	*Roster
	all   []Member
	sizes map[NodeID]int64
	bytes int64 // of one copy
}

// newFleet founds a store that is so full. Its disks differ by a hundredth.
func newFleet(founders int, fill float64) fleet {
	f, random := fleet{sizes: map[NodeID]int64{}, bytes: int64(fill * 1e12 * float64(founders) / Copies)}, rand.New(rand.NewPCG(1, 2))
	for _, s := range sitesIn(3, 480) {
		s.Level = uint32(version.Current)
		f.all, f.sizes[s.ID] = append(f.all, s.Member), 1e12+random.Int64N(1e10)
	}
	f.Roster = Found(1, f.all[:founders], GroupsFor(24, founders, SeatsPerNode))
	return f
}

// settled does what the registrars would, until nothing is left to do.
func (f fleet) settled() fleet {
	for range 20 {
		f.Roster = f.Measured(Room{f.sizes, f.bytes / int64(len(f.Placement))})
		if next := f.Doubled(SeatsPerNode); next != nil {
			f.Roster = next.SplitDone()
		} else if next := f.Rebalanced(); next != nil {
			f.Roster = next
		} else {
			return f
		}
	}
	panic("the placement never rests")
}

func (f fleet) join(members ...Member) fleet {
	f = f.settled()
	for _, m := range members {
		if f.Roster, _ = f.With(m); f.Doubled(SeatsPerNode) != nil {
			f = f.settled()
		}
	}
	return f.settled()
}

func (f fleet) lose(members ...Member) fleet {
	var ids []NodeID
	for _, m := range members {
		ids = append(ids, m.ID)
	}
	if next, err := f.settled().WithAway(ids); err == nil {
		f.Roster = next
	}
	return f.settled()
}

// check fails unless the rules of zones hold. It returns the fullest node over the mean, and the mean number of a node's fellows.
func (f fleet) check(t rapid.TB) (overMean, fellows float64) {
	zoneOf, zones, total := map[NodeID]string{}, map[string]bool{}, 0.0
	for _, m := range active(f.Members) {
		zoneOf[m.ID], zones[m.Zone], total = m.Zone, true, total+float64(f.sizes[m.ID])
	}
	span := func(nodes []NodeID) int {
		in := map[string]bool{}
		for _, id := range nodes {
			in[zoneOf[id]] = true
		}
		if in[""] || len(slices.Compact(slices.Sorted(slices.Values(nodes)))) != Copies {
			t.Fatalf("a group is on %v", nodes)
		}
		return len(in)
	}
	count, pairs := map[NodeID]float64{}, map[[2]NodeID]bool{}
	for g := range f.Placement {
		_, overflows := f.Overflows[g]
		blobs, most := f.BlobHolders(g), min(len(zones), Copies)
		if span(f.Holders(g)) != most || span(blobs) < min(most, 2) || overflows != (span(blobs) < most) {
			t.Fatalf("group %d votes on %v, and has its blobs on %v", g, f.Holders(g), blobs)
		}
		for i, id := range blobs {
			count[id]++
			pairs[[2]NodeID{id, blobs[(i+1)%Copies]}], pairs[[2]NodeID{id, blobs[(i+2)%Copies]}] = true, true
		}
	}
	for id, n := range count {
		overMean = max(overMean, n/float64(f.sizes[id])*total/float64(Copies*len(f.Placement)))
	}
	return overMean, float64(len(pairs)) / float64(len(zoneOf))
}

func TestPlacementOf384Nodes(t *testing.T) {
	f := newFleet(384, 0.6)
	zone := slices.DeleteFunc(slices.Clone(f.all[:384]), func(m Member) bool { return m.Zone != "z0" })
	unequal := newFleet(384, 0.3)
	for _, m := range unequal.all[:96] {
		unequal.sizes[m.ID] *= 2
	}
	for name, c := range map[string]struct {
		event     func() fleet
		overflows bool
	}{
		"founded":                      {func() fleet { return f.settled() }, false},
		"one dead":                     {func() fleet { return f.lose(f.all[0]) }, false},
		"half a zone dead":             {func() fleet { return f.lose(zone[:64]...) }, true},
		"a zone dead":                  {func() fleet { return f.lose(zone...) }, false},
		"its first node returns":       {func() fleet { return f.lose(zone...).join(zone[0]) }, true},
		"all of it returns":            {func() fleet { return f.lose(zone...).join(zone...) }, false},
		"grown to 480":                 {func() fleet { return f.join(f.all[384:]...) }, false},
		"grown from 3 to 400":          {func() fleet { return newFleet(3, 0.6).join(f.all[3:400]...) }, false},
		"a quarter has twice the room": {func() fleet { return unequal.settled() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			after := c.event()
			overMean, fellows := after.check(t)
			t.Logf("%d groups, %d overflow; the fullest node has %.2f of the mean; %.1f fellows", len(after.Placement), len(after.Overflows), overMean, fellows)
			if overMean > 1.15 || c.overflows != (len(after.Overflows) > 0) {
				t.Fail()
			}
		})
	}
}

func TestAnyFailuresLeaveTheNodesEvenlyFull(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := 3 * (4 + random.IntN(20))
		f := newFleet(nodes, 0.55)
		for range 20 {
			m := f.all[random.IntN(nodes)]
			if listed, _ := f.ByID(m.ID); listed.Away {
				f = f.join(m)
			} else if len(active(f.Members)) > nodes*2/3 {
				f = f.lose(m)
			}
			if overMean, _ := f.check(t); overMean > 1.15 {
				t.Fatalf("seed %d: the fullest of %d nodes has %.2f of the mean", seed, len(active(f.Members)), overMean)
			}
		}
		if f = f.join(f.all[:nodes]...); len(f.Overflows) > 0 {
			t.Fatalf("seed %d: %d groups overflow once all nodes are back", seed, len(f.Overflows))
		}
	}
}

func TestBlobsStayInAZoneThatHasRoom(t *testing.T) {
	f := newFleet(12, 0.1)
	if f = f.lose(f.all[0], f.all[3], f.all[6]); len(f.Overflows) > 0 {
		t.Errorf("%d groups overflow from a node that is 40%% full", len(f.Overflows))
	}
}

// Groups follow the placement while zones shrink and grow. Their nodes stay up, and fetch and drop blobs at their own pace.
func TestSteeringThroughOverflowsKeepsThreeCopiesAndVotes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFleet(9, 0.6)
		g := rapid.IntRange(0, len(f.Placement)-1).Draw(t, "group")
		var seats []Seat
		for _, node := range f.Holders(g) {
			seats = append(seats, Seat{ReplicaID(node, 0), true, true, true})
		}
		those := func(keep func(Seat) bool) (nodes []NodeID) {
			for _, s := range seats {
				if keep(s) {
					nodes = append(nodes, NodeOf(s.Replica))
				}
			}
			return slices.Sorted(slices.Values(nodes))
		}
		votes, whole := func(s Seat) bool { return s.Voter }, func(s Seat) bool { return s.Whole }
		leader, serial := seats[0].Replica, uint64(0)
		steer := func() {
			step := f.Steer(g, leader, seats, func(NodeID) bool { return true })
			switch i := slices.IndexFunc(seats, func(s Seat) bool { return s.Replica == step.Replica }); step.Action {
			case Rest:
			case Lead:
				leader = step.Replica
			case Add:
				serial++
				seats = append(seats, Seat{Replica: ReplicaID(step.Node, serial)})
			case Promote, Demote:
				seats[i].Voter = step.Action == Promote
			case Remove:
				seats = slices.Delete(seats, i, i+1)
			}
			if len(those(votes)) < Copies || len(those(whole)) < Copies || !slices.Contains(those(votes), NodeOf(leader)) {
				t.Fatalf("%+v left %+v", step, seats)
			}
		}
		catchUp := func(s *Seat) {
			holders := f.BlobHolders(g)
			needed := slices.ContainsFunc(holders, func(node NodeID) bool { return !slices.Contains(those(whole), node) })
			s.Current, s.Whole = true, slices.Contains(holders, NodeOf(s.Replica)) || s.Whole && needed
		}
		t.Repeat(map[string]func(*rapid.T){
			"lose":     func(t *rapid.T) { f = f.lose(rapid.SampledFrom(f.all[:9]).Draw(t, "node")) },
			"join":     func(t *rapid.T) { f = f.join(rapid.SampledFrom(f.all[:9]).Draw(t, "node")) },
			"steer":    func(*rapid.T) { steer(); steer() },
			"catch up": func(t *rapid.T) { catchUp(&seats[rapid.IntRange(0, len(seats)-1).Draw(t, "seat")]) },
		})
		for range 40 {
			for i := range seats {
				catchUp(&seats[i])
			}
			steer()
		}
		if !slices.Equal(those(votes), slices.Sorted(slices.Values(f.Holders(g)))) || !slices.Equal(those(whole), slices.Sorted(slices.Values(f.BlobHolders(g)))) {
			t.Fatalf("rests on %+v, want the voters %v and the blobs on %v", seats, f.Holders(g), f.BlobHolders(g))
		}
	})
}
