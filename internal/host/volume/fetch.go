package volume

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

const (
	smallRead    = 64 << 10
	fetchUnit    = 512 << 10 // what a larger read brings with it
	aheadUnits   = 16        // how far ahead of a sequential reader to fetch
	maxAhead     = 64        // no fetch ahead starts while this many units are in flight
	loadBatch    = 1 << 30   // the span of one background load
	fetchTimeout = time.Minute
	loadTimeout  = 10 * time.Minute
	longestRest  = 100 * time.Millisecond
)

// A fetcher brings a disk's missing blocks from its base. It never gives up, so
// that the actor waits through an outage and sees no error.
type fetcher struct {
	disk *disk
	base page.Space
	fail func(error) // for errors of the disk; does not return
	done atomic.Bool // nothing is missing any more
	// hurried is set once the reader loses more by its misses than a load at full speed would cost it.
	hurried atomic.Bool
	began   atomic.Bool // the load
	stalls  stalls

	mu       sync.Mutex
	inFlight map[uint64]chan struct{} // by the unit's offset; guarded by mu
}

// need returns once no block of r is missing.
func (f *fetcher) need(r page.Range) {
	f.stalls.count(time.Now(), 1)
	defer func() { f.stalls.count(time.Now(), -1) }()
	// After many small writes, neighbouring blocks lie in as many bundles. A small read takes only its own.
	if r.Len() < smallRead {
		f.fetch(r)
		return
	}
	first := r.Start - r.Start%fetchUnit
	sequential := first > 0 && len(f.disk.missing(page.Range{Start: first - page.Size, End: first})) == 0
	var waits []chan struct{}
	f.mu.Lock()
	unit := first
	for ; unit < r.End; unit += fetchUnit {
		waits = append(waits, f.startLocked(unit))
	}
	for n := 0; sequential && n < aheadUnits && len(f.inFlight) < maxAhead; n++ {
		f.startLocked(unit + uint64(n)*fetchUnit)
	}
	f.mu.Unlock()
	for _, done := range waits {
		<-done
	}
}

func (f *fetcher) startLocked(unit uint64) chan struct{} {
	done := f.inFlight[unit]
	if done != nil {
		return done
	}
	done = make(chan struct{})
	f.inFlight[unit] = done
	go func() {
		f.fetch(page.Range{Start: unit, End: unit + fetchUnit})
		f.mu.Lock()
		delete(f.inFlight, unit)
		f.mu.Unlock()
		close(done)
	}()
	return done
}

// fetch brings the missing blocks of r, and those that come with them.
func (f *fetcher) fetch(r page.Range) {
	retry("fetch blocks", fetchTimeout, func(ctx context.Context) error {
		want := f.disk.missing(r)
		if len(want) == 0 {
			return nil
		}
		if base, ok := f.base.(page.Bundled); ok {
			want = base.Together(want)
		}
		return f.base.Load(ctx, want, f.put)
	})
}

// loadAll fetches everything that is missing. Until it is hurried it takes one unit at a
// time and rests as long again, so that a reader's misses do not queue behind it.
func (f *fetcher) loadAll() {
	f.began.Store(true)
	for off := uint64(0); off < f.disk.size; off += loadBatch {
		for batch := (page.Range{Start: off, End: off + loadBatch}); len(f.eager(batch)) > 0; {
			for unit := batch.Start; unit < batch.End && !f.hurried.Load(); unit += fetchUnit {
				if r := (page.Range{Start: unit, End: unit + fetchUnit}); len(f.eager(r)) > 0 {
					began := time.Now()
					f.fetch(r)
					time.Sleep(min(time.Since(began), longestRest))
				}
			}
			retry("load blocks", loadTimeout, func(ctx context.Context) error {
				return f.base.Load(ctx, f.eager(batch), f.put)
			})
		}
	}
	f.done.Store(true)
}

func (f *fetcher) put(p []byte, off uint64) error {
	if err := f.disk.fill(p, off); err != nil {
		f.fail(err)
	}
	return nil
}

// retry calls try until it succeeds, and logs ever fewer of its failures.
func retry(what string, timeout time.Duration, try func(context.Context) error) {
	wait := 20 * time.Millisecond
	for n := 1; ; n++ {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		err := try(ctx)
		cancel()
		if err == nil {
			return
		}
		if n&(n-1) == 0 {
			slog.Warn("cannot "+what+", retrying", "attempt", n, "error", err)
		}
		time.Sleep(wait)
		wait = min(2*wait, time.Second)
	}
}
