package sched

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/edf"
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
