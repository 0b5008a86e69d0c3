package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/heads"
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

// The clock has jumped by a day while the worker restarted, and no leader has said so.
func TestAWorkerThatWasNeverToldTheTimeEndsHistoryEarly(t *testing.T) {
	_, repo, a := newActor(t)
	a.retention.agreed = func() bool { return false }
	for i, step := range []time.Duration{0, time.Second, time.Second, 24 * time.Hour} {
		a.clock = a.clock.Add(step)
		a.write("m", 0, 8, uint64(i+1))
		a.save(t)
	}
	if got := kept(t, repo); len(got) != 4 {
		t.Errorf("it keeps %v of four generations in a few seconds", got)
	}
}

func TestAWorkerThatWasNeverToldTheTimeStillRetiresHistory(t *testing.T) {
	r, start := retention{agreed: func() bool { return false }}, time.Now()
	var h heads.Head
	for i := range time.Duration(20) {
		h.Push(heads.Kept{CutAt: start.Add(i * time.Hour)})
		r.retire(&h, nil, start.Add(i*10*time.Second))
	}
	if len(h.Kept) != 7 {
		t.Errorf("it keeps %d generations, 10 s apart", len(h.Kept))
	}
}

// It is not parallel either.
func TestALossIsDatedByMostClocks(t *testing.T) {
	defer func() { wallclock.Agree(time.Now().UnixMilli(), time.Now()) }()
	_, repo, a := newActor(t)
	wallclock.Agree(time.Now().Add(-24*time.Hour).UnixMilli(), time.Now())
	a.clock = time.Now()
	a.write("m", 0, 8, 1)
	a.save(t)
	h, err := repo.Recovery.Skip(t.Context(), "a")
	if err != nil {
		t.Fatal(err)
	}
	if l := h.Losses[0]; time.Since(l.CutAt) < 23*time.Hour || time.Since(l.At) < 23*time.Hour {
		t.Errorf("a clock that is a day ahead has dated the loss %+v", l)
	}
}
