package catalog

import (
	"encoding/hex"
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/store/record"
)

func TestAnExtentIsStoredWithItsLayoutOrAsFormat4HadIt(t *testing.T) {
	for layout, want := range map[Layout]string{Unnamed: "828301020304", Copies: "83830102030401"} {
		e := Extent{Blob: Ticket{Node: 1, Run: 2, N: 3}, Size: 4, Layout: layout}
		stored, back := record.Encode(e), Extent{Layout: layouts}
		if err := record.Decode(stored, &back); hex.EncodeToString(stored) != want || err != nil || back != e {
			t.Errorf("layout %d is stored as %x, which comes back as %+v: %v", layout, stored, back, err)
		}
	}
}

func TestAnObjectWithAnUnknownLayoutIsRefused(t *testing.T) {
	for _, extent := range [][]any{{Ticket{}, 4, layouts}, {Ticket{}, 4, 300}, {Ticket{}, 4, layouts, "its shards"}} {
		if err := record.Decode(record.Encode(map[int]any{6: []any{extent}}), &Object{}); !errors.Is(err, ErrUnknownLayout) {
			t.Errorf("%v gives %v", extent, err)
		}
	}
	for _, extent := range []any{[]any{}, []any{Ticket{}, 4, Copies, "more"}, "text"} {
		if err := record.Decode(record.Encode(extent), &Extent{}); err == nil || errors.Is(err, ErrUnknownLayout) {
			t.Errorf("%v gives %v", extent, err)
		}
	}
}
