package shards

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/roster"
)

const (
	// surveyLife is for how long placement goes by one look at the nodes.
	surveyLife = 50 * time.Millisecond
	// wideFrom is the size from which the wide code's fewer bytes are worth its further requests.
	wideFrom = 2 << 20
	// mostSpares bounds the spares of one plan.
	mostSpares = 3
)

// largestShard is the room that a node must have to be given any.
var largestShard = erasure.Narrow.ShardSize(blob.MaxDirect)

// A survey is what the node knew of the members at one moment. It is never modified.
type survey struct {
	of     *roster.Roster
	at     time.Time
	byName map[string]roster.Member
	// sites has every member. One that is unwell has no room.
	sites []roster.Site
	// layout differs between rosters that allow different places for shards.
	layout uint64
	fills  map[roster.NodeID]member.Fill
	stakes []stake
	// sets takes tens of milliseconds in a large store, once for each list of stakes.
	sets func() copysets
	// thriftiest is the code with which the disks of the active members hold most. Each stripe takes equally much of large and small ones.
	thriftiest erasure.Code
}

func (k *Keeper) look() *survey {
	r, v := k.View.Roster(), k.survey.Load()
	if v == nil || v.of != r || time.Since(v.at) >= surveyLife {
		v = newSurvey(r, k.View.FillOf, k.well, v)
		k.survey.Store(v)
	}
	return v
}

// newSurvey takes over what still holds of the last one, which may be nil.
func newSurvey(r *roster.Roster, fillOf func(roster.NodeID) member.Fill, well func(roster.NodeID) bool, last *survey) *survey {
	v, layout := &survey{of: r, byName: make(map[string]roster.Member, len(r.Members)), fills: make(map[roster.NodeID]member.Fill, len(r.Members))}, xxhash.New()
	for _, m := range r.Members {
		site := roster.Site{Member: m}
		if v.fills[m.ID] = fillOf(m.ID); well(m.ID) {
			site.Free = int64(min(v.fills[m.ID].Room(), blob.Unbounded)) - largestShard
		}
		v.byName[m.Name], v.sites = m, append(v.sites, site)
		fmt.Fprintln(layout, m.Name, m.Zone, m.Leaving, m.Away)
	}
	fmt.Fprint(layout, len(r.Placement), r.Splitting)
	v.layout = layout.Sum64()
	if v.stakes = v.weigh(); last != nil && last.layout == v.layout && slices.Equal(last.stakes, v.stakes) {
		v.sets, v.thriftiest = last.sets, last.thriftiest
	} else {
		stakes := v.stakes
		v.sets, v.thriftiest = sync.OnceValue(func() copysets { return newCopysets(stakes) }), v.thriftiestFor(stakes)
	}
	v.at = time.Now()
	return v
}

// sizeOf returns a node's room, used or not.
func sizeOf(f member.Fill) int64 { return f.Used + max(f.Free, 0) }

// weigh takes a member that has not told its size to have the mean.
func (v *survey) weigh() []stake {
	var sum, known float64
	for _, f := range v.fills {
		if f.Used > 0 {
			sum, known = sum+float64(sizeOf(f)), known+1
		}
	}
	stakes := make([]stake, len(v.sites))
	for i, site := range v.sites {
		stakes[i] = stake{site.Name, site.Domain(), setsPerNode}
		if f := v.fills[site.ID]; f.Used > 0 {
			stakes[i].sets = max(1, int(math.Round(setsPerNode*float64(sizeOf(f))*known/sum)))
		}
	}
	return stakes
}

func (v *survey) thriftiestFor(stakes []stake) erasure.Code {
	sizes := map[string][]float64{}
	for _, s := range stakes {
		if v.active(s.name) {
			sizes[s.zone] = append(sizes[s.zone], float64(s.sets<<30))
		}
	}
	return slices.MaxFunc([]erasure.Code{erasure.Copies(roster.Copies), erasure.Narrow, erasure.Wide}, func(a, b erasure.Code) int {
		return cmp.Compare(capacity(sizes, a), capacity(sizes, b))
	})
}

// active reports whether a name is that of a member which is meant to hold shards.
func (v *survey) active(name string) bool {
	m, ok := v.byName[name]
	return ok && !m.Leaving && !m.Away
}

// weighed returns the sites with other amounts of room.
func (v *survey) weighed(free func(roster.Site) int64) []roster.Site {
	sites := slices.Clone(v.sites)
	for i := range sites {
		sites[i].Free = free(sites[i])
	}
	return sites
}

// place fills in a plan's code and nodes, unless the store lacks the nodes or zones for any code, or holds more as copies.
func (v *survey) place(p *catalog.Plan) bool {
	first, ok := choose(v.sites, nil, 1, 1)
	if !ok || v.thriftiest.IsCopies() {
		return false
	}
	p.Code = erasure.Narrow
	if p.Size >= wideFrom { // It takes the wide code only if each zone can lose a node and rebuild it.
		if _, ok := choose(v.sites, nil, setSize, setPerZone); ok {
			p.Code = v.thriftiest
		}
	}
	roomy, _ := v.of.ByID(first[0])
	n, sets := p.Code.Shards(), v.sets()
	set := sets.nearest(roomy.Name)
	if p.Nodes = sets.extend(set, v.sites, nil, n, p.Code.PerZone()); len(p.Nodes) < n {
		p.Nodes = nil
		return false
	}
	p.Nodes = sets.extend(set, v.sites, p.Nodes, n+mostSpares, p.Code.PerZone()+1)
	zones, inZone := make([]string, len(p.Nodes)), map[string]int{}
	for i, node := range p.Nodes {
		m, _ := v.of.ByID(node)
		zones[i] = m.Domain()
		inZone[zones[i]]++
	}
	p.Spares = make([]int, n)
	for shard := range n {
		for spare := n; spare < len(p.Nodes); spare++ {
			if zones[spare] == zones[shard] || inZone[zones[spare]] <= p.Code.PerZone() && (p.Spares[shard] == 0 || spare-n == shard%mostSpares) {
				p.Spares[shard] = spare
			}
		}
	}
	return true
}

// Capacity returns how many more bytes of full packs the store can code, and about how many of those there are for each byte on a node.
func (k *Keeper) Capacity() (free, scale float64) {
	if !k.inUse() {
		return 0, 0
	}
	v, p := k.look(), catalog.Plan{Size: wideFrom}
	if !v.place(&p) {
		return 0, 0
	}
	rooms := map[string][]float64{} // by zone
	for _, site := range v.sites {
		if v.active(site.Name) && site.Free > 0 {
			rooms[site.Domain()] = append(rooms[site.Domain()], float64(site.Free+largestShard))
			scale += float64(p.Code.Data) / float64(p.Code.Shards())
		}
	}
	return capacity(rooms, p.Code), scale
}

// capacity returns how many bytes a code fits into nodes with these rooms, by zone.
func capacity(rooms map[string][]float64, code erasure.Code) float64 {
	// A node takes one shard of each stripe at most, and a zone a few. The search is for the sum of the stripes' shard sizes.
	const unit, most = 1 << 16, 1 << 42
	units := sort.Search(most, func(units int) bool {
		each, placed := float64(units+1)*unit, 0.0
		for _, nodes := range rooms {
			inZone := 0.0
			for _, room := range nodes {
				inZone += min(room, each)
			}
			placed += min(inZone, each*float64(code.PerZone()))
		}
		return placed < each*float64(code.Shards())
	})
	return float64(units) * unit * float64(code.Data)
}
