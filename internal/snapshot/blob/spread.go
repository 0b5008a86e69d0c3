package blob

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A spread is the uploads under one result of [Spread]. Goroutines may share it.
type spread struct {
	// stalled says that the last node which was given an object to code did not answer in time.
	stalled atomic.Bool

	mu sync.Mutex // guards the rest
	// usual is a running average of its plain puts' times, or zero before any has ended. The last has begun at lastBegan.
	usual     time.Duration
	lastBegan time.Time
}

type spreadKey struct{}

// Spread marks the puts of one rare rush of [Immutable] objects, of which somebody waits for the last. They spend the store's means
// to spare the client's link and time: nodes code the objects for as long as they answer, and a plain put that is left behind is sent again.
// See journal/takeover-upload.md.
func Spread(ctx context.Context) context.Context {
	return context.WithValue(ctx, spreadKey{}, new(spread))
}

// spreadOf returns nil unless ctx comes from [Spread].
func spreadOf(ctx context.Context) *spread {
	s, _ := ctx.Value(spreadKey{}).(*spread)
	return s
}

func (s *spread) begin(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastBegan = now
}

func (s *spread) end(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.usual == 0 {
		s.usual = took
	}
	s.usual += (took - s.usual) / 16
}

// leftBehind reports whether a put has taken twice the usual time, and the link has room for a second: no other has begun of late.
func (s *spread) leftBehind(began, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usual > 0 && now.Sub(began) > 2*s.usual && now.Sub(s.lastBegan) > s.usual
}

// putSpread makes a plain put, and a second of the same object if the first is left behind. Both may land.
func (b *bucket) putSpread(ctx context.Context, s *spread, key string, data []byte, cond Condition) (string, error) {
	var sending sync.WaitGroup
	defer sending.Wait() // The caller's data must be let go of.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, waiting := make(chan commitResult, 2), 0
	send := func(e *endpoint) {
		waiting++
		sending.Go(func() {
			etag, err := tagOf(b.put(ctx, e, key, data, cond))
			results <- commitResult{from: e, etag: etag, err: err}
		})
	}
	began, first := time.Now(), b.pick(key, nil)
	s.begin(began)
	send(first)
	for looks := time.Tick(stragglerTime); ; {
		select {
		case now := <-looks:
			if !s.leftBehind(began, now) {
				continue
			}
			second := first // With one address, another connection reaches another server.
			if len(b.endpoints) > 1 {
				second = b.pick(key, first)
			}
			looks = nil
			send(second)
		case r := <-results:
			waiting--
			if r.err == nil && looks != nil {
				s.end(time.Since(began))
			}
			if r.err == nil || waiting == 0 {
				return r.etag, r.err
			}
		}
	}
}
