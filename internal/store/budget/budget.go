// Package budget keeps a node's metadata within the room that blobs leave it.
//
// Pebble's logs and dead records take up to a gigabyte if it is left alone. On a disk that is tight, it is made to flush early,
// to reuse no long log, and to compact as soon as enough has died. No compaction may take the room that logs need to apply deletions.
package budget

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// Memtables is how many Pebble may have. It keeps one log more than that for reuse.
	Memtables = 3
	spareLogs = Memtables + 1
	// tightBelow is the free space under which a disk is tight. It exceeds what Pebble takes without a budget.
	tightBelow = 1536 << 20
	// flushBytes is how much of Raft's entries goes into one of Pebble's logs on a tight disk.
	flushBytes = 2 << 20
	// reclaimBytes is how much must have died for a compaction of everything. A part of the metadata's size is added.
	reclaimBytes, reclaimShare = 8 << 20, 64
	// pieceBytes is how much of the lowest level one compaction rewrites, and so about the room that it needs.
	pieceBytes = 8 << 20
)

// A Budget governs one database. Goroutines may share it.
type Budget struct {
	disk vfs.FS
	dir  string

	tight atomic.Bool
	// dead counts the bytes that have been logged or deleted since the last compaction began.
	dead atomic.Int64

	// Only [Budget.Logged] uses these.
	unflushed int64
	flushed   <-chan struct{}
}

// New returns the budget for a database on the disk that holds dir.
func New(disk vfs.FS, dir string) *Budget {
	b := &Budget{disk: disk, dir: dir}
	b.measure()
	return b
}

// has reports whether the disk has so many bytes free. If it cannot tell, writes will.
func (b *Budget) has(bytes uint64) bool {
	usage, err := b.disk.GetDiskUsage(b.dir)
	return err != nil || usage.AvailBytes >= bytes
}

func (b *Budget) measure() (tight bool) {
	tight = !b.has(tightBelow)
	b.tight.Store(tight)
	return tight
}

// Compactions returns how many may run at once, at least and at most. Each needs room for a copy of its tables.
func (b *Budget) Compactions() (least, most int) {
	if b.tight.Load() {
		return 1, 1
	}
	return 1, 3
}

// Logged notes that Raft's entries were written. On a tight disk it waits until Pebble is at most one flush behind. Calls must not overlap.
func (b *Budget) Logged(ctx context.Context, db *pebble.DB, bytes int) (err error) {
	b.dead.Add(int64(bytes))
	if b.unflushed += int64(bytes); b.unflushed < flushBytes {
		return nil
	}
	if b.unflushed = 0; !b.measure() {
		return nil
	}
	if b.flushed != nil && chans.Await(ctx, b.flushed) != nil {
		return nil // The node stops.
	}
	b.flushed, err = db.AsyncFlush()
	return err
}

// Deleted notes that records of that size were removed.
func (b *Budget) Deleted(bytes int) { b.dead.Add(int64(bytes)) }

// Reclaim gives the room of dead records back whenever the disk is tight, in half of the time at most, until ctx ends.
func (b *Budget) Reclaim(ctx context.Context, db *pebble.DB, log *slog.Logger) {
	due := db.Metrics().DiskSpaceUsage() > reclaimBytes // An earlier run's deletions were not counted.
	for rest := time.Second; timers.Sleep(ctx, rest) == nil; {
		rest = time.Second
		if !b.measure() || !due && b.dead.Load() < reclaimBytes+int64(db.Metrics().DiskSpaceUsage()/reclaimShare) {
			continue
		}
		began := time.Now()
		b.dead.Store(0)
		err := compact(ctx, db)
		rest, due = max(rest, time.Since(began)), err != nil
		if err != nil && ctx.Err() == nil {
			log.Warn("cannot compact all metadata", "err", err)
			rest *= 10
		}
	}
}

// compact rewrites the database piece by piece. A piece that finds no room is passed over, since a later one may free some.
func compact(ctx context.Context, db *pebble.DB) (failure error) {
	for range spareLogs + 1 { // Each flush begins a log in the place of one that Pebble has kept for reuse.
		flushed, err := db.AsyncFlush()
		if err == nil {
			err = chans.Await(ctx, flushed)
		}
		if err != nil {
			return err
		}
	}
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	bounds, size := [][]byte{{0}}, uint64(0)
	for _, table := range levels[len(levels)-1] {
		if size >= pieceBytes {
			bounds, size = append(bounds, table.Smallest.UserKey), 0
		}
		size += table.Size
	}
	bounds = append(bounds, []byte{0xff}) // Every key begins with a letter.
	for i := 1; i < len(bounds) && ctx.Err() == nil; i++ {
		if err := db.Compact(ctx, bounds[i-1], bounds[i], false); err != nil {
			failure = err
		}
	}
	return failure
}
