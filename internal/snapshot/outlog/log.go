// Package outlog keeps an actor's output and events as bounded, append-only streams
// of records that are saved with each cut, so that they move with the actor.
package outlog

import (
	"bytes"
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/base/room"
)

const readSize = 128 << 10

// buffers are for appending and reading, which would otherwise make garbage of every byte of output.
var buffers = pool.Pool[[readSize]byte]{}

// A Log is a stream in a local file that keeps its newest bytes. Goroutines may share it.
type Log struct {
	path  string
	limit int64

	mu         sync.Mutex // guards the fields below
	window     window
	start, end int64
	saved      int64 // where the last committed cut ended
	marked     Mark  // the newest, until it is committed
	closed     bool
	removed    bool
	readers    int
	grown      chan struct{} // closed and replaced at each change
	place      place
	// unspooled says that output may have been taken since the log has left its disk, and not appended.
	unspooled bool

	sums pageSums
	// writeBackError is [room.WriteBackError], but for tests. FailedWrite is what it last gave, until the log has been written again.
	writeBackError func(*os.File) error
	failedWrite    error
	// lost is what onLoss has been told.
	lost   error
	onLoss func(error)
	// gaps has the offsets of the pages that are to be loaded from source, which is nil before ReloadFrom. Reloading is that call's context.
	gaps      map[int64]bool
	source    Source
	reloading context.Context
	// watchUntil is zero unless a call of watch is due.
	watchUntil time.Time
}

// Open opens or creates the log at path, which keeps about limit bytes.
func Open(path string, limit int64) (*Log, error) {
	t := &Log{path: path, limit: limit, grown: make(chan struct{}), sums: pageSums{}, gaps: map[int64]bool{}, writeBackError: room.WriteBackError, onLoss: func(error) {}}
	offDisk := isOutdated(path)
	var err error
	if offDisk {
		t.place = inRefuge
		if t.window, t.end, err = openWindow(refugeOf(path), 0); errors.Is(err, os.ErrNotExist) {
			err = &os.PathError{Op: "open", Path: path, Err: errOutdated}
		}
	} else {
		t.window, t.end, err = openWindow(path, os.O_CREATE)
	}
	if err != nil {
		return nil, err
	}
	t.start = t.oldestKept()
	if t.noteWriteBackLocked(); t.failedWrite != nil { // Nothing tells which pages it has cost.
		t.Close()
		return nil, &os.PathError{Op: "open", Path: path, Err: t.failedWrite}
	}
	if err = t.unspool(path + SpoolSuffix); err == nil && offDisk { // The log may have moved between a take and its append.
		err = t.unspool(refugeOf(path) + SpoolSuffix)
		time.AfterFunc(returnEvery, t.returnToDisk)
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// oldestKept moves in steps, so that trimming is rare.
func (t *Log) oldestKept() int64 {
	step := int64(page.Ceil(uint64(t.limit / 8)))
	return max(t.end-t.limit, 0) / step * step
}

// Load fills a new log from the last committed generation.
func (t *Log) Load(ctx context.Context, saved page.Space) error {
	present := saved.Present()
	if len(present) == 0 {
		return nil
	}
	t.mu.Lock()
	err := t.window.slide(t.path, int64(present[0].Start), nil)
	file := t.window
	t.mu.Unlock()
	if err != nil {
		return err
	}
	err = saved.Load(ctx, present, func(p []byte, off uint64) error {
		_, err := file.WriteAt(p, int64(off))
		t.mu.Lock()
		defer t.mu.Unlock()
		t.sums.extend(p, int64(off))
		t.watchLocked()
		return err
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	t.start, t.end = int64(present[0].Start), int64(present[len(present)-1].End)
	t.saved = t.end
	return err
}

// Skip has a new log begin after the last committed generation's, none of which the next one keeps.
func (t *Log) Skip(_ context.Context, saved page.Space) error {
	var end int64
	if present := saved.Present(); len(present) > 0 {
		end = int64(present[len(present)-1].End)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.start, t.saved, t.end = end, end, end
	if err := t.window.slide(t.path, end, nil); err != nil {
		return err
	}
	return t.window.truncate(end)
}

const afterSkip = ", as a copy of a template\n"

// Opening returns the line with which an instance begins its part of a log. Skipped says that [Log.Skip] has come before.
func Opening(note string, skipped bool) []byte {
	if skipped {
		return []byte(note + afterSkip)
	}
	return []byte(note + "\n")
}

// FollowsSkip reports whether r is such a line, before which the log has never had anything.
func (r Record) FollowsSkip() bool {
	return r.Stream == System && bytes.HasSuffix(r.Data, []byte(afterSkip))
}

// Append adds data. Up to [MaxData] bytes of the System stream stay in one record.
func (t *Log) Append(stream Stream, data []byte) error { return t.append(stream, data, true) }

func (t *Log) append(stream Stream, data []byte, mayOverflow bool) error {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return os.ErrClosed
	}
	buffer := buffers.Get()
	defer buffers.Put(buffer)
	p := buffer[:0]
	for len(data) > 0 {
		left := page.Size - int((t.end+int64(len(p)))%page.Size)
		n := min(len(data), left-headerSize)
		if n <= 0 || stream == System && n < min(len(data), MaxData) {
			p = append(p, make([]byte, left)...)
			continue
		}
		p, data = appendRecord(p, now, stream, data[:n]), data[n:]
	}
	_, err := t.window.WriteAt(p, t.end)
	for mayOverflow && t.overflowLocked(err) {
		_, err = t.window.WriteAt(p, t.end)
	}
	if err != nil {
		return errors.Join(err, t.window.truncate(t.end))
	}
	t.unspooled = t.unspooled && stream == System
	t.sums.extend(p, t.end)
	t.end += int64(len(p))
	t.watchLocked()
	close(t.grown)
	t.grown = make(chan struct{})
	if start := t.oldestKept(); start > t.start {
		t.start = start
		return t.trimLocked()
	}
	return nil
}

// trimLocked frees what is no longer kept, except what the newest mark has yet to save.
func (t *Log) trimLocked() error {
	for _, r := range (page.Ranges{{End: uint64(t.start)}}).Subtract(t.marked.unsaved()) {
		forget(t.sums, r)
		forget(t.gaps, r)
		if err := t.window.free(r); err != nil {
			return err
		}
	}
	keep := t.keptLocked()
	_ = t.window.slide(t.path, int64(keep[0].Start), keep) // There is room to spare, and the next trim tries again.
	return nil
}

// End returns the offset after the newest record.
func (t *Log) End() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.end
}

// Follow passes on the kept records that start at or after from; an offset past the
// end stands for the end. With follow it then waits for more, until the log is closed.
func (t *Log) Follow(ctx context.Context, from int64, follow bool, each func(Record) error) error {
	t.mu.Lock()
	if t.closed && t.readers == 0 {
		t.mu.Unlock()
		return os.ErrClosed
	}
	t.readers++
	stop := t.end
	t.mu.Unlock()
	defer t.leave()

	from = min(from, stop)
	for ctx.Err() == nil {
		t.mu.Lock()
		from = max(from, t.start)
		off := int64(page.Floor(uint64(from)))
		buffer := buffers.Get()
		pages := buffer[:min(t.end-off, readSize)]
		err := t.readLocked(pages, off)
		if errors.Is(err, errGap) {
			if err = t.reloadLocked(ctx); err == nil { // The log may have been trimmed meanwhile.
				t.mu.Unlock()
				buffers.Put(buffer)
				continue
			}
		}
		atEnd, closed, grown := off+int64(len(pages)) == t.end, t.closed, t.grown
		t.mu.Unlock()
		if err == nil {
			err = parse(pages, off, from, each)
		}
		buffers.Put(buffer)
		from = off + int64(len(pages))
		if err != nil || !follow && from >= stop || atEnd && closed {
			return err
		}
		if atEnd {
			select {
			case <-grown:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

func (t *Log) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.readers--; t.closed && t.readers == 0 {
		t.window.file.Close()
	}
}

// Close ends the log. Those who follow it still get all that it holds.
func (t *Log) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return
	}
	if t.source != nil && !t.removed { // The next process could not tell which pages a failure has cost.
		t.noteWriteBackLocked()
		_ = t.mendLocked()
	}
	t.closed = true
	close(t.grown)
	if t.readers == 0 {
		t.window.file.Close()
	}
}

// A Mark is a log as it was at one instant.
type Mark struct {
	tape              *Log
	start, saved, end int64
}

// Mark returns the present instant. An earlier mark is of no further use.
func (t *Log) Mark() Mark {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.marked = Mark{t, t.start, t.saved, t.end}
	return t.marked
}

func (m Mark) unsaved() page.Ranges {
	return page.Ranges{}.Append(page.Range{Start: page.Floor(uint64(max(m.start, m.saved))), End: page.Ceil(uint64(m.end))})
}

// Change returns what was added between the last committed mark and m.
func (m Mark) Change(space string) page.Change {
	c := page.Change{Space: space, Written: m.unsaved(), Data: m}
	c.Discarded = c.Discarded.Append(page.Range{End: uint64(m.start)})
	return c
}

// ReadAt reads whole pages of the log, without what came after m.
func (m Mark) ReadAt(p []byte, off int64) (int, error) {
	m.tape.mu.Lock()
	defer m.tape.mu.Unlock()
	read := func() error { return m.tape.readLocked(p[:min(int64(len(p)), m.tape.end-off)], off) }
	err := read()
	if errors.Is(err, errGap) {
		if err = m.tape.reloadLocked(m.tape.reloading); err == nil {
			err = read()
		}
	}
	if err != nil {
		return 0, err
	}
	clear(p[min(int64(len(p)), m.end-off):])
	return len(p), nil
}

// Committed records that m's change is saved.
func (m Mark) Committed() {
	m.tape.mu.Lock()
	defer m.tape.mu.Unlock()
	m.tape.saved, m.tape.marked = m.end, Mark{}
}

// Unsaved reports whether anything has been added since the last committed mark.
func (t *Log) Unsaved() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.end != t.saved
}
