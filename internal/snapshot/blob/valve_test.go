package blob

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A pipe is a link with one queue, which a sender fills up to a quarter of a second if nothing paces it.
type pipe struct {
	rate, delay atomic.Int64
	mu          sync.Mutex
	free        time.Time
}

func (p *pipe) put(size int) func(context.Context) error {
	return func(ctx context.Context) error {
		body, piece := paced(ctx, bytes.NewReader(make([]byte, size))), make([]byte, sip)
		for last := time.Now(); ctx.Err() == nil; {
			n, err := body.Read(piece)
			if errors.Is(err, io.EOF) {
				time.Sleep(time.Until(last) + time.Duration(p.delay.Load()))
				break
			}
			p.mu.Lock()
			p.free = time.Now().Add(max(0, time.Until(p.free)) + time.Duration(n)*time.Second/time.Duration(p.rate.Load()))
			last = p.free
			p.mu.Unlock()
			time.Sleep(time.Until(last) - time.Second/4)
		}
		return ctx.Err()
	}
}

func always() bool { return true }

// mix sends 10 small objects a second beside as many large ones as three senders can, and
// returns the median time of a small one and the large ones' bytes a second.
func (p *pipe) mix(g *Gate, period time.Duration) (median time.Duration, bulk float64) {
	const small, large = 50 << 10, 1 << 20
	var (
		wg    sync.WaitGroup
		mu    sync.Mutex
		times []time.Duration
		sent  atomic.Int64
	)
	ctx, cancel := context.WithTimeout(context.Background(), period)
	defer cancel()
	for range 3 {
		wg.Go(func() {
			for ctx.Err() == nil {
				if g.Retry(Yielding(ctx, 0, always), large, p.put(large)) == nil {
					sent.Add(large)
				}
			}
		})
	}
	for ; ctx.Err() == nil; time.Sleep(time.Second / 10) {
		wg.Go(func() {
			began := time.Now()
			_ = g.Retry(context.Background(), small, p.put(small)) // A failure takes long.
			mu.Lock()
			defer mu.Unlock()
			times = append(times, time.Since(began))
		})
	}
	wg.Wait()
	slices.Sort(times)
	return times[len(times)/2], float64(sent.Load()) / period.Seconds()
}

func TestBulkTakesWhatSmallCallsLeaveOfALink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pipe
		var g Gate
		p.rate.Store(1 << 20)
		_ = g.Retry(t.Context(), 1, p.put(1))
		if median, bulk := p.mix(&g, 2*time.Minute); median > 200*time.Millisecond || bulk < 300<<10 || !g.Congested() {
			t.Errorf("with half of the link left: small calls take %v, and bulk gets %.0f bytes a second", median, bulk)
		}
		began := time.Now()
		if err := g.Retry(t.Context(), 1<<20, p.put(1<<20)); err != nil || time.Since(began) > 1300*time.Millisecond {
			t.Errorf("a second's bytes that do not yield took %v: %v", time.Since(began), err)
		}
		p.rate.Store(8 << 20)
		p.mix(&g, 20*time.Second)
		if _, bulk := p.mix(&g, 20*time.Second); bulk < 5<<20 {
			t.Errorf("on a wider link bulk gets %.0f bytes a second", bulk)
		}
	})
}

func TestACallThatNoLongerYieldsStopsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pipe
		var wg sync.WaitGroup
		g := Gate{valve: valve{rate: trickle}}
		g.bulk.confine(1)
		p.rate.Store(1 << 30)
		began := time.Now()
		ctx := Yielding(t.Context(), 0, func() bool { return time.Since(began) <= time.Second })
		for range 3 { // One is paced, and two queue.
			wg.Go(func() {
				if err := g.Retry(ctx, 8<<20, p.put(8<<20)); err != nil || time.Since(began) < time.Second || time.Since(began) > 2*time.Second {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
		}
		wg.Wait()
	})
}

func TestBulkKeepsItsLeastRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pipe
		g, began := Gate{valve: valve{rate: trickle}}, time.Now()
		p.rate.Store(1 << 30)
		if err := g.Retry(Yielding(t.Context(), 4<<20, always), 8<<20, p.put(8<<20)); err != nil || time.Since(began).Round(time.Second) != 2*time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestADistantStoreIsNotTakenForAFullOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pipe
		var g Gate
		p.rate.Store(1 << 30)
		p.delay.Store(int64(500 * time.Millisecond))
		if _, bulk := p.mix(&g, 20*time.Second); bulk < 5<<20 || g.Congested() {
			t.Errorf("bulk gets %.0f bytes a second", bulk)
		}
	})
}
