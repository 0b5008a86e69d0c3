package outlog

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// A gap is a page that the log's file has lost, and that a cut may have saved. The log is lost only if no cut has.

// errGap is what a read of such a page gives, until that has been loaded again.
var errGap = errors.New("the worker's disk has lost a page of a log")

// The file is asked for its write-back error every watchEvery, until watchFor after a write. By default the kernel writes within 35 s.
const watchEvery, watchFor = time.Second, 2 * time.Minute

// reloadPatience bounds one attempt to load the gaps.
const reloadPatience = 30 * time.Second

// A Source returns the log as its newest cut has it. It must not wait.
type Source func() (page.Space, error)

// ReloadFrom has the log load from saved what its file loses, for as long as ctx lasts. The log then also mends
// itself while nobody reads it, so that neither the host nor the end of this process has the time to take what is needed for that.
func (t *Log) ReloadFrom(ctx context.Context, saved Source) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reloading, t.source = ctx, saved
	t.watchLocked()
}

// watchLocked follows a write.
func (t *Log) watchLocked() {
	if t.source == nil {
		return
	}
	if t.watchUntil.IsZero() {
		time.AfterFunc(watchEvery, t.watch)
	}
	t.watchUntil = time.Now().Add(watchFor)
}

func (t *Log) watch() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed && !t.removed {
		t.noteWriteBackLocked()
		_ = t.mendLocked() // OnLoss tells of its failure.
		_ = t.reloadLocked(t.reloading)
	}
	sound := t.failedWrite == nil && len(t.gaps) == 0
	if t.closed || t.removed || t.lost != nil || sound && time.Now().After(t.watchUntil) {
		t.watchUntil = time.Time{}
		return
	}
	time.AfterFunc(watchEvery, t.watch)
}

// reloadLocked fills the gaps. It lets go of the lock while it waits for the store, since a pause needs that.
func (t *Log) reloadLocked(ctx context.Context) error {
	if len(t.gaps) == 0 || t.lost != nil {
		return t.lost
	}
	gaps, source := slices.Sorted(maps.Keys(t.gaps)), t.source
	t.mu.Unlock()
	pages, savedEnd, err := fetch(ctx, source, gaps)
	t.mu.Lock()
	if packstore.Lost(err) {
		return t.loseLocked(err)
	} else if err != nil {
		return fmt.Errorf("%w, which cannot be loaded now: %w", errGap, err)
	}
	for i, off := range gaps {
		if !t.gaps[off] { // It has been trimmed or filled meanwhile.
			continue
		}
		p := pages[i*page.Size:][:min(page.Size, t.end-off)]
		sum := crc32.Checksum(p, castagnoli)
		// Nothing is added to a page once there is a later one.
		if want, known := t.sums[off]; known && sum != want || !known && off+page.Size >= savedEnd {
			return t.loseLocked(errChanged)
		}
		if _, err := t.window.WriteAt(p, off); err != nil {
			return fmt.Errorf("%w, which cannot be written now: %w", errGap, err)
		}
		t.sums[off] = sum
		delete(t.gaps, off)
	}
	return t.mendLocked()
}

// fetch returns the saved pages at the sorted offsets, one after the other, and where the saved log ends.
func fetch(ctx context.Context, source Source, offsets []int64) (pages []byte, end int64, _ error) {
	saved, err := source()
	if err != nil {
		return nil, 0, err
	}
	var want page.Ranges
	for _, off := range offsets {
		want = want.Append(page.Range{Start: uint64(off), End: uint64(off) + page.Size})
	}
	if present := saved.Present(); len(present) > 0 {
		end = int64(present[len(present)-1].End)
	}
	ctx, cancel := context.WithTimeout(ctx, reloadPatience)
	defer cancel()
	pages = make([]byte, want.Len())
	return pages, end, saved.Load(ctx, want, func(p []byte, off uint64) error {
		i, _ := slices.BinarySearch(offsets, int64(off))
		copy(pages[i*page.Size:], p)
		return nil
	})
}
