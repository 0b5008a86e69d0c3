package memory

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/memory/cow"
)

// A sharedSet is the pages that the same parcels have in common, each at one origin.
type sharedSet struct {
	parcels []int
	size    uint64
	// vague says that some process has them twice, so that they do not tell which of its parcels came from where.
	vague bool
}

// A specimen is one page of a parcel.
type specimen struct {
	origin uint64
	hash   xxh3.Uint128
	parcel int
}

// findSharedSets compares parcels that are in the order of their processes. It takes from each the pages that no other process has, and gives it its seams.
func findSharedSets(ctx context.Context, parcels []parcel) (sharedSets []*sharedSet, _ error) {
	var all []page.Range
	spaces := map[int]bool{}
	for _, p := range parcels {
		all, spaces[p.space] = append(all, p.pages...), true
	}
	seed, known := rand.Uint64(), map[string]*sharedSet{}
	shared, last := make([]page.Ranges, len(parcels)), make([]*sharedSet, len(parcels))
	var key []byte
	for window := range page.Normalize(all).Batches(uint64(max(cow.HashesAtOnce/max(len(spaces), 1), 1)) * page.Size) {
		rest, err := sample(ctx, parcels, window, seed)
		if err != nil {
			return nil, err
		}
		for len(rest) > 0 {
			n := 1
			for n < len(rest) && rest[n].origin == rest[0].origin && rest[n].hash == rest[0].hash {
				n++
			}
			alike := rest[:n]
			if rest = rest[n:]; parcels[alike[0].parcel].space == parcels[alike[n-1].parcel].space {
				continue
			}
			key = key[:0]
			for _, s := range alike {
				key = binary.AppendUvarint(key, uint64(s.parcel))
			}
			b := known[string(key)]
			if b == nil {
				b = newSharedSet(parcels, alike)
				known[string(key)], sharedSets = b, append(sharedSets, b)
			}
			b.size += page.Size
			for _, s := range alike {
				i := s.parcel
				if last[i] != nil && last[i] != b {
					parcels[i].seams = append(parcels[i].seams, s.origin)
				}
				last[i], shared[i] = b, shared[i].Append(page.Range{Start: s.origin, End: s.origin + page.Size})
			}
		}
	}
	for i := range parcels {
		parcels[i].pages = shared[i]
	}
	return sharedSets, nil
}

func newSharedSet(parcels []parcel, alike []specimen) *sharedSet {
	b := &sharedSet{}
	for i, s := range alike {
		b.parcels = append(b.parcels, s.parcel)
		b.vague = b.vague || i > 0 && parcels[s.parcel].space == parcels[alike[i-1].parcel].space
	}
	return b
}

// sample returns the pages that parcels have of some origins, sorted by origin, content and parcel.
func sample(ctx context.Context, parcels []parcel, origins page.Ranges, seed uint64) (found []specimen, _ error) {
	var mu sync.Mutex
	for i, p := range parcels {
		want, by := p.pages.Intersect(origins.Intersect(page.Ranges{p.origin()})), p.Start-p.origin().Start
		if len(want) == 0 {
			continue
		}
		err := p.saved.Load(ctx, shift(want, by), func(data []byte, addr uint64) error {
			mu.Lock()
			defer mu.Unlock()
			for one := range slices.Chunk(data, page.Size) {
				found, addr = append(found, specimen{addr - by, xxh3.Hash128Seed(one, seed), i}), addr+page.Size
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(found, func(s, t specimen) int {
		return cmp.Or(cmp.Compare(s.origin, t.origin), cmp.Compare(s.hash.Hi, t.hash.Hi), cmp.Compare(s.hash.Lo, t.hash.Lo), s.parcel-t.parcel)
	})
	return found, nil
}
