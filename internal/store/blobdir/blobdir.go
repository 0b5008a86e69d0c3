// Package blobdir keeps one node's blobs, checksummed by block. A large one is a file in its group's
// directory; the small ones of all groups are appended to shared segments. So are the large copies
// and the shards that clients send, to segments of their own.
//
// A blob that the directory has is complete and synced: it gets its name, or its place in the index, only after that.
package blobdir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

// Small is the size below which a blob lies in a segment, unless an older release wrote it.
const Small = 1 << 20

// A Dir is a node's blobs. Goroutines may share it.
type Dir struct {
	fs  vfs.FS
	dir string
	// log has the small blobs, copies the large ones that came from clients, and shards those of stripes.
	log, copies, shards *segmentLog
	serial              atomic.Uint64
	sizes               []atomic.Int64 // of each group's files; [Dir.List] corrects any drift

	groups atomic.Int64

	// promised counts the bytes of writes in progress that the disk does not have yet. It rises only while promising is held.
	promised  atomic.Int64
	promising sync.Mutex
}

// Open prepares dir for so many groups, and removes what interrupted writes left there.
func Open(disk vfs.FS, dir string, groups int) (*Dir, error) {
	s := &Dir{fs: disk, dir: dir, sizes: make([]atomic.Int64, roster.MaxGroups)}
	logs := map[string]**segmentLog{"segments": &s.log, "copies": &s.copies, "shards": &s.shards}
	err := errors.Join(disk.RemoveAll(s.tmp()), disk.MkdirAll(s.tmp(), 0o700))
	for name := range logs {
		err = errors.Join(err, disk.MkdirAll(path.Join(dir, name), 0o700))
	}
	err = errors.Join(err, s.Grow(groups), SyncDir(disk, path.Dir(dir)))
	for name, l := range logs {
		if err == nil {
			*l, err = openLog(disk, path.Join(dir, name), roster.MaxGroups, l != &s.log)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open blobs: %w", err)
	}
	return s, nil
}

// Grow prepares the directory for more groups. Calls must not overlap.
func (s *Dir) Grow(groups int) (err error) {
	for g := s.Groups(); g < groups; g++ {
		err = errors.Join(err, s.fs.MkdirAll(s.group(g), 0o700))
	}
	s.groups.Store(int64(groups))
	return errors.Join(err, SyncDir(s.fs, s.dir))
}

// Groups returns for how many it is prepared.
func (s *Dir) Groups() int { return int(s.groups.Load()) }

// Close seals the open segments. No other call may be in progress.
func (s *Dir) Close() {
	for _, l := range s.logs() {
		l.close()
	}
}

func (s *Dir) logs() []*segmentLog { return []*segmentLog{s.log, s.copies, s.shards} }

func (s *Dir) tmp() string        { return path.Join(s.dir, "tmp") }
func (s *Dir) group(g int) string { return path.Join(s.dir, strconv.Itoa(g)) }
func (s *Dir) file(g int, blob catalog.Ticket) string {
	return path.Join(s.group(g), blob.String())
}

// SyncDir makes the names in a directory durable.
func SyncDir(disk vfs.FS, dir string) error {
	d, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// Write durably stores the frames that fill emits, in place of any earlier copy.
// Like the disk, emit may modify its argument.
// Without room for them it fails with [catalog.ErrFull].
func (s *Dir) Write(group int, e catalog.Extent, why Purpose, fill func(emit func(frames []byte) error) error) (err error) {
	if err := s.promise(e.Size, why); err != nil {
		return err
	}
	defer func() {
		if err == nil {
			s.copies.remove(group, e.Blob)
		}
	}()
	unwritten := Framed(e.Size)
	defer func() { s.promised.Add(-unwritten) }()
	if e.Size < Small {
		r := Record{Group: group, Extent: e, Bytes: make([]byte, HeaderSize, HeaderSize+Framed(e.Size))}
		err := fill(func(frames []byte) error {
			r.Bytes = append(r.Bytes, frames...)
			return nil
		})
		if err != nil {
			return err
		}
		return asFull(s.log.append(&s.log.young, []Record{r}))
	}
	tmp := path.Join(s.tmp(), strconv.FormatUint(s.serial.Add(1), 10))
	err = s.create(tmp, fill, func(written int64) {
		unwritten -= written
		s.promised.Add(-written)
	})
	if err == nil {
		err = s.fs.Rename(tmp, s.file(group, e.Blob))
	}
	if err == nil {
		s.sizes[group].Add(Framed(e.Size))
		err = SyncDir(s.fs, s.group(group))
	} else {
		_ = s.fs.Remove(tmp) // if this fails too, Open removes it
	}
	return asFull(err)
}

// Append is [Dir.Write] for small blobs whose frames are at hand. It stores all or none.
func (s *Dir) Append(records []Record, why Purpose) error {
	if len(records) == 0 {
		return nil
	}
	if err := s.fits(0, why); err != nil {
		return err
	}
	return asFull(s.log.append(&s.log.young, records))
}

func (s *Dir) create(name string, fill func(func([]byte) error) error, wrote func(bytes int64)) error {
	f, err := s.fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = fill(func(frames []byte) error {
		n, err := f.Write(frames)
		wrote(int64(n))
		return err
	})
	if err == nil {
		err = f.SyncData()
	}
	return errors.Join(err, f.Close())
}

// Read emits a span's frames as [Span.Verify] does.
func (s *Dir) Read(group int, span *Span, emit func(frames []byte) error) error {
	for _, l := range []*segmentLog{s.log, s.copies} {
		if l.hasWhole(group, span.Blob) || l.has(group, span.Blob) && !s.Has(group, span.Extent) {
			return l.read(group, span, emit)
		}
	}
	f, err := s.fs.Open(s.file(group, span.Blob))
	if err != nil {
		return err
	}
	return span.verifyFile(f, 0, emit)
}

// verifyFile is [Span.Verify] for a file in which the blob's frames begin at start. It closes the file.
func (s *Span) verifyFile(f vfs.File, start int64, emit func(frames []byte) error) error {
	defer f.Close()
	return s.Verify(io.NewSectionReader(f, start+s.First*Frame, s.Len()), emit)
}

// Has reports whether the directory has a copy of e that is of the right length.
func (s *Dir) Has(group int, e catalog.Extent) bool {
	if s.inSegments(group, e.Blob) {
		return true
	}
	info, err := s.fs.Stat(s.file(group, e.Blob))
	return err == nil && info.Size() == Framed(e.Size)
}

func (s *Dir) inSegments(group int, blob catalog.Ticket) bool {
	return s.log.hasWhole(group, blob) || s.copies.hasWhole(group, blob)
}

// List returns a group's blobs, each with the length of its frames. One that is known to be torn is shorter than it should be.
func (s *Dir) List(group int) (map[catalog.Ticket]int64, error) {
	names, err := s.fs.List(s.group(group))
	blobs, total := map[catalog.Ticket]int64{}, int64(0)
	for _, name := range names {
		blob, err := catalog.ParseTicket(name)
		if err != nil {
			continue
		}
		if info, err := s.fs.Stat(s.file(group, blob)); err == nil {
			blobs[blob], total = info.Size(), total+info.Size()
		}
	}
	s.sizes[group].Store(total)
	err = errors.Join(err, s.log.forgetLost(), s.copies.forgetLost())
	for _, e := range append(s.log.list(group), s.copies.list(group)...) {
		if s.inSegments(group, e.Blob) {
			blobs[e.Blob] = Framed(e.Size)
		} else if blobs[e.Blob] == 0 {
			blobs[e.Blob] = e.Size
		}
	}
	return blobs, err
}

// Remove deletes a blob. A missing one is no error.
func (s *Dir) Remove(group int, blob catalog.Ticket) error {
	s.copies.remove(group, blob)
	if s.log.remove(group, blob) {
		return nil // If it replaced a damaged file, the audit finds that.
	}
	info, err := s.fs.Stat(s.file(group, blob))
	if err == nil {
		s.sizes[group].Add(-info.Size())
		err = s.fs.Remove(s.file(group, blob))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// InSegment reports whether the directory has a blob, and keeps it in a segment of small ones.
func (s *Dir) InSegment(group int, blob catalog.Ticket) bool {
	return s.log.has(group, blob)
}
