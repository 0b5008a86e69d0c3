package snapshot

import (
	"maps"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/page"
)

// A framedSpace is a space that can say which pages share frames.
type framedSpace struct {
	space
	pagesOf func() map[*frame]page.Ranges
}

func newFramedSpace(s space) framedSpace {
	return framedSpace{s, sync.OnceValue(func() map[*frame]page.Ranges {
		pages := map[*frame]page.Ranges{}
		for _, e := range s.extents {
			if e.frame.stored() {
				pages[e.frame] = pages[e.frame].Append(e.Range)
			}
		}
		return pages
	})}
}

// Together implements [page.Bundled].
func (s framedSpace) Together(want page.Ranges) page.Ranges {
	var all []page.Range
	seen := map[*frame]bool{}
	for _, e := range s.extents.within(want) {
		if !seen[e.frame] {
			seen[e.frame], all = true, append(all, s.pagesOf()[e.frame]...)
		}
	}
	return want.Union(all)
}

// Recent implements [page.Aged]. Pages that compaction has moved count as new.
func (s patchedSpace) Recent(limit uint64) page.Ranges {
	stored, sizes := map[uint64][]page.Range{}, map[uint64]uint64{}
	for _, list := range []extents{s.extents, s.patches.extents} {
		for _, e := range list {
			if e.frame.stored() {
				generation := s.packs[e.frame.Key].Generation
				if sizes[generation] += e.Len(); sizes[generation] <= limit {
					stored[generation] = append(stored[generation], e.Range)
				}
			}
		}
	}
	var recent []page.Range
	for _, generation := range slices.Backward(slices.Sorted(maps.Keys(sizes))) {
		if sizes[generation] > limit {
			break
		}
		recent, limit = append(recent, stored[generation]...), limit-sizes[generation]
	}
	return page.Normalize(recent)
}
