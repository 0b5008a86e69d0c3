package shmem

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/stage"
)

const (
	// pieceSize is the unit in which an archived file is hashed and staged.
	pieceSize = 16 << 10
	// archiveSize bounds the offsets, which are not used again. An archive that is half spent begins afresh.
	archiveSize = 1 << 46
)

// An archive keeps, in one space, the files of all tmpfs mounts that are not objects of their own. It holds no descriptor.
type archive struct {
	stage *stage.Stage

	mu    sync.Mutex
	space string
	end   uint64
	slots map[FileID]*slot
	// Each of watches ends when a file in its directory may have been written.
	watches map[FileID]watch
	// pass counts the calls of begin, and made the watches.
	pass uint64
	made atomic.Uint64
}

// A FileID tells apart the files that exist at one time.
type FileID struct{ Device, Inode uint64 }

// A File is what the inode of a regular one shows.
type File struct {
	ID, Directory FileID
	Size, Links   uint64
	Changed       unix.Timespec
	// Writable says that it is open for writing.
	Writable bool
}

// A slot is one file's part of the space, as the last commit and the stage have it together.
type slot struct {
	page.Range
	pieces []piece
	pass   uint64 // The last one that has met the file.
	// The content is still the file's while that looks like read, and its directory's watch has that number.
	read    File
	watched uint64
}

// A piece is data within one pieceSize of a file.
type piece struct {
	page.Range
	hash xxh3.Uint128
}

// A watch has a number of its own, and the last pass that has seen it exist.
type watch struct{ number, seen uint64 }

// begin starts a pass over the files.
func (a *archive) begin() {
	if a.pass++; len(a.slots) == 0 || a.end > archiveSize/2 {
		a.space, a.end, a.slots, a.watches = "", 0, map[FileID]*slot{}, map[FileID]watch{}
	} else if lost := a.stage.Reclaim(a.space); len(lost) > 0 {
		a.drop(func(s *slot) bool { return lost.Meets(s.Range) })
	}
}

func (a *archive) drop(which func(*slot) bool) {
	var gone []page.Range
	for id, s := range a.slots {
		if which(s) {
			gone = append(gone, s.Range)
			delete(a.slots, id)
		}
	}
	if len(gone) > 0 {
		a.stage.Discard(a.space, page.Normalize(gone)...)
	}
}

// finish forgets what the pass has not met, and returns the space, or "" if it has no file.
func (a *archive) finish() string {
	maps.DeleteFunc(a.watches, func(_ FileID, w watch) bool { return w.seen != a.pass })
	if a.drop(func(s *slot) bool { return s.pass != a.pass }); len(a.slots) == 0 {
		return ""
	}
	return a.space
}

// Archived returns the offset of a file's content, if that is surely staged already. Its directory must have been given to [Set.Watch].
func (s *Set) Archived(f File) (offset uint64, ok bool) {
	a := &s.tracker.archive
	a.mu.Lock()
	defer a.mu.Unlock()
	known := a.slots[f.ID]
	if known == nil || known.read != f || a.watches[f.Directory] != (watch{known.watched, a.pass}) {
		return 0, false
	}
	known.pass = a.pass
	return known.Start, true
}

// Archive stages what has changed in a file that is not empty and is open for reading, and returns the offset of its content.
// Goroutines may call it at once for different files.
func (s *Set) Archive(f File, fd int) (offset uint64, _ error) {
	a := &s.tracker.archive
	in, w := a.slotFor(f)
	if in == nil {
		return 0, tracee.Unsupported("terabytes in over %d sparse files of tmpfs mounts", maxLargeFiles)
	}
	const tick = 20 * time.Millisecond // A further change within one may leave the time as it is.
	settled := time.Since(time.Unix(f.Changed.Unix())).Abs() > tick
	read, err := a.update(in, fd, f.Size)
	if s.hashed.Add(read); err == nil && settled && !f.Writable && f.Links == 1 && w.seen == a.pass {
		in.read, in.watched = f, w.number
	}
	return in.Start, err
}

// slotFor returns nil if the space has no room.
func (a *archive) slotFor(f File) (*slot, watch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.space == "" {
		a.space = "tmpfs/" + rand.Text()
		a.stage.Reset(a.space)
	}
	s := a.slots[f.ID]
	if s == nil || s.Len() < f.Size {
		if f.Size > (archiveSize-a.end)/4 {
			return nil, watch{}
		}
		room := page.Ceil(f.Size)
		if s != nil { // It may go on growing.
			a.stage.Discard(a.space, s.Range)
			room *= 2
		}
		s = &slot{Range: page.Range{Start: a.end, End: a.end + room}}
		a.slots[f.ID], a.end = s, s.End
	}
	s.pass, s.read = a.pass, File{}
	return s, a.watches[f.Directory]
}

// update stages the difference between a slot and its file, and returns how many bytes it has read. After an error the slot is empty.
func (a *archive) update(s *slot, fd int, size uint64) (read uint64, err error) {
	before := s.pieces
	defer func() {
		if err != nil {
			s.pieces = nil
			a.stage.Discard(a.space, s.Range)
		}
	}()
	data, err := allocatedIn(fd, 0, page.Ceil(size))
	if err != nil {
		return 0, err
	}
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	s.pieces = nil
	for _, r := range data {
		for r := range pieces(r) {
			content := (*buf)[:r.Len()]
			n, err := unix.Pread(fd, content, int64(r.Start))
			if err != nil {
				return 0, fmt.Errorf("read: %w", err)
			}
			clear(content[n:])
			p := piece{r, Hash(content)}
			s.pieces = append(s.pieces, p)
			i, found := slices.BinarySearchFunc(before, r.Start, func(p piece, start uint64) int { return cmp.Compare(p.Start, start) })
			if found && before[i] == p {
				continue
			} else if err := a.stage.Write(a.space, s.Start+r.Start, content); err != nil {
				return 0, err
			}
		}
	}
	var had page.Ranges
	for _, p := range before {
		had = had.Append(p.Range)
	}
	for _, hole := range had.Subtract(data) {
		a.stage.Discard(a.space, page.Range{Start: s.Start + hole.Start, End: s.Start + hole.End})
	}
	return data.Len(), nil
}

// pieces yields those of a range of a file.
func pieces(r page.Range) iter.Seq[page.Range] {
	return func(yield func(page.Range) bool) {
		for start := r.Start; start < r.End; start += pieceSize - start%pieceSize {
			if !yield(page.Range{Start: start, End: min(r.End, start+pieceSize-start%pieceSize)}) {
				return
			}
		}
	}
}
