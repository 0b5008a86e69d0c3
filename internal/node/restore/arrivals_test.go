package restore

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestMovesThatEndTheirRoundsTogetherStopInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a arrivals
		var stopped atomic.Int32
		var moves sync.WaitGroup
		for _, id := range []string{"a", "b"} {
			moves.Go(func() {
				a.awaitTurn(t.Context(), id)
				if stopped.Add(1) > 1 {
					t.Error("two are stopped at once")
				}
				defer stopped.Add(-1)
				time.Sleep(lastCutTime / 2)
				defer a.blackout()()
				time.Sleep(300 * time.Millisecond)
			})
		}
		moves.Wait()
		rebuilt := time.Now()
		if a.giveWay(t.Context()); time.Since(rebuilt) < answerTime || time.Since(rebuilt) > 2*answerTime {
			t.Errorf("a load gave way for %v after the rebuild", time.Since(rebuilt))
		}
	})
}

func TestARebuildThatHangsHoldsUpNoOtherMoveForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := NewWave(), time.Now()
		w.arrivals.awaitTurn(t.Context(), "a")
		w.arrivals.awaitTurn(t.Context(), "a") // Its own turn is no obstacle.
		w.arrivals.blackout()
		for range 100 {
			w.Yielder()(t.Context())()
		}
		if w.arrivals.awaitTurn(t.Context(), "b"); time.Since(began).Round(longestBlackout) != longestBlackout {
			t.Errorf("it waited for %v", time.Since(began))
		}
	})
}
