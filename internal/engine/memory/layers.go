package memory

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/page"
)

// Two mappings of one process have the same origin when it has moved pages away, and has kept or filled
// their old place. Both can be cut from one plot, as long as only one needs what the plot has there.

// A layer is parcels of one stock that can be cut from the same plots. Those of a process come largest first.
type layer struct {
	stock   stock
	parcels []parcel
}

// findContested returns the origins that some process has in several parcels.
func findContested(parcels []parcel) page.Ranges {
	origins := map[int][]page.Range{}
	for _, p := range parcels {
		origins[p.space] = append(origins[p.space], p.origin())
	}
	var all []page.Range
	for _, own := range origins {
		twice, _ := overlaps(own)
		all = append(all, twice...)
	}
	return page.Normalize(all)
}

// dropUnshared takes from parcels the contested pages that no other process has.
func dropUnshared(ctx context.Context, parcels []parcel, contested page.Ranges) error {
	type version struct {
		origin uint64
		hash   xxh3.Uint128
	}
	const several = -1
	seed := rand.Uint64()
	held, holder := make([][]version, len(parcels)), map[version]int{}
	for i, p := range parcels {
		want, by := contested.Intersect(p.pages), p.Start-p.origin().Start
		if len(want) == 0 {
			continue
		}
		var mu sync.Mutex
		err := p.saved.Load(ctx, shift(want, by), func(data []byte, addr uint64) error {
			mu.Lock()
			defer mu.Unlock()
			for one := range slices.Chunk(data, page.Size) {
				held[i], addr = append(held[i], version{addr - by, xxh3.Hash128Seed(one, seed)}), addr+page.Size
			}
			return nil
		})
		if err != nil {
			return err
		}
		for _, v := range held[i] {
			if other, ok := holder[v]; ok && other != p.space {
				holder[v] = several
			} else {
				holder[v] = p.space
			}
		}
	}
	for i := range parcels {
		var alone []page.Range
		for _, v := range held[i] {
			if holder[v] != several {
				alone = append(alone, page.Range{Start: v.origin, End: v.origin + page.Size})
			}
		}
		parcels[i].pages = parcels[i].pages.Subtract(page.Normalize(alone))
	}
	return nil
}

// stack puts each parcel in the first layer where no larger one of its process has a page in its way.
// Those that several processes have in the same place stay together, for only one layer's pages can be shared.
func stack(s stock, parcels []parcel, contested page.Ranges) (layers []layer) {
	type place struct{ space, layer int }
	covered, needed := map[place]page.Ranges{}, map[place]page.Ranges{} // within contested
	for _, alike := range groupAlike(parcels) {
		n, span := 0, contested.Intersect(page.Ranges{alike[0].origin()})
		for slices.ContainsFunc(alike, func(p parcel) bool { return len(needed[place{p.space, n}].Intersect(span)) > 0 }) {
			n++
		}
		if n == len(layers) {
			layers = append(layers, layer{stock: s})
		}
		for _, p := range alike {
			if at := (place{p.space, n}); len(span) > 0 {
				p.inner = len(covered[at].Intersect(span)) > 0
				covered[at], needed[at] = covered[at].Union(span), needed[at].Union(span.Intersect(p.pages))
			}
			layers[n].parcels = append(layers[n].parcels, p)
		}
	}
	return layers
}

// groupAlike groups the parcels that have pages by their addresses and origin, largest first.
func groupAlike(parcels []parcel) (groups [][]parcel) {
	index := map[[2]page.Range]int{}
	for _, p := range parcels {
		if len(p.pages) == 0 {
			continue
		}
		key := [2]page.Range{p.span(), p.origin()}
		if _, ok := index[key]; !ok {
			index[key], groups = len(groups), append(groups, nil)
		}
		groups[index[key]] = append(groups[index[key]], p)
	}
	slices.SortStableFunc(groups, func(g, h []parcel) int { return cmp.Compare(h[0].span().Len(), g[0].span().Len()) })
	return groups
}
