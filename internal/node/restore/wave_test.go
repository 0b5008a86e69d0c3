package restore

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/node/life"

	"github.com/stet-run/stet/internal/base/page"
)

func TestThePiecesOfALoadGiveWayOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWave()
		turn := w.Yielder()
		yield := func() { turn(t.Context())() }
		yield()
		time.Sleep(time.Minute)
		defer w.Hurry()()
		began := time.Now()
		for range 100 {
			yield()
		}
		if waited := time.Since(began); waited != longestYield {
			t.Errorf("they waited for %v", waited)
		}
	})
}

func TestLoadsLeaveAProcessorUnlessTheyWaitForADisk(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	synctest.Test(t, func(t *testing.T) {
		ctx, began := NewWave().ForFiles()(t.Context()), time.Now()
		for i, want := range []time.Duration{0, 0, 0, longestDecoding} {
			if page.AwaitProcessor(ctx); time.Since(began) != want {
				t.Errorf("decoder %d began after %v", i+1, time.Since(began))
			}
		}
	})
}

func TestAMoveOfASwappedActorWaitsForTheBackfillsBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := NewWave(), time.Now()
		how := Choose(life.Plan{Why: life.Move}, Profile{Swapped: true}, began)
		first := w.Demand("a", how)
		w.Demand("b", how)
		time.AfterFunc(time.Second, func() { first.Ended(nil) })
		if w.AwaitBackfills(t.Context()); time.Since(began).Round(time.Second) != time.Second {
			t.Errorf("it waited %v", time.Since(began))
		}
	})
}
