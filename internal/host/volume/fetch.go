package volume

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/room"
)

const (
	smallRead    = 64 << 10
	fetchUnit    = 512 << 10 // what a larger read brings with it
	aheadUnits   = 16        // how far ahead of a sequential reader to fetch
	maxAhead     = 64        // no fetch ahead starts while this many units are in flight
	loadBatch    = 1 << 30   // the span of one background load
	recentBatch  = 128 << 20 // how much of what was last used is one load
	fetchTimeout = time.Minute
	loadTimeout  = 10 * time.Minute
	longestRest  = 100 * time.Millisecond
)

// A fetcher brings a disk's missing blocks from its base. It never gives up, so
// that the actor waits through an outage and sees no error.
type fetcher struct {
	disk *disk
	base interface {
		order(o order, put func([]byte, uint64) error) error
		watch() (stop func())
	}
	// image is the blocks of the volume's image, and shown those that it has not saved others over.
	image, shown page.Ranges
	shared       *counter
	fail         func(error) // for errors of the disk; does not return
	// orHold is [control.orHold], and hasRoom says that the host's disk is not full. They are called only after an ENOSPC.
	orHold  func(err error, repeat func(hold writeFunc) error) error
	hasRoom func() bool
	done    atomic.Bool // nothing is missing any more
	// hurried is set once the reader loses more by its misses than a load at full speed would cost it.
	hurried atomic.Bool
	began   atomic.Bool // the load
	stalls  stalls
	// overdrawn, unless it is nil, is called once reads have brought allowance bytes that are not the image's.
	overdrawn func()
	allowance atomic.Int64
	// storing is shared by the small reads that have been served, until the rest of their bundles is stored.
	storing sync.RWMutex
	// urgent keeps a load at full speed from taking the disk again while others wait for it.
	urgent sync.RWMutex

	mu       sync.Mutex
	inFlight map[uint64]chan struct{} // by the unit's offset; guarded by mu
}

// read fills p from the disk, and waits for any blocks that this lacks.
func (f *fetcher) read(p []byte, off uint64) error {
	missing, err := f.disk.readLocal(p, off)
	switch {
	case err != nil || len(missing) == 0:
	case len(p) < smallRead && f.hurried.Load() && len(missing.Intersect(f.shown)) == 0,
		f.shared.under(room.NoImageCopies) && len(missing.Subtract(f.shown)) == 0:
		err = f.readPast(p, off)
	default:
		for err = errRemote; errors.Is(err, errRemote); { // A fetch that is under way lacks what has since proved wrong in the mirror.
			f.need(span(p, off), func() { err = f.disk.read(p, off) })
		}
	}
	return err
}

// readPast fills the missing blocks of p straight from the base. A load at full speed will store them, and to do so now would wait for its writes.
// Those of the image may also lack room.
func (f *fetcher) readPast(p []byte, off uint64) error {
	f.stalls.count(time.Now(), 1)
	defer func() { f.stalls.count(time.Now(), -1) }()
	fetched := make([]byte, len(p))
	f.get(order{}, func() page.Ranges { return f.disk.missing(span(p, off)) }, func(blocks []byte, at uint64) error { copy(fetched[at-off:], blocks); return nil })
	// The answer is good only for blocks that are still missing: once the load has ended, the base is the image alone.
	missing, err := f.disk.readLocal(p, off)
	for _, r := range missing {
		copy(part(p, off, r), part(fetched, off, r))
	}
	return err
}

// need calls read once no block of r is missing, and then returns.
func (f *fetcher) need(r page.Range, read func()) {
	f.stalls.count(time.Now(), 1)
	defer func() { f.stalls.count(time.Now(), -1) }()
	// After many small writes, neighbouring blocks lie in as many bundles. A small read takes only its own.
	if r.Len() < smallRead {
		f.needFew(r, read)
		return
	}
	defer read()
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

// needFew is need for a small read. It does not wait for the other blocks of its bundles, which take longer to store than its own to arrive.
func (f *fetcher) needFew(r page.Range, read func()) {
	missing := func() page.Ranges { return f.disk.missing(r) }
	f.storing.Lock()
	brought := len(missing()) == 0 // by the last read
	f.storing.Unlock()
	if brought {
		read()
		return
	}
	served := make(chan struct{})
	serve := sync.OnceFunc(func() {
		read()
		f.storing.RLock()
		close(served)
	})
	go func() {
		f.get(order{Together: true}, missing, func(p []byte, off uint64) error {
			err := f.put(p, off)
			if len(missing()) == 0 {
				serve()
			}
			return err
		})
		serve()
		f.storing.RUnlock()
	}()
	<-served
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
	f.get(order{Together: true}, func() page.Ranges { return f.disk.missing(r) }, f.put)
}

// fetchAhead brings blocks that a restore is likely to ask for, one after another, all at once.
func (f *fetcher) fetchAhead(early page.Ranges) {
	f.get(order{Together: true, Unasked: true}, func() (all page.Ranges) {
		for _, r := range early {
			all = append(all, f.disk.missing(r)...)
		}
		return all
	}, f.put)
}

// get makes orders of that kind until missing returns no blocks, and passes them to put.
func (f *fetcher) get(kind order, missing func() page.Ranges, put writeFunc) {
	defer f.base.watch()()
	insist("fetch blocks", func() error {
		want := missing()
		if len(want) == 0 {
			return nil
		}
		err := f.base.order(order{want, kind.Together, kind.Unasked || !f.stalls.waits()}, put)
		for errors.Is(err, unix.ENOSPC) && !f.hasRoom() {
			time.Sleep(longestRest)
		}
		return err
	})
}

// loadAll fetches everything that is missing, beginning with the units of first. Until it is hurried it takes
// one unit at a time and rests as long again, so that a reader's misses do not queue behind it.
func (f *fetcher) loadAll(first []uint32) {
	f.began.Store(true)
	load := func(units []page.Range) {
		for _, r := range units {
			if !f.hurried.Load() && len(f.eager(r)) > 0 {
				began := time.Now()
				f.get(order{Together: true, Unasked: true}, func() page.Ranges { return f.disk.missing(r) }, f.putGently)
				time.Sleep(min(time.Since(began), longestRest))
			}
		}
		slices.SortFunc(units, func(a, b page.Range) int { return cmp.Compare(a.Start, b.Start) })
		f.get(order{Unasked: true}, func() (all page.Ranges) {
			for _, unit := range slices.Compact(slices.Clone(units)) {
				for _, r := range f.eager(unit) {
					all = all.Append(r)
				}
			}
			return all
		}, f.putLast)
	}
	var units []page.Range
	for _, unit := range first {
		units = append(units, page.Range{Start: uint64(unit) * fetchUnit, End: uint64(unit+1) * fetchUnit})
	}
	for some := range slices.Chunk(units, recentBatch/fetchUnit) {
		if load(some); f.hurried.Load() {
			break
		}
	}
	for off := uint64(0); off < f.disk.size; off += loadBatch {
		if f.hurried.Load() { // In one order each bundle is fetched once, and the base can begin with the newest.
			f.get(order{Unasked: true}, func() page.Ranges { return f.eager(page.Range{Start: off, End: f.disk.size}) }, f.putLast)
		}
		for len(f.eager(page.Range{Start: off, End: off + loadBatch})) > 0 {
			units = units[:0]
			for unit := off; unit < off+loadBatch; unit += fetchUnit {
				units = append(units, page.Range{Start: unit, End: unit + fetchUnit})
			}
			load(units)
		}
	}
	f.disk.awaitReaders()
	if err := f.disk.checkMirror(); err != nil {
		f.fail(err)
	}
	f.get(order{Unasked: true}, func() page.Ranges { return f.eager(page.Range{End: f.disk.size}) }, f.putLast) // What was wrong in it.
	f.done.Store(true)
}

// put is for blocks that a reader waits for, or soon will.
func (f *fetcher) put(p []byte, off uint64) error {
	if f.overdrawn != nil && f.allowance.Add(-int64(f.eager(span(p, off)).Len())) < 0 {
		f.overdrawn()
	}
	f.urgent.RLock()
	defer f.urgent.RUnlock()
	err := onceThereIsRoom(func() error {
		err := f.disk.fill(p, off)
		if errors.Is(err, unix.ENOSPC) {
			return f.orHold(err, func(hold writeFunc) error { return f.disk.fillBy(hold, p, off) })
		}
		return err
	})
	if err != nil {
		f.fail(err)
	}
	return err
}

// putLast lets every put that waits go first.
func (f *fetcher) putLast(p []byte, off uint64) error { return f.putLoaded(&f.urgent, p, off) }

// putLoaded stores blocks that nobody waits for. It returns ENOSPC if the host's disk has no room, and the load then waits for some.
func (f *fetcher) putLoaded(turn sync.Locker, p []byte, off uint64) error {
	turn.Lock()
	defer turn.Unlock()
	err := f.disk.fill(p, off)
	if err != nil && !errors.Is(err, unix.ENOSPC) {
		f.fail(err)
	}
	return err
}

// putGently holds the disk only briefly, and lets reads that wait for blocks go first.
func (f *fetcher) putGently(p []byte, off uint64) error {
	const pause, mostPauses = 500 * time.Microsecond, 8
	for piece := range slices.Chunk(p, smallRead) {
		for i := 0; i < mostPauses && f.stalls.waits() && !f.hurried.Load(); i++ {
			time.Sleep(pause)
		}
		if err := f.putLoaded(f.urgent.RLocker(), piece, off); err != nil {
			return err
		}
		off += uint64(len(piece))
	}
	return nil
}

// insist calls try until it succeeds, and logs ever fewer of its failures.
func insist(what string, try func() error) {
	attempt := 0
	_ = retry.Do(context.Background(), 20*time.Millisecond, 250*time.Millisecond, func() error {
		err := try()
		if attempt++; err != nil && attempt&(attempt-1) == 0 {
			slog.Warn("cannot "+what+", retrying", "attempt", attempt, "error", err)
		}
		return err
	})
}
