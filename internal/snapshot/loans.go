package snapshot

import (
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// withLoans adds the borrowed pages to a layer that takes old to the rest of the changes.
// They are stored once: the extents of both spaces name the same frames.
func withLoans(old, change format.Index, changes []page.Change) format.Index {
	borrowed := format.Index{}
	for _, c := range changes {
		for _, l := range c.Borrowed {
			for _, prefix := range []string{"", format.PatchPrefix} {
				from, to := prefix+l.From, prefix+c.Space
				if lent := old[from].Within(l.Pages).Under(change[from].Within(l.Pages)); len(lent) > 0 {
					borrowed[to] = borrowed[to].Under(lent)
				}
			}
		}
	}
	if len(borrowed) == 0 {
		return change
	}
	return change.Under(borrowed, false)
}
