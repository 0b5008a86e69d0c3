package snapshot

import (
	"sync"

	"github.com/stet-run/stet/internal/base/page"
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
