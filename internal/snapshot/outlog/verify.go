package outlog

import (
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"

	"github.com/stet-run/stet/internal/base/page"
)

// A log's file is never synced, so a write that the disk fails is lost once the host drops its cached page. Each read therefore
// checks its pages against sums in memory. After a failed write-back the log writes all its pages again, while the host still has them.

var errChanged = errors.New("a page is not as it was written")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// pageSums has the checksum of each page up to the log's end, by its offset. It lacks the pages of an earlier process until they are read.
type pageSums map[int64]uint32

// extend takes bytes that have been written at off, after all that their first page had.
func (s pageSums) extend(p []byte, off int64) {
	for len(p) > 0 {
		start := int64(page.Floor(uint64(off)))
		n := min(len(p), int(start+page.Size-off))
		if start == off {
			s[start] = crc32.Checksum(p[:n], castagnoli)
		} else if sum, known := s[start]; known {
			s[start] = crc32.Update(sum, castagnoli, p[:n])
		}
		p, off = p[n:], off+int64(n)
	}
}

// check returns the offsets of the pages that were read at off and differ. It learns those that it lacks if the file is trusted, and otherwise returns them too.
func (s pageSums) check(pages []byte, off int64, trusted bool) (changed []int64) {
	for p := range slices.Chunk(pages, page.Size) {
		sum := crc32.Checksum(p, castagnoli)
		if want, known := s[off]; known && sum != want || !known && !trusted {
			changed = append(changed, off)
		} else {
			s[off] = sum
		}
		off += page.Size
	}
	return changed
}

// forget drops what is known of the pages in r.
func forget[V any](pages map[int64]V, r page.Range) {
	maps.DeleteFunc(pages, func(off int64, _ V) bool { return int64(r.Start) <= off && off < int64(r.End) })
}

// OnLoss has fail called once if the log finds that its file has lost a page that no cut has, or cannot be read. No later read succeeds,
// so only an earlier cut has the whole log. Fail must not use the log.
func (t *Log) OnLoss(fail func(error)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.onLoss = fail
}

// readLocked fills p from off, which begins a page. P ends with a page, or with the log. After errGap it can follow reloadLocked.
func (t *Log) readLocked(p []byte, off int64) error {
	if err := t.verifyLocked(p, off); err != nil {
		return err
	}
	return t.mendLocked()
}

// verifyLocked is readLocked without the mending.
func (t *Log) verifyLocked(p []byte, off int64) error {
	if t.lost != nil {
		return t.lost
	}
	_, err := t.window.ReadAt(p, off)
	if errors.Is(err, os.ErrClosed) {
		return err
	}
	t.noteWriteBackLocked()
	if err != nil {
		return t.loseLocked(err)
	}
	changed := t.sums.check(p, off, t.failedWrite == nil)
	if len(changed) == 0 {
		return nil
	} else if t.source == nil {
		return t.loseLocked(errChanged)
	}
	for _, off := range changed {
		t.gaps[off] = true
	}
	if t.failedWrite == nil { // The disk has not told of it, and may have lost other pages.
		t.failedWrite = errChanged
	}
	t.disownLocked()
	t.watchLocked()
	return errGap
}

func (t *Log) loseLocked(cause error) error {
	if t.lost == nil {
		t.disownLocked()
		t.lost = fmt.Errorf("the worker's disk has lost a log: %w", errors.Join(cause, t.failedWrite))
		t.onLoss(t.lost)
	}
	return t.lost
}

// noteWriteBackLocked collects the file's error. The kernel tells no later process of it then.
func (t *Log) noteWriteBackLocked() {
	if err := t.writeBackError(t.window.file); err != nil {
		t.failedWrite = err
		t.disownLocked()
	}
}

// disownLocked keeps the next process, which has no sums, from opening the log.
func (t *Log) disownLocked() {
	if t.closed || t.removed { // The path may be the next instance's.
		return
	}
	_ = removeRefuge(t.path)
	_ = t.window.file.Chmod(0o600 | outdated) // A file system that refuses this lets no process open the log for writing.
}

// mendLocked writes the log again if a write-back has failed, and finds its gaps. It does so once more when those are filled.
// It fails only if the log is lost. A later read repeats what the disk refuses.
func (t *Log) mendLocked() error {
	failure := t.failedWrite
	if failure == nil || t.place != onDisk {
		return nil
	}
	t.watchLocked()
	err := t.rewriteLocked(t.window)
	if err == nil && len(t.gaps) == 0 && t.failedWrite == failure && t.window.file.Chmod(0o600) == nil { //nolint:errorlint // Each failure is a value of its own.
		t.failedWrite = nil
	}
	return t.lost
}

// rewriteLocked checks all that the log keeps, and writes that to a window, which may be its own. A gap stays one.
func (t *Log) rewriteLocked(to window) error {
	buffer := buffers.Get()
	defer buffers.Put(buffer)
	for _, r := range t.keptLocked() {
		end := min(int64(r.End), t.end)
		for off := max(int64(r.Start), to.first()); off < end; off += readSize {
			pages := buffer[:min(end-off, readSize)]
			if err := t.verifyLocked(pages, off); err != nil && !errors.Is(err, errGap) {
				return err
			}
			if _, err := to.WriteAt(pages, off); err != nil {
				return err
			}
		}
	}
	return nil
}
