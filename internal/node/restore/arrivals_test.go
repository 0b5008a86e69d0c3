package restore

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/lull"
)

func TestMovesThatEndTheirRoundsTogetherStopInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a lull.Gate
		var stopped atomic.Int32
		var moves sync.WaitGroup
		for _, id := range []string{"a", "b"} {
			moves.Go(func() {
				a.AwaitTurn(t.Context(), id)
				if stopped.Add(1) > 1 {
					t.Error("two are stopped at once")
				}
				defer stopped.Add(-1)
				time.Sleep(400 * time.Millisecond)
				defer a.Hold(id)()
				time.Sleep(300 * time.Millisecond)
			})
		}
		moves.Wait()
		rebuilt := time.Now()
		if a.Pass(t.Context()); time.Since(rebuilt) < lull.AnswerTime || time.Since(rebuilt) > 2*lull.AnswerTime {
			t.Errorf("a load gave way for %v after the rebuild", time.Since(rebuilt))
		}
	})
}

func TestARebuildThatHangsHoldsUpNoOtherMoveForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := NewWave(), time.Now()
		w.arrivals.AwaitTurn(t.Context(), "a")
		w.arrivals.AwaitTurn(t.Context(), "a") // Its own turn is no obstacle.
		w.arrivals.Hold("a")
		for range 100 {
			w.Yielder()(t.Context())()
		}
		if w.arrivals.AwaitTurn(t.Context(), "b"); time.Since(began).Round(lull.Longest) != lull.Longest {
			t.Errorf("it waited for %v", time.Since(began))
		}
	})
}

func TestAnActorStopsOnlyOnceTheLoadsUnderWayHaveEndedAndNoOtherBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fetch, lastCut, rebuild = 200 * time.Millisecond, 300 * time.Millisecond, 800 * time.Millisecond
		w, began := NewWave(), time.Now()
		time.AfterFunc(fetch, w.GiveWay(t.Context()))
		if w.AwaitTurn(t.Context(), "a"); time.Since(began).Round(fetch) != fetch {
			t.Errorf("its turn came after %v", time.Since(began))
		}
		var loaded atomic.Bool
		load := func() {
			w.Yielder()(t.Context())()
			loaded.Store(true)
		}
		go load()
		time.Sleep(lastCut)
		thawed := w.Blackout("a")
		time.Sleep(rebuild)
		if loaded.Load() {
			t.Error("a load has begun in its blackout")
		}
		thawed()
		load()
		time.Sleep(lull.AnswerTime)
	})
}
