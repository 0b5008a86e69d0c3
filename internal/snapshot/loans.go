package snapshot

import "github.com/stet-run/stet/internal/base/page"

// withLoans adds the borrowed pages to a layer that takes old to the rest of the changes.
// They are stored once: the extents of both spaces name the same frames.
func withLoans(old, change index, changes []page.Change) index {
	borrowed := index{}
	for _, c := range changes {
		for _, l := range c.Borrowed {
			for _, prefix := range []string{"", patchPrefix} {
				from, to := prefix+l.From, prefix+c.Space
				if lent := old[from].within(l.Pages).under(change[from].within(l.Pages)); len(lent) > 0 {
					borrowed[to] = borrowed[to].under(lent)
				}
			}
		}
	}
	if len(borrowed) == 0 {
		return change
	}
	return change.under(borrowed, false)
}
