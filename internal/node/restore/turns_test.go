package restore

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/edf"
	"github.com/stet-run/stet/internal/base/page"
)

// timeLoad takes so many turns of 4 ms, eight at a time, and returns how long that took.
func timeLoad(turn page.Turn, count int) time.Duration {
	began := time.Now()
	var requests sync.WaitGroup
	for range 8 {
		requests.Go(func() {
			for range count / 8 {
				done := turn(context.Background())
				time.Sleep(4 * time.Millisecond)
				done()
			}
		})
	}
	requests.Wait()
	return time.Since(began)
}

func TestLoadsTakeTurnsByTheWorkAtStake(t *testing.T) {
	hotMemoryDelay, busyMemoryDelay := memoryDelay(600<<20), memoryDelay(20<<20)
	for name, c := range map[string]struct{ first, second, most time.Duration }{
		"hot memory passes a typical actor's":  {busyMemoryDelay, hotMemoryDelay, 100 * time.Millisecond},
		"memory passes files":                  {filesDelay, busyMemoryDelay, 100 * time.Millisecond},
		"files pass an idle actor's memory":    {idleMemoryDelay, filesDelay, 100 * time.Millisecond},
		"a large load shares with a small one": {filesDelay, filesDelay, 200 * time.Millisecond},
		"nothing starves":                      {hotMemoryDelay, idleMemoryDelay, idleMemoryDelay + time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := &turns{Queue: edf.New(4)}
			var large sync.WaitGroup
			large.Go(func() { timeLoad(q.after(c.first), 8000) })
			time.Sleep(10 * time.Millisecond)
			if took := timeLoad(q.after(c.second), 80); took > c.most {
				t.Errorf("%s: the second took %v", name, took)
			}
			large.Wait()
		})
	}
}

func TestHotMemoryStaysAheadOfFilesThroughThousandsOfRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &turns{Queue: edf.New(4)}
		var volumes sync.WaitGroup
		for range 7 {
			volumes.Go(func() { timeLoad(q.after(filesDelay), 2400) })
		}
		if took := timeLoad(q.after(memoryDelay(600<<20)), 2400); took > 3*time.Second {
			t.Errorf("it took %v, and 2.4 s alone", took)
		}
		volumes.Wait()
	})
}

func TestALoadThatHangsOrIsCalledOffKeepsNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &turns{Queue: edf.New(1)}
		hung := q.after(0)(t.Context())
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		q.after(0)(ended)()
		began := time.Now()
		q.after(0)(t.Context())()
		if hung(); time.Since(began) != longestTurn || q.Free() != 1 {
			t.Errorf("the next waited for %v, and %d turns are free", time.Since(began), q.Free())
		}
	})
}
