package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/wallclock"
)

// It is not parallel, since all goroutines share the agreed time.
func TestOneWrongClockEndsNoHistoryEarly(t *testing.T) {
	beOffBy := func(d time.Duration) { wallclock.Agree(time.Now().Add(-d).UnixMilli(), time.Now()) }
	defer beOffBy(0)
	for _, off := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		_, repo, a := newActor(t)
		start := a.clock
		saveAt := func(since, off time.Duration) {
			beOffBy(off)
			a.clock = start.Add(since + off)
			a.write("m", 0, 8, uint64(2*since/time.Second+1))
			a.save(t)
		}
		for i, off := range []time.Duration{0, 0, off, off, 0} {
			saveAt(time.Duration(i)*10*time.Second, off)
		}
		if got := kept(t, repo); len(got) != 5 {
			t.Errorf("with a clock that is off by %v, it keeps %v of five generations in 40 s", off, got)
		}
		if saveAt(95*time.Second, off); !slices.Equal(kept(t, repo), []uint64{4, 5, 6}) {
			t.Errorf("with a clock that is off by %v, it keeps %v, and not just the last minute", off, kept(t, repo))
		}
	}
}
