package memory

import (
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/cgroup"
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

func TestARestoreMakesRoomForWhatSwapHeldBeyondTheLimit(t *testing.T) {
	const limit, overdraft = 96 << 20, 4 << 20
	for _, extra := range []int64{0, 32 << 20} {
		var s State
		s.noteRoom(cgroup.Resident{Private: limit + extra + overdraft, Swapped: 50 << 20, Limit: limit + extra, Extra: extra, Overdraft: overdraft}, 0)
		if got := (&Rebuild{state: &s}).Extra(); got < extra+overdraft {
			t.Errorf("a restore adds %d MiB for an actor that was %d MiB beyond its plain limit", got>>20, (extra+overdraft)>>20)
		}
	}
}
