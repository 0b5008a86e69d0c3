package memory

import (
	"errors"
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/engine/obstacle"
)

// However fast a program writes, the rounds end with a short pause, and few of them spill. A program that copying outruns
// is never slowed. The rounds are those of [Tracker.Ahead]. The slowest disks need a node that has memory for the whole cut.
func TestRoundsConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const mib, intoMemory = 1 << 20, 1000 << 20
		size := float64(rapid.IntRange(1, 16<<10).Draw(t, "MiB")) * mib
		writing := float64(rapid.IntRange(0, 4000).Draw(t, "MiB written a second")) * mib
		fits, slowest := rapid.Bool().Draw(t, "memory for the whole cut"), 150
		if fits {
			slowest = 10
		}
		disk := float64(rapid.IntRange(slowest, 1000).Draw(t, "MiB spilled a second")) * mib
		share := [...]float64{Free: 1, Slowed: 0.25, Crawling: 0.02}
		pace, left, spilled := pacer{highest: Crawling}, size, 0.0
		for {
			b := backlog{uint64(left), left < 8*mib, left > 16*mib, left <= size/allowanceShare/3}
			if !pace.next(b) {
				break
			}
			seconds := left / intoMemory
			if !b.cheap && !fits {
				seconds, spilled = left/disk, spilled+left
			}
			left = size * (1 - math.Exp(-writing*share[pace.level]*seconds/size))
		}
		if left > 16*mib || spilled > 6*size || writing < disk/2 && pace.level != Free {
			t.Fatalf("%.0f MiB are left and %.0f spilled after %+v", left/mib, spilled/mib, pace)
		}
	})
}

// Less memory may be ready for a pause than a backlog was weighed with. Without a round, each later pause would be given up too.
func TestAPauseThatWasGivenUpIsFollowedByARound(t *testing.T) {
	pace, left := pacer{level: Slowed, highest: Crawling, refuted: true}, backlog{bytes: 56 << 20}
	if first, second := pace.next(left), pace.next(left); !first || second {
		t.Errorf("a first round: %v; a second: %v", first, second)
	}
}

func TestOnlyACutThatInsistsPausesForLong(t *testing.T) {
	work := copyTime(256<<20, 0)
	if err := (&Tracker{attempts: attempts{givenUp: 1000}}).checkPause(work); !errors.Is(err, obstacle.LongPause) || errors.Is(err, obstacle.GrowingPause) {
		t.Errorf("a routine cut gives %v", err)
	}
	for _, tracker := range []*Tracker{{Leaving: true}, {Insistent: true}} {
		if tracker.givenUp = 3; !errors.Is(tracker.checkPause(work), obstacle.GrowingPause) {
			t.Errorf("%+v does not try the throttle first", tracker)
		}
		if tracker.givenUp = 1000; tracker.checkPause(work) != nil {
			t.Errorf("%+v is refused for ever", tracker)
		}
	}
}
