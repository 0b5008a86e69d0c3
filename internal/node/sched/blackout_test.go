package sched

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/edf"
	"github.com/stet-run/stet/internal/base/lull"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestALargeLastCutWaitsForNoRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(reference(budgetRate))
		captured := func() *Client {
			c := s.Join(Terms{}, func(Job) {})
			t.Cleanup(c.Leave)
			c.Hurry()
			return c
		}
		round, last := captured().Captured(t.Context(), 1<<30), InBlackout(captured().Captured(t.Context(), 2*burstSize))
		if _, _, err := s.Uploads.Enter(round, widest); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		if _, _, err := s.Uploads.Enter(last, narrowest); err != nil || time.Since(began) > 0 {
			t.Errorf("its pack waited for %v: %v", time.Since(began), err)
		}
		if !edf.Due(last).Before(edf.Due(round)) {
			t.Error("its frames wait")
		}
	})
}

func TestOnlyLargeTransfersThatWouldQueueGiveWayToABlackout(t *testing.T) {
	for _, c := range []struct {
		rank         Rank
		queue, waits time.Duration
	}{{Large, 4 * uploadDelay, lull.AnswerTime}, {Small, 4 * uploadDelay, 0}, {Large, 0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			l := NewLink(NewUploads())
			l.Departures, l.window.usual = &lull.Gate{}, c.queue
			l.Departures.Hold("a")()
			began := time.Now()
			_, leave, err := l.Enter(WithRank(t.Context(), c.rank), small)
			if waited := time.Since(began).Round(lull.AnswerTime); err != nil || waited != c.waits {
				t.Fatalf("%+v: it waited for %v: %v", c, waited, err)
			}
			time.AfterFunc(lull.AnswerTime, func() { leave(blob.Answered) })
			began = time.Now()
			if l.Departures.Clear(t.Context(), "b"); time.Since(began).Round(lull.AnswerTime) != c.waits {
				t.Errorf("%+v: the next blackout waited for %v", c, time.Since(began))
			}
		})
	}
}
