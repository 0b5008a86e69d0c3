package restore

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
)

// An idle actor of 1 GiB is 300 requests.
func TestABackfillFromAFarStoreIsQuickAndTakesFewProcessors(t *testing.T) {
	for _, latency := range []time.Duration{0, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			ctx, began := NewWave().backfill(t.Context()), time.Now()
			var load errgroup.Group
			var decoding, excess atomic.Int32
			load.SetLimit(page.Width(ctx, fewestTurns))
			for range 300 {
				load.Go(func() error {
					defer page.AwaitTurn(ctx)()
					time.Sleep(latency)
					defer page.AwaitProcessor(ctx)()
					if decoding.Add(1) > backfillDecoders {
						excess.Add(1)
					}
					time.Sleep(4 * time.Millisecond)
					decoding.Add(-1)
					return nil
				})
			}
			if err := load.Wait(); err != nil || time.Since(began) > 5*time.Second || excess.Load() > 0 {
				t.Errorf("at %v a request it has taken %v, and too many processors %d times: %v", latency, time.Since(began), excess.Load(), err)
			}
		})
	}
}
