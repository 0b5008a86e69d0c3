package fds

import (
	"bytes"
	"cmp"
	"math"
	"os"
	"regexp"
	"strconv"

	"github.com/stet-run/stet/internal/engine/fileref"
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

// mapsLine returns the place in such a list, or nil.
func (w window) mapsLine() *MapsLine {
	if w.pastMappings() {
		return &MapsLine{Start: math.MaxUint64}
	}
	begins, ends := w.line()
	text, from := w.text, cmp.Or(w.from, ends) // A seek may have stopped behind the buffer's only line.
	start, ok := startOf(text[begins:])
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
