package blobdir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/store/catalog"
)

// segmentSize is the size at which a segment is sealed.
const segmentSize = 32 << 20

// A segmentLog holds one kind of blobs of all groups. Its index is in memory, and is read from the
// segments at each start. A deletion only changes that index, so a restart brings back some
// deleted blobs, as orphans for the audit.
//
// Lock order: appender.repairs, appender.mu, tail.syncing, segmentLog.mu.
type segmentLog struct {
	fs  vfs.FS
	dir string
	// paged says that records are whole pages, which pass by the page cache and are freed one by one.
	paged bool
	// Uploads go to young segments, where nearly all die together. What outlasts them is copied to old ones.
	young, old appender

	mu       sync.Mutex
	index    []map[catalog.Ticket]place // by group
	segments map[*segment]bool
	serial   uint64
	size     int64 // of all segments
	indexed  int64 // the part of that which the index names
	vanished int   // counts the blobs whose files something else has deleted
}

// A place is where a blob lies.
type place struct {
	segment *segment
	entry   int
}

// An appender writes to one segment after another.
type appender struct {
	// repairs lets one repair at a time wait for mu, so that an upload queues behind no more.
	repairs sync.Mutex
	mu      sync.Mutex
	tail    *tail // nil between segments
}

// A tail is a segment that is being written.
type tail struct {
	*segment
	file vfs.File

	syncing sync.Mutex // guards the rest
	synced  int64
	err     error // for good: what a failed sync has dropped, a later one does not write
}

// A Record is a blob on its way to a segment.
type Record struct {
	Group int
	catalog.Extent
	// Bytes are [HeaderSize] bytes that the directory may overwrite, and then the blob's frames.
	Bytes []byte

	from   place // of a record that is being copied out
	repair bool
}

func openLog(disk vfs.FS, dir string, groups int, paged bool) (*segmentLog, error) {
	l := &segmentLog{fs: disk, dir: dir, paged: paged, segments: map[*segment]bool{}}
	for range groups {
		l.index = append(l.index, map[catalog.Ticket]place{})
	}
	names, err := disk.List(dir)
	if err != nil {
		return nil, err
	}
	var found []*segment
	var loads errgroup.Group
	loads.SetLimit(16)
	for _, name := range names {
		s := &segment{paged: paged}
		if _, err := fmt.Sscanf(name, segmentName, &s.serial, &s.salt); err != nil || s.name() != name {
			continue
		}
		found = append(found, s)
		loads.Go(func() error {
			f, err := disk.Open(l.path(s))
			if err != nil {
				return err
			}
			err = s.load(f)
			if paged {
				s.punched = holes(f)
			}
			return errors.Join(err, f.Close())
		})
	}
	if err := cmp.Or(loads.Wait(), SyncDir(disk, dir)); err != nil {
		return nil, err
	}
	// Of two copies the later wins unless it is flawed, since it may be the repair of the other. If it is not, a read or a scrub finds out.
	slices.SortFunc(found, func(a, b *segment) int { return cmp.Compare(a.serial, b.serial) })
	for _, s := range found {
		l.segments[s], l.serial, l.size = true, s.serial, l.size+s.size-s.punched
		for i, e := range s.entries {
			if int(e.group) < groups && (!e.flawed || l.index[e.group][e.Blob] == place{}) {
				s.live += s.room(e)
				l.indexLocked(place{s, i})
			}
		}
	}
	return l, nil
}

func (l *segmentLog) path(s *segment) string { return path.Join(l.dir, s.name()) }

func (l *segmentLog) indexLocked(p place) {
	e := p.segment.entries[p.entry]
	l.removeLocked(int(e.group), e.Blob)
	l.index[e.group][e.Blob] = p
	l.indexed += p.segment.room(e)
}

func (l *segmentLog) removeLocked(group int, blob catalog.Ticket) (found bool) {
	p, found := l.index[group][blob]
	if found {
		s, e := p.segment, p.segment.entries[p.entry]
		l.indexed -= s.room(e)
		if s.live -= s.room(e); s.paged {
			s.dead = append(s.dead, e)
		}
		delete(l.index[group], blob)
	}
	return found
}

func (l *segmentLog) remove(group int, blob catalog.Ticket) (found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.removeLocked(group, blob)
}

// find returns a blob's segment and record, or nil.
func (l *segmentLog) find(group int, blob catalog.Ticket) (*segment, entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p, found := l.index[group][blob]; found {
		return p.segment, p.segment.entries[p.entry]
	}
	return nil, entry{}
}

// has reports whether the log has a record of a blob, even a flawed one.
func (l *segmentLog) has(group int, blob catalog.Ticket) bool {
	in, _ := l.find(group, blob)
	return in != nil
}

func (l *segmentLog) hasWhole(group int, blob catalog.Ticket) bool {
	in, e := l.find(group, blob)
	return in != nil && !e.flawed
}

// read is [Dir.Read] for this log alone.
func (l *segmentLog) read(group int, span *Span, emit func(frames []byte) error) error {
	for {
		in, e := l.find(group, span.Blob)
		if in == nil {
			return fs.ErrNotExist
		}
		f, err := l.fs.Open(l.path(in))
		if errors.Is(err, fs.ErrNotExist) {
			l.forget(in) // It was emptied just now, or is lost.
			continue
		} else if err != nil {
			return err
		}
		err = span.verifyFile(f, int64(e.offset)+HeaderSize, emit)
		if !errors.Is(err, ErrCorrupt) {
			return err
		}
		if now, at := l.find(group, span.Blob); now == in && at == e { // Otherwise its room was given back during the read.
			return err
		}
	}
}

func (l *segmentLog) list(group int) (blobs []catalog.Extent) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.index[group] {
		blobs = append(blobs, p.segment.entries[p.entry].Extent)
	}
	return blobs
}

// append makes records durable, sharing a sync with other calls, and only then indexes them.
func (l *segmentLog) append(a *appender, records []Record) error {
	t, first, end, err := l.write(a, records)
	if err != nil {
		return err
	}
	err = l.sync(t, end)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil && !l.segments[t.segment] {
		err = errAbandoned
	}
	for i, r := range records {
		if err == nil && (r.from == place{} || r.from == l.index[r.Group][r.Blob]) {
			l.indexLocked(place{t.segment, first + i})
		} else {
			t.live -= int64(len(r.Bytes))
		}
	}
	return err
}

// write adds records to the appender's segment, and returns the number of the first and where the last ends.
func (l *segmentLog) write(a *appender, records []Record) (t *tail, first int, end int64, err error) {
	if len(records) == 1 && records[0].repair {
		a.repairs.Lock()
		defer a.repairs.Unlock()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.tail != nil && l.spent(a.tail) {
		l.seal(a)
	}
	if a.tail == nil {
		if a.tail, err = l.begin(); err != nil {
			return nil, 0, 0, err
		}
	}
	t, end = a.tail, a.tail.size
	entries := make([]entry, len(records))
	for i, r := range records {
		entries[i] = entry{r.Extent, int32(r.Group), uint32(end), false}
		t.appendHeader(r.Bytes[:0], entries[i])
		if err := t.writeAt(r.Bytes, end); err != nil {
			l.seal(a)
			return nil, 0, 0, err
		}
		end += int64(len(r.Bytes))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	first, added := len(t.entries), end-t.size
	t.entries, t.size, t.live = append(t.entries, entries...), end, t.live+added
	if l.segments[t.segment] {
		l.size += added
	}
	return t, first, end, nil
}

// spent reports whether a tail is full, has failed or has been forgotten.
func (l *segmentLog) spent(t *tail) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return t.size >= segmentSize || t.sealed || !l.segments[t.segment]
}

func (l *segmentLog) begin() (*tail, error) {
	l.mu.Lock()
	l.serial++
	s := newSegment(l.serial, l.paged)
	l.mu.Unlock()
	f, err := l.fs.Create(l.path(s), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := SyncDir(l.fs, l.dir); err != nil {
		return nil, errors.Join(err, f.Close(), l.fs.Remove(l.path(s)))
	}
	if l.paged {
		setDirect(f, true)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments[s] = true
	return &tail{segment: s, file: f}, nil
}

// sync returns once a tail is durable up to end.
func (l *segmentLog) sync(t *tail, end int64) error {
	t.syncing.Lock()
	defer t.syncing.Unlock()
	if t.synced >= end {
		return nil
	} else if t.err != nil {
		return t.err
	}
	l.mu.Lock()
	written := t.size
	l.mu.Unlock()
	if t.err = t.file.SyncData(); t.err == nil {
		t.synced = written
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	t.sealed = true
	return t.err
}

// seal ends the appender's segment. The caller holds a.mu.
func (l *segmentLog) seal(a *appender) {
	t := a.tail
	a.tail = nil
	// The trailer vouches for every record, so it follows their sync. Without it the next start scans them.
	if l.sync(t, t.size) == nil {
		setDirect(t.file, false)
		_, _ = t.file.WriteAt(t.trailer(t.entries), t.size)
	}
	// Few of its blobs will ever be read, and the kernel is quicker to reuse these pages than to find new ones.
	_ = unix.Fadvise(int(t.file.Fd()), 0, 0, unix.FADV_DONTNEED)
	_ = t.file.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	t.since, t.sealed = time.Now(), true
}

func (l *segmentLog) close() {
	for _, a := range []*appender{&l.young, &l.old} {
		a.mu.Lock()
		if a.tail != nil {
			l.seal(a)
		}
		a.mu.Unlock()
	}
}
