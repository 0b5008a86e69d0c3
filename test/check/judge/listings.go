package judge

import (
	"slices"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

// listingsAreWhole requires a listing to have, once and in order, each entry that existed throughout, and none that never did meanwhile.
func (t *trial) listingsAreWhole() {
	for _, l := range t.h.Listings {
		t.Checked[Listed]++
		strange := slices.ContainsFunc(l.Entries, func(n int) bool { return n < 0 || n >= len(t.h.Entries) })
		if strange || !slices.IsSorted(l.Entries) || len(slices.Compact(slices.Clone(l.Entries))) < len(l.Entries) {
			t.fail(Listed, l.End, "a listing has keys twice, out of order or of its own making: %v", l.Entries)
			continue
		}
		before := func(at, limit time.Duration) bool { return at != 0 && at < limit }
		for n, e := range t.h.Entries {
			_, has := slices.BinarySearch(l.Entries, n)
			switch {
			case !has && before(e.Put.Done, l.Start) && !before(e.Delete.Began, l.End):
				t.fail(Listed, l.End, "a listing from %v lacks entry %d, which was put at %v", l.Start, n, e.Put.Done)
			case has && (!before(e.Put.Began, l.End) || gone(e, l.Start)):
				t.fail(Listed, l.End, "a listing from %v has entry %d, which did not exist meanwhile", l.Start, n)
			}
		}
	}
}

// gone reports whether an entry had been deleted for good. A put without an answer may land at any time.
func gone(e history.Entry, at time.Duration) bool {
	return e.Put.Done != 0 && e.Put.Done < e.Delete.Began && e.Delete.Done != 0 && e.Delete.Done < at
}
