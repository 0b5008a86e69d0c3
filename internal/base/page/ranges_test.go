package page

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func fromBits(bits uint64) (s Ranges) {
	for i := range uint64(64) {
		if bits>>i&1 == 1 {
			s = s.Append(Range{i, i + 1})
		}
	}
	return s
}

func TestSetOperationsMatchBitmaps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Uint64().Draw(t, "a"), rapid.Uint64().Draw(t, "b")
		s, u := fromBits(a), fromBits(b)
		for want, got := range map[uint64]Ranges{a | b: s.Union(u), a & b: s.Intersect(u), a &^ b: s.Subtract(u)} {
			if !slices.Equal(got, fromBits(want)) {
				t.Fatalf("got %v, want %v", got, fromBits(want))
			}
		}
		for i := range uint64(64) {
			if s.Contains(i) != (a>>i&1 == 1) {
				t.Fatalf("%v is wrong about %d", s, i)
			}
		}
	})
}
