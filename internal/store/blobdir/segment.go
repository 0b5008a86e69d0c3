package blobdir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

// A segment's file is records, each a header and a blob's frames. Once it is sealed, all the headers
// follow again, then their number and checksum. A header begins with the segment's salt, which is
// random and stands in the file's name, so that no blob's bytes can pass for one.
const (
	// HeaderSize is the length of a record's header.
	HeaderSize  = 44
	footerSize  = 8
	segmentName = "%012x-%016x"
)

var le = binary.LittleEndian

// A segment is a file of blobs.
type segment struct {
	serial, salt uint64
	// paged says that each record is padded to whole pages.
	paged bool

	// These are guarded by segmentLog.mu.
	entries []entry
	size    int64
	// live counts the bytes of the records that are indexed, or soon will be.
	live int64
	// dead has the paged records whose room is yet to be given back, and punched counts the bytes of those whose room has been.
	dead    []entry
	punched int64
	// since is when it was begun, or if it is sealed, when it was.
	since  time.Time
	sealed bool
}

// An entry is one record of a segment.
type entry struct {
	catalog.Extent
	group  int32
	offset uint32 // of its header
	// flawed says that a scan found it torn or damaged. It counts as no copy, but its good blocks can be read.
	flawed bool
}

func (e entry) length() int64 { return HeaderSize + Framed(e.Size) }

// room returns how much of the segment a record takes.
func (s *segment) room(e entry) int64 {
	if s.paged {
		return Paged(e.Size)
	}
	return e.length()
}

func newSegment(serial uint64, paged bool) *segment {
	return &segment{serial: serial, paged: paged, salt: rand.Uint64(), since: time.Now()}
}

func (s *segment) name() string { return fmt.Sprintf(segmentName, s.serial, s.salt) }

func (s *segment) appendHeader(to []byte, e entry) []byte {
	start := len(to)
	for _, word := range [...]uint64{s.salt, uint64(e.Blob.Node), e.Blob.Run, e.Blob.N, uint64(e.group)<<32 | uint64(e.Size)} {
		to = le.AppendUint64(to, word)
	}
	return le.AppendUint32(to, crc32.Checksum(to[start:], castagnoli))
}

func (s *segment) parseHeader(p []byte, offset int64) (_ entry, ok bool) {
	if len(p) < HeaderSize || le.Uint64(p) != s.salt || le.Uint32(p[40:]) != crc32.Checksum(p[:40], castagnoli) {
		return entry{}, false
	}
	blob := catalog.Ticket{Node: roster.NodeID(le.Uint64(p[8:])), Run: le.Uint64(p[16:]), N: le.Uint64(p[24:])}
	return entry{catalog.Extent{Blob: blob, Size: int64(le.Uint32(p[32:]))}, int32(le.Uint32(p[36:])), uint32(offset), false}, true
}

func (s *segment) trailer(entries []entry) (p []byte) {
	for _, e := range entries {
		p = s.appendHeader(p, e)
	}
	return le.AppendUint32(le.AppendUint32(p, uint32(len(entries))), crc32.Checksum(p, castagnoli))
}

// load finds the records of a segment that an earlier run wrote.
func (s *segment) load(f vfs.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	s.size, s.since, s.sealed = info.Size(), info.ModTime(), true
	if s.entries = s.readTrailer(f); s.entries != nil {
		s.entries = slices.DeleteFunc(s.entries, func(e entry) bool { return s.paged && s.wasPunched(f, e) })
		return nil
	}
	// What cannot be read counts as damaged, and is repaired from other nodes.
	s.entries = s.scan(readAround(f, s.size))
	return f.SyncData() // A killed process may have left them in the cache alone.
}

// readAround returns a file's bytes, with zeros for each page that cannot be read.
func readAround(f io.ReaderAt, size int64) []byte {
	data := make([]byte, size)
	n, _ := f.ReadAt(data, 0)
	for off := int64(n); off < size; {
		end := min(off/page*page+page, size)
		n, _ = f.ReadAt(data[off:end], off)
		clear(data[off+int64(n) : end])
		off = end
	}
	return data
}

func (s *segment) readTrailer(f io.ReaderAt) (entries []entry) {
	var footer [footerSize]byte
	if s.size < footerSize {
		return nil
	}
	if n, _ := f.ReadAt(footer[:], s.size-footerSize); n < footerSize {
		return nil
	}
	start := s.size - footerSize - int64(le.Uint32(footer[:]))*HeaderSize
	if start < 0 {
		return nil
	}
	headers := make([]byte, s.size-footerSize-start)
	if _, err := f.ReadAt(headers, start); err != nil || crc32.Checksum(headers, castagnoli) != le.Uint32(footer[4:]) {
		return nil
	}
	for offset := int64(0); len(headers) > 0; headers = headers[HeaderSize:] {
		e, ok := s.parseHeader(headers, offset)
		if !ok {
			return nil
		}
		entries, offset = append(entries, e), offset+s.room(e)
	}
	return entries
}

// scan returns the records whose headers are sound, wherever they lie.
func (s *segment) scan(data []byte) (entries []entry) {
	salt := le.AppendUint64(nil, s.salt)
	for at := 0; ; {
		skip := bytes.Index(data[at:], salt)
		if skip < 0 {
			return entries
		}
		at += skip
		e, ok := s.parseHeader(data[at:], int64(at))
		if end := at + int(e.length()); ok && end <= len(data) {
			e.flawed = Check(e.Blob, data[at+HeaderSize:end]) != nil
			entries, at = append(entries, e), end
		} else {
			at++
		}
	}
}

var errAbandoned = errors.New("the segment has failed")
