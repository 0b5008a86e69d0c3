package blobdir

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/store/catalog"
)

// This file has the segments whose records are whole pages. They are written past the page cache, and a deleted record's room
// is given back by punching a hole, so nothing is copied however unevenly they die. A file system that can do neither gets plain writes and compaction.

const page = 4096

// Paged returns the length of the [Record] of a large copy or a shard: its header, its frames and padding.
func Paged(size int64) int64 { return (HeaderSize + Framed(size) + page - 1) / page * page }

// Frames returns the part of the record's bytes that is for the blob's frames.
func (r Record) Frames() []byte { return r.Bytes[HeaderSize:][:Framed(r.Size)] }

// PutCopy durably stores a large blob whose record is [Paged]. Without room for it, it fails with [catalog.ErrFull].
func (s *Dir) PutCopy(r Record, why Purpose) error { return s.putPaged(s.copies, r, why) }

func (s *Dir) putPaged(l *segmentLog, r Record, why Purpose) error {
	if err := s.promise(r.Size, why); err != nil {
		return err
	}
	defer s.promised.Add(-Framed(r.Size))
	clear(r.Bytes[HeaderSize+Framed(r.Size):])
	return asFull(l.append(&l.young, []Record{r}))
}

// Shards are the blobs of a directory that belong to stripes. Its other methods see them only as room that is taken.
// In place of a group, each is filed under a bin below [roster.MaxGroups].
type Shards struct{ dir *Dir }

// Shards returns them.
func (s *Dir) Shards() Shards { return Shards{s} }

// Put is like [Dir.PutCopy]. The shard takes the place of any earlier one with its ticket.
func (s Shards) Put(r Record, why Purpose) error {
	r.repair = why == Repair
	why.part = true
	return s.dir.putPaged(s.dir.shards, r, why)
}

// Read is like [Dir.Read].
func (s Shards) Read(bin int, span *Span, emit func(frames []byte) error) error {
	return s.dir.shards.read(bin, span, emit)
}

// Has reports whether the directory has a shard.
func (s Shards) Has(bin int, blob catalog.Ticket) bool { return s.dir.shards.has(bin, blob) }

// HasWhole is Has, but for a shard that was found torn or damaged at the start.
func (s Shards) HasWhole(bin int, blob catalog.Ticket) bool { return s.dir.shards.hasWhole(bin, blob) }

// Vanished counts the shards that were dropped because something else had deleted their files.
func (s Shards) Vanished() int {
	l := s.dir.shards
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.vanished
}

// List returns a bin's shards, without asking the disk.
func (s Shards) List(bin int) []catalog.Extent { return s.dir.shards.list(bin) }

// ForgetLost drops the shards whose files something else has deleted.
func (s Shards) ForgetLost() error { return s.dir.shards.forgetLost() }

// Remove deletes a shard, if the directory has it.
func (s Shards) Remove(bin int, blob catalog.Ticket) { s.dir.shards.remove(bin, blob) }

// Used returns the bytes that they take.
func (s Shards) Used() int64 { return s.dir.shards.used() }

// Dead returns how many of those belong to no shard any more.
func (s Shards) Dead() int64 {
	l := s.dir.shards
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(0, l.size-l.indexed)
}

// setDirect says whether a file's writes pass by the page cache, where they can.
func setDirect(f vfs.File, direct bool) {
	flags := 0
	if direct {
		flags = unix.O_DIRECT
	}
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
}

func (t *tail) writeAt(p []byte, off int64) error {
	_, err := t.file.WriteAt(p, off)
	if t.paged && errors.Is(err, unix.EINVAL) { // The memory or the offset is not aligned as this disk needs.
		setDirect(t.file, false)
		_, err = t.file.WriteAt(p, off)
	}
	return err
}

// punch gives back the room of dead records, but for those of segments that are about to be deleted.
func (l *segmentLog) punch() {
	dead := map[*segment][]entry{}
	l.mu.Lock()
	for s := range l.segments {
		if len(s.dead) > 0 && (s.live > 0 || !s.sealed) {
			dead[s], s.dead = s.dead, nil
		}
	}
	l.mu.Unlock()
	for s, entries := range dead {
		freed := l.punchOut(s, entries)
		l.mu.Lock()
		if s.punched += freed; l.segments[s] {
			l.size -= freed
		}
		l.mu.Unlock()
	}
}

// punchOut returns how many bytes it has freed. It leaves the rest to compaction.
func (l *segmentLog) punchOut(s *segment, dead []entry) (freed int64) {
	info, err := l.fs.Stat(l.path(s))
	if err != nil || info.Sys() == nil {
		return 0
	}
	f, err := os.OpenFile(l.path(s), os.O_WRONLY, 0) // Package vfs would create it if it were gone.
	if err != nil {
		return 0
	}
	defer f.Close()
	slices.SortFunc(dead, func(a, b entry) int { return cmp.Compare(a.offset, b.offset) })
	for len(dead) > 0 {
		start := int64(dead[0].offset)
		end := start
		for ; len(dead) > 0 && int64(dead[0].offset) == end; dead = dead[1:] {
			end += s.room(dead[0])
		}
		if unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start) == nil {
			freed += end - start
		}
	}
	return freed
}

// wasPunched reports whether a record that the trailer lists has since lost its room. Only one with a hole in it is read.
func (s *segment) wasPunched(f vfs.File, e entry) bool {
	start := int64(e.offset)
	hole, err := unix.Seek(int(f.Fd()), start, unix.SEEK_HOLE)
	if err != nil || hole >= start+e.length() {
		return false
	} else if hole == start {
		return true
	}
	record := make([]byte, e.length())
	n, _ := f.ReadAt(record, start)
	return !slices.ContainsFunc(s.scan(record[:n]), func(e entry) bool { return !e.flawed })
}

// holes returns how many bytes of a file take no room.
func holes(f vfs.File) int64 {
	var info unix.Stat_t
	if unix.Fstat(int(f.Fd()), &info) != nil {
		return 0
	}
	return max(0, info.Size-info.Blocks*512)
}
