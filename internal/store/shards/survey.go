package shards

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/catalog"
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
}

func (k *Keeper) look() *survey {
	r := k.View.Roster()
	if s := k.survey.Load(); s != nil && s.of == r && time.Since(s.at) < surveyLife {
		return s
	}
	s, layout := &survey{of: r, at: time.Now(), byName: make(map[string]roster.Member, len(r.Members))}, xxhash.New()
	for _, m := range r.Members {
		site := roster.Site{Member: m}
		if k.well(m.ID) {
			site.Free = int64(min(k.View.FillOf(m.ID).Room(), blob.Unbounded)) - largestShard
		}
		s.byName[m.Name], s.sites = m, append(s.sites, site)
		fmt.Fprintln(layout, m.Name, m.Zone, m.Leaving, m.Away)
	}
	fmt.Fprint(layout, len(r.Placement), r.Splitting)
	s.layout = layout.Sum64()
	k.survey.Store(s)
	return s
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

func choose(sites []roster.Site, have []roster.NodeID, n, perZone int) ([]roster.NodeID, bool) {
	return roster.Choose(sites, have, n, perZone, rand.New(rand.NewPCG(rand.Uint64(), 0)))
}

// another returns one more node beside have.
func another(sites []roster.Site, have []roster.NodeID, perZone int) (roster.NodeID, bool) {
	nodes, ok := choose(sites, have, len(have)+1, perZone)
	if !ok {
		return 0, false
	}
	return nodes[len(have)], true
}

// place fills in a plan's code and nodes, unless the store lacks the nodes or zones for any code.
func (v *survey) place(p *catalog.Plan) (ok bool) {
	p.Code = erasure.Narrow
	if p.Size >= wideFrom { // It takes the wide code only if each zone can lose a node and rebuild it.
		if _, ok := choose(v.sites, nil, erasure.Wide.Shards()+mostSpares, erasure.Wide.PerZone()+1); ok {
			p.Code = erasure.Wide
		}
	}
	n := p.Code.Shards()
	if p.Nodes, ok = choose(v.sites, nil, n, p.Code.PerZone()); !ok {
		return false
	}
	for spares := mostSpares; spares > 0 && len(p.Nodes) == n; spares-- {
		if more, ok := choose(v.sites, p.Nodes, n+spares, p.Code.PerZone()+1); ok {
			p.Nodes = more
		}
	}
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
	// A node takes one shard of each stripe at most, and a zone a few. The search is for the sum of the stripes' shard sizes.
	const unit, most = 1 << 16, 1 << 42
	units := sort.Search(most, func(units int) bool {
		each, placed := float64(units+1)*unit, 0.0
		for _, nodes := range rooms {
			inZone := 0.0
			for _, room := range nodes {
				inZone += min(room, each)
			}
			placed += min(inZone, each*float64(p.Code.PerZone()))
		}
		return placed < each*float64(p.Code.Shards())
	})
	return float64(units) * unit * float64(p.Code.Data), scale
}
