package packstore

import (
	"sync"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A framedSpace is a space that can say which pages share frames.
type framedSpace struct {
	space
	pagesOf func() map[*format.Frame]page.Ranges
}

func newFramedSpace(s space) framedSpace {
	return framedSpace{s, sync.OnceValue(func() map[*format.Frame]page.Ranges {
		pages := map[*format.Frame]page.Ranges{}
		for _, e := range s.extents {
			if e.Frame.Stored() {
				pages[e.Frame] = pages[e.Frame].Append(e.Range)
			}
		}
		return pages
	})}
}

// Together implements [page.Space].
func (s framedSpace) Together(want page.Ranges) page.Ranges {
	var all []page.Range
	seen := map[*format.Frame]bool{}
	for _, e := range s.extents.Within(want) {
		if !seen[e.Frame] {
			seen[e.Frame], all = true, append(all, s.pagesOf()[e.Frame]...)
		}
	}
	return want.Union(all)
}
