package actor

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

// The last generations of one that ticks span 40 s, and hold more change than an idle one's.
func TestAnActorIsJudgedIdleByItsLatestCadence(t *testing.T) {
	for _, c := range []struct {
		gapsMs []time.Duration
		want   uint64
	}{
		{[]time.Duration{0, 4700}, 1},
		{[]time.Duration{0, 700, 4700, 4700, 4700}, 4},
		{[]time.Duration{0, 4700, 4700, 4700, 700}, 1},
		{[]time.Duration{0, 60000, 60000, 60000}, 5},
		{[]time.Duration{0, 4700, -60000, 4700}, 1},
	} {
		var h heads.Head
		for _, gap := range c.gapsMs {
			h.Push(heads.Kept{CutAt: h.Latest().CutAt.Add(gap * time.Millisecond)})
		}
		if got := cadence(h); got != c.want {
			t.Errorf("cuts %d ms apart have a cadence of %d s, want %d", c.gapsMs, got, c.want)
		}
	}
}
