package blobdir

import (
	"bytes"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A badSector is a file of which one page cannot be read.
type badSector struct {
	vfs.File
	at int64
}

func (f badSector) ReadAt(p []byte, off int64) (int, error) {
	if off >= f.at+page || off+int64(len(p)) <= f.at {
		return f.File.ReadAt(p, off)
	}
	n, _ := f.File.ReadAt(p[:max(0, f.at-off)], off)
	return n, syscall.EIO
}

func TestAnUnreadablePageCostsAnUnsealedSegmentOnlyItsOwnRecord(t *testing.T) {
	f, err := vfs.NewMem().Create("segment", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	s := newSegment(1, false)
	for n := range uint64(3) {
		r := record(n, 3*page)
		s.appendHeader(r.Bytes[:0], entry{Extent: r.Extent})
		if _, err := io.Copy(f, bytes.NewReader(r.Bytes)); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.load(badSector{f, page}); err != nil {
		t.Fatal(err)
	}
	if e := s.entries; len(e) != 3 || !e[0].flawed || e[1].flawed || e[2].flawed {
		t.Errorf("it has the records %+v", e)
	}
}
