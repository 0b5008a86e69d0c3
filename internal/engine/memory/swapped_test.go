package memory

import (
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
)

func TestTheColdestChunksHoldAsMuchAsWasInSwap(t *testing.T) {
	const quarter = chunkSize / 4
	quarters := func(pairs ...uint64) (out page.Ranges) {
		for p := range slices.Chunk(pairs, 2) {
			out = out.Append(page.Range{Start: p[0] * quarter, End: p[1] * quarter})
		}
		return out
	}
	// Chunks 0 and 1 are wholly in swap, as is the little that 9 has. Three quarters of 3 are, and one of 4.
	got := coldestChunks(quarters(0, 24, 36, 37), quarters(0, 8, 12, 15, 16, 17, 36, 37)).ranges()
	if want := quarters(0, 8, 12, 16, 36, 40); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := (chunkRuns{1, 1, 1 << 62, 1, 7}).ranges(); !slices.Equal(got, quarters(4, 8)) {
		t.Errorf("runs that make no sense gave %v", got)
	}
}
