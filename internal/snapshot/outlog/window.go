package outlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// maxSpan is about how far into its file a log gets. Its offsets only grow, and no file system has files of any size.
const maxSpan = 1 << 40

// baseMagic begins a file whose base is not 0, and the base follows. No page of records begins with two zeros and goes on.
const baseMagic = "\x00\x00base"

// A window is a file that holds a log from the offset base on. Its methods take the log's offsets.
type window struct {
	file *os.File
	base int64
}

// openWindow also returns where the log ends.
func openWindow(path string, flag int) (w window, end int64, err error) {
	if w.file, err = os.OpenFile(path, os.O_RDWR|flag, 0o600); err != nil {
		return w, 0, err
	}
	header := make([]byte, len(baseMagic)+8)
	if _, err = w.file.ReadAt(header, 0); err == nil || errors.Is(err, io.EOF) {
		end, err = w.file.Seek(0, io.SeekEnd)
	}
	if err != nil {
		w.file.Close()
		return w, 0, err
	}
	if base, ok := bytes.CutPrefix(header, []byte(baseMagic)); ok {
		w.base = int64(binary.LittleEndian.Uint64(base))
	}
	return w, w.base + end, nil
}

// ReadAt gives zeros for what lies before the window, as for a hole.
func (w window) ReadAt(p []byte, off int64) (int, error) {
	n := int(min(max(w.first()-off, 0), int64(len(p))))
	if clear(p[:n]); n == len(p) {
		return n, nil
	}
	more, err := w.file.ReadAt(p[n:], off+int64(n)-w.base)
	return n + more, err
}

func (w window) WriteAt(p []byte, off int64) (int, error) { return w.file.WriteAt(p, off-w.base) }
func (w window) truncate(end int64) error                 { return w.file.Truncate(end - w.base) }

// first returns the first offset that the file can hold.
func (w window) first() int64 {
	if w.base == 0 {
		return 0
	}
	return w.base + page.Size
}

// free gives back the disk space of r.
func (w window) free(r page.Range) error {
	start := max(int64(r.Start), w.first())
	if start >= int64(r.End) {
		return nil
	}
	return unix.Fallocate(int(w.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start-w.base, int64(r.End)-start)
}

// slide replaces the file at path with one that begins near first, and holds only the ranges in keep. It does nothing until that is due.
func (w *window) slide(path string, first int64, keep page.Ranges) error {
	if first-w.base < maxSpan {
		return nil
	}
	file, err := os.OpenFile(path+slidingSuffix, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	next := window{file, int64(page.Floor(uint64(first))) - page.Size} // The header has a page of its own.
	return w.replace(path, next, next.fill(*w, keep))
}

// fill gives a new window its header, and some ranges of another.
func (w window) fill(from window, keep page.Ranges) (err error) {
	if w.base != 0 {
		_, err = w.file.Write(binary.LittleEndian.AppendUint64([]byte(baseMagic), uint64(w.base)))
	}
	for _, r := range keep {
		if start := max(int64(r.Start), w.first()); err == nil && start < int64(r.End) {
			_, err = io.Copy(io.NewOffsetWriter(w, start), io.NewSectionReader(from, start, int64(r.End)-start))
		}
	}
	return err
}

// replace puts next at path in place of w, or removes it if filling it has failed with err.
func (w *window) replace(path string, next window, err error) error {
	if err == nil {
		err = os.Rename(next.file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, next.file.Close(), os.Remove(next.file.Name()))
	}
	w.file.Close()
	*w = next
	return nil
}

// slidingSuffix names the next file while it is filled. It ends as a spool's name does, so that nobody takes it for a log.
const slidingSuffix = ".next" + SpoolSuffix
