package restore

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

func TestOverdueBackfillsAreHurriedOneAfterAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := NewWave()
		w.backfills = semaphore.NewWeighted(1)
		var hurried atomic.Int32
		var ends []chan struct{}
		for range 3 {
			d, end := w.Demand("a", Strategy{Memory: Backfill}), make(chan struct{})
			overdue := Overdue(d)
			ends = append(ends, end)
			go func() {
				done := d.Turn(t.Context())
				<-end
				d.Ended(nil)
				done()
			}()
			go func() {
				if overdue(t.Context()) {
					hurried.Add(1)
				}
			}()
			synctest.Wait()
		}
		expect := func(want int32) {
			t.Helper()
			if synctest.Wait(); hurried.Load() != want {
				t.Errorf("%d loads have been hurried, want %d", hurried.Load(), want)
			}
		}
		time.Sleep(longestUnsaved / 2)
		close(ends[0]) // It has ended in time.
		expect(0)
		time.Sleep(longestUnsaved)
		expect(1)
		close(ends[1])
		expect(2)
		close(ends[2])
	})
}
