package blob

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A link shares its bytes a second evenly among the calls in progress.
type link struct{ rate, calls, peak atomic.Int64 }

func (l *link) send(size int) func(context.Context) error {
	return func(ctx context.Context) error {
		l.peak.Store(max(l.peak.Load(), l.calls.Add(1)))
		defer l.calls.Add(-1)
		for left := int64(size); left > 0 && ctx.Err() == nil; left -= l.rate.Load() / 50 / l.calls.Load() {
			time.Sleep(time.Second / 50)
		}
		return ctx.Err()
	}
}

type retrier func(context.Context, int, func(context.Context) error) error

// storm sends n objects at once, and returns how many failed.
func (l *link) storm(retry retrier, n, size int) int64 {
	var wg sync.WaitGroup
	var failed atomic.Int64
	for range n {
		wg.Go(func() {
			if retry(context.Background(), size, l.send(size)) != nil {
				failed.Add(1)
			}
		})
	}
	wg.Wait()
	return failed.Load()
}

func TestAGateGetsAStormThroughASlowLinkAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l link
		var g Gate
		l.rate.Store(1 << 20)
		if failed := l.storm(Retry, 200, 512<<10); failed < 150 {
			t.Fatalf("only %d of 200 failed without a gate, so this is no storm", failed)
		}
		began := time.Now()
		if failed := l.storm(g.Retry, 200, 512<<10); failed > 0 || time.Since(began) > 125*time.Second {
			t.Fatalf("%d failed, and 100 s of data took %v", failed, time.Since(began))
		}
		l.rate.Store(1 << 30)
		l.storm(g.Retry, 1000, 512<<10)
		l.peak.Store(0)
		if l.storm(g.Retry, 200, 512<<10); l.peak.Load() < widest/2 || l.peak.Load() > widest {
			t.Fatalf("%d calls run at once on a quick link", l.peak.Load())
		}
	})
}

func TestLargeCallsHoldUpNoSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l link
		var g Gate
		l.rate.Store(1 << 20)
		large := make(chan int64)
		go func() { large <- l.storm(g.Retry, 30, 8<<20) }()
		time.Sleep(time.Minute)
		began := time.Now()
		if failed := l.storm(g.Retry, 1, 100<<10); failed > 0 || time.Since(began) > time.Second {
			t.Errorf("the small call took %v", time.Since(began))
		}
		if failed := <-large; failed > 0 {
			t.Errorf("%d large calls failed", failed)
		}
	})
}

func TestAGateRefusesWhileNothingGetsThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l link
		var g Gate
		var refused atomic.Int64
		began := time.Now()
		failed := l.storm(func(ctx context.Context, size int, call func(context.Context) error) error {
			err := g.Retry(ctx, size, call)
			if errors.Is(err, ErrOverloaded) {
				refused.Add(1)
			}
			return err
		}, 500, 1)
		if failed != 500 || refused.Load() < 400 || time.Since(began) > 3*time.Minute {
			t.Fatalf("%d failed and %d were refused, in %v", failed, refused.Load(), time.Since(began))
		}
		if l.rate.Store(1 << 20); l.storm(g.Retry, 100, 1) > 0 {
			t.Fatal("it did not recover")
		}
	})
}
