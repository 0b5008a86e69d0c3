package shards

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/roster"
)

const terabyte = 1 << 40

// A model is the members of a store, dealt out to three zones. Each has its index and one as its ID.
type model struct {
	members []roster.Member
	fills   []member.Fill
}

func (m *model) add(count int, size int64, share float64) *model {
	for range count {
		i, used := len(m.members), 1+int64(share*float64(size))
		m.members = append(m.members, roster.Member{Name: fmt.Sprintf("store-%03d", i), ID: roster.NodeID(i + 1), Zone: fmt.Sprint("zone-", i%3)})
		m.fills = append(m.fills, member.Fill{Share: share, Used: used, Free: size - used})
	}
	return m
}

func (m *model) survey() *survey {
	r := &roster.Roster{Members: slices.Clone(m.members), Level: uint32(version.Current)}
	return newSurvey(r, func(id roster.NodeID) member.Fill { return m.fills[id-1] }, func(id roster.NodeID) bool { return !m.members[id-1].Away }, nil)
}

// stripes returns the holders of so many new stripes.
func (m *model) stripes(t testing.TB, count int, size int64) (holders [][]roster.NodeID) {
	v := m.survey()
	for range count {
		p := catalog.Plan{Size: size}
		if !v.place(&p) {
			t.Fatal("a pack is not coded")
		}
		holders = append(holders, p.Nodes[:p.Code.Shards()])
	}
	return holders
}

func (m *model) stripeOn(code erasure.Code, holders ...roster.NodeID) *catalog.Stripe {
	s := &catalog.Stripe{Code: code}
	for _, id := range holders {
		s.Shards = append(s.Shards, catalog.Shard{Holder: m.members[id-1].Name})
	}
	return s
}

// A node's fellows are the sources of its repair, and the only ones whose death together with its own can lose anything.
func TestEachOf400NodesSharesStripesWithAboutAHundred(t *testing.T) {
	m := new(model).add(400, terabyte, 0.3)
	stripes := slices.Concat(m.stripes(t, 4000, 4<<20), m.stripes(t, 1000, 1<<20))
	m.members[0].Away = true
	v, targets, fellows := m.survey(), map[roster.NodeID]bool{}, make([]map[roster.NodeID]bool, len(m.members))
	for i := range fellows {
		fellows[i] = map[roster.NodeID]bool{}
	}
	for _, holders := range append(stripes, m.stripes(t, 1000, 4<<20)...) {
		if i := slices.Index(holders, 1); i >= 0 && len(holders) == erasure.Wide.Shards() {
			to, ok := v.target(v.sites, m.stripeOn(erasure.Wide, holders...), i, erasure.Wide.PerZone())
			if !ok || m.members[to-1].Zone != m.members[0].Zone || slices.Contains(holders, to) {
				t.Fatalf("the shard of node 1 among %v goes to %d", holders, to)
			}
			holders, targets[to] = append(slices.Clone(holders), to), true
		}
		for _, a := range holders {
			for _, b := range holders {
				fellows[a-1][b] = true
			}
		}
	}
	for i, of := range fellows {
		if len(of) < 60 || len(of) > 120 {
			t.Fatalf("node %d shares stripes with %d", i+1, len(of))
		}
	}
	if len(targets) < 16 {
		t.Errorf("only %v rebuild a dead node's shards", slices.Collect(maps.Keys(targets)))
	}
}

func TestCopysetsGiveNoDiskMoreThanOneBeyondItsShare(t *testing.T) {
	for _, nodes := range []int{24, 48, 99, 400} {
		for _, larger := range []int64{1, 3} {
			m := new(model).add(nodes/6*3, terabyte, 0.3).add(nodes-nodes/6*3, larger*terabyte, 0.3)
			sets, seats, sizes := m.survey().sets(), 0.0, 0.0
			for i, member := range m.members {
				seats, sizes = seats+float64(len(sets[member.Name])), sizes+float64(sizeOf(m.fills[i]))
			}
			for i, member := range m.members {
				if count := len(sets[member.Name]); count == 0 || float64(count) > 1+math.Round(float64(sizeOf(m.fills[i]))*seats/sizes) {
					t.Errorf("among %d nodes, half of them %d times as large, %s is in %d sets", nodes, larger, member.Name, count)
				}
			}
		}
	}
}

func TestSmallDisksDoNotBoundWhatLargeOnesHold(t *testing.T) {
	for _, c := range []struct {
		small, large int
		want         erasure.Code
	}{{0, 9, erasure.Narrow}, {3, 6, erasure.Code{}}, {1, 8, erasure.Code{}}, {3, 9, erasure.Narrow}, {6, 9, erasure.Narrow}, {3, 12, erasure.Wide}, {0, 15, erasure.Wide}} {
		p := catalog.Plan{Size: 4 << 20}
		if new(model).add(c.small, terabyte, 0.1).add(c.large, 8*terabyte, 0.1).survey().place(&p); p.Code != c.want {
			t.Errorf("%d small disks and %d large ones have the code %v, want %v", c.small, c.large, p.Code, c.want)
		}
	}
}

func TestEveryStripeOutlivesAZoneAndTwoMoreDisks(t *testing.T) {
	for _, nodes := range []int{9, 15, 48, 400} {
		m := new(model).add(nodes, terabyte, 0.3)
		v := m.survey()
		for i := range int64(200) {
			p, inZone := catalog.Plan{Size: 1 << (20 + i%3)}, map[string]int{}
			if !v.place(&p) {
				t.Fatal("a pack is not coded")
			}
			for _, id := range p.Nodes[:p.Code.Shards()] {
				inZone[m.members[id-1].Zone]++
			}
			if slices.Max(slices.Collect(maps.Values(inZone)))+2 > p.Code.Parity {
				t.Fatalf("among %d nodes, the code %v lies as %v", nodes, p.Code, inZone)
			}
		}
	}
}
