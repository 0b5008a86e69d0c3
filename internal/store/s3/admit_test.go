package s3

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/store/catalog"
)

func TestAdmissionFollowsTheLag(t *testing.T) {
	// A bubble's timers share one context of the race detector, which crashes if a timer of no duration fires on one thread while others fire on another.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var lag atomic.Int64
		a := newAdmission(requestsPerCore, false, func() time.Duration { return time.Duration(lag.Load()) })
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

// One disk serves 100 commits a second, in order, to far more writers than that. The processors are idle.
func TestCommitsDoNotPileUpBehindASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(commitsPerCore, true, func() time.Duration { return 0 })
		disk, began := make(chan struct{}, 1), time.Now()
		var served, late atomic.Int64
		var writers sync.WaitGroup
		for range 4000 {
			writers.Go(func() {
				for time.Since(began) < 2*time.Minute {
					leave, err := a.enter(t.Context(), 5*time.Second)
					if err != nil {
						continue
					}
					admitted := time.Now()
					disk <- struct{}{}
					time.Sleep(10 * time.Millisecond)
					<-disk
					leave()
					if at := admitted.Sub(began); at > time.Minute && at < 2*time.Minute {
						served.Add(1)
						if time.Since(admitted) > 5*time.Second {
							late.Add(1)
						}
					}
				}
			})
		}
		writers.Wait()
		if served.Load() < 5500 || late.Load() > 0 {
			t.Errorf("the second minute admitted %d commits, of which %d took over 5 s", served.Load(), late.Load())
		}
	})
}

func TestWorkersListingsAreBoundedAndHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := newServer()
		worker, admitted := &request{Server: s, ctx: t.Context(), worker: "w"}, 0
		for _, err := worker.admitListing(); !errors.Is(err, catalog.ErrBusy); _, err = worker.admitListing() {
			if admitted++; admitted > mostSwept {
				t.Fatal("none is refused")
			}
		}
		if _, err := (&request{Server: s, ctx: t.Context()}).admitListing(); err != nil || admitted == 0 {
			t.Errorf("a controller's listing after %d: %v", admitted, err)
		}
	})
}
