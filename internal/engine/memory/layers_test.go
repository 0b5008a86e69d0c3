package memory

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

// It takes a fraction of a second, and many minutes if each join looks at all of a clan.
func TestJoiningLargeClansTakesNoTimeForEachMember(t *testing.T) {
	const origins, joins = 50_000, 10
	var parcels []parcel // two of each origin
	for i := range 2 * origins {
		start := uint64(1+i) * page.Size
		m := &Mapping{Start: start, End: start + page.Size, Offset: uint64(1+i/2) * page.Size}
		parcels = append(parcels, parcel{Mapping: m, pages: page.Ranges{m.origin()}})
	}
	k, began := newKinship(parcels), time.Now()
	for i := 2; i < len(parcels); i++ {
		for range joins {
			k.join([]int{i, i % 2})
			k.join([]int{0, 1})
		}
		if time.Since(began) > 2*time.Minute {
			t.Fatalf("only %d of %d have joined", i, len(parcels))
		}
	}
	for i, clan := range k.clan {
		if clan != k.clan[i%2] || clan == k.clan[1-i%2] {
			t.Fatalf("parcel %d is in clan %d, and the first two in %d", i, clan, k.clan[:2])
		}
	}
}
