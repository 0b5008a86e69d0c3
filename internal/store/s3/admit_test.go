package s3

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/store/catalog"
)

func TestAdmissionFollowsTheLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lag atomic.Int64
		a := newAdmission(commitsPerCore, func() time.Duration { return time.Duration(lag.Load()) })
		// admitted counts the work that may begin at once after ten seconds of use. None of it ends by itself.
		admitted := func() (n int) {
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				if leave, err := a.enter(t.Context(), 0); err == nil {
					leave()
				}
			}
			for ; ; n++ {
				leave, err := a.enter(t.Context(), 0)
				if errors.Is(err, catalog.ErrBusy) {
					return n
				}
				t.Cleanup(leave)
			}
		}
		for i, step := range []struct {
			lag  time.Duration
			want int
		}{{0, a.most}, {0, a.most}, {time.Second, 0}, {0, a.most}} {
			lag.Store(int64(step.lag))
			if got := admitted(); got != step.want {
				t.Errorf("step %d: %d turns, not %d", i, got, step.want)
			}
		}
		time.Sleep(2 * turnTime)
		lag.Store(int64(time.Second))
		if got := admitted(); got != fewestTurns {
			t.Errorf("a node that lags gives %d turns", got)
		}
	})
}
