package fds

import (
	"bytes"
	"math"
	"os"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// Runtimes read /proc/self/maps in pieces as they start, and expect whole lines. A restored
// process has other mappings of the engine's, so an offset in that text would lead elsewhere.

var mapsName = regexp.MustCompile(`^/proc/\d+(/task/\d+)?/maps$`)

// A MapsLine is how far a list of mappings has been read.
type MapsLine struct {
	// Start is the address of the last mapping that has been begun, or the highest of all at the end of the list.
	Start uint64
	// Read, if not zero, is the bytes of its line that have been read. Once the device, whose width
	// may change, is among those, Left counts the others instead.
	Read, Left int `cbor:",omitempty"`
}

// mapsLineOf returns nil unless d is such a list, and the kernel shows its buffer.
func mapsLineOf(d *description, fd int, link string) *MapsLine {
	var fs unix.Statfs_t
	if d.Pos == 0 || !mapsName.MatchString(link) || unix.Fstatfs(fd, &fs) != nil || fs.Type != unix.PROC_SUPER_MAGIC {
		return nil
	}
	var r kernel.Reader
	seq := r.Struct("seq_file", r.Field("file", d.address, "private_data"))
	from, ended := int(seq.Number("from")), seq.Number("count") == 0 && seq.Number("index") == math.MaxUint64
	text := r.Block(seq.Number("buf"), int(seq.Number("size")))
	switch {
	case r.Err != nil || int64(seq.Number("read_pos")) != d.Pos || from > len(text):
		return nil
	case ended:
		return &MapsLine{Start: math.MaxUint64}
	case from == 0: // A seek has stopped behind the buffer's only line.
		from = bytes.IndexByte(text, '\n') + 1
	}
	begins := bytes.LastIndexByte(text[:max(from-1, 0)], '\n') + 1
	start, ok := startOf(text[begins:])
	ends := begins + bytes.IndexByte(text[begins:], '\n') + 1
	if !ok || ends < from {
		return nil
	}
	const fieldsBeforeDevice = 3
	if bytes.Count(text[begins:from], []byte(" ")) < fieldsBeforeDevice {
		return &MapsLine{Start: start, Read: from - begins}
	}
	return &MapsLine{Start: start, Left: ends - from}
}

func startOf(line []byte) (uint64, bool) {
	digits, _, _ := bytes.Cut(line, []byte("-"))
	start, err := strconv.ParseUint(string(digits), 16, 64)
	return start, err == nil
}

// offset returns that place in the new description fd. The text of a process that has gone is empty.
func (l *MapsLine) offset(fd int) (at int64) {
	text, _ := os.ReadFile(fileref.SelfLink(fd))
	var begins int
	for line := range bytes.Lines(text) {
		if start, _ := startOf(line); start > l.Start {
			break
		}
		if at = int64(begins + max(len(line)-l.Left, 0)); l.Read != 0 {
			at = int64(begins + min(l.Read, len(line)))
		}
		begins += len(line)
	}
	return at
}
