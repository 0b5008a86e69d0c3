package fds

import (
	"bytes"
	"math"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// The kernel makes the text of a file in /proc or /sys as it is read, and no call puts the old text back.
// An offset would lead to another place in the new text, so a cut notes the line that is being read, and a restore finds its like.

// A TextPlace is how far such a text has been read.
type TextPlace struct {
	// Line is the last that has been begun, and Read is how many of its bytes have been read.
	// Without it the reader is at the end: of the lines about Mapping, or else of the text.
	Line []byte `cbor:",omitempty"`
	Read int    `cbor:",omitempty"`
	// Mapping is the address of the record that holds the line, in a text with many lines for each mapping.
	Mapping uint64 `cbor:",omitempty"`
}

// A window is the kernel's buffer of a text: whole records, and stale bytes behind them.
type window struct {
	text         []byte
	from, unread int
	index        uint64
}

// windowOf fails unless d is such a file and has been read from, and the kernel shows its buffer.
func windowOf(d *description, link string) (w window, ok bool) {
	if d.Pos == 0 || d.address == 0 || !strings.HasPrefix(link, "/proc/") && !strings.HasPrefix(link, "/sys/") {
		return w, false
	}
	var r kernel.Reader
	seq := r.Struct("seq_file", r.Field("file", d.address, "private_data"))
	if seq.Number("file") != d.address || int64(seq.Number("read_pos")) != d.Pos {
		return w, false
	}
	w = window{r.Block(seq.Number("buf"), int(seq.Number("size"))), int(seq.Number("from")), int(seq.Number("count")), seq.Number("index")}
	return w, r.Err == nil && w.from <= len(w.text)
}

// line returns the bounds of the last line that has been begun, or else of the first.
func (w window) line() (begins, ends int) {
	begins = bytes.LastIndexByte(w.text[:max(w.from-1, 0)], '\n') + 1
	return begins, begins + bytes.IndexByte(w.text[begins:], '\n') + 1
}

// spent reports whether the buffer tells nothing of the place. That is so at the text's end, and after a seek to the end of a record.
func (w window) spent() bool { return w.from == 0 && w.unread == 0 }

// pastMappings reports whether a list of mappings has been read to its end.
func (w window) pastMappings() bool { return w.unread == 0 && w.index == math.MaxUint64 }

// notePlace fills in how far d has been read, if it is such a file. fd is a copy.
func (d *description) notePlace(fd int, link string) {
	switch w, ok := windowOf(d, link); {
	case !ok:
	case mapsName.MatchString(link):
		d.MapsLine = w.mapsLine()
	case strings.HasSuffix(link, "/smaps"):
		d.Text = w.placeAmongMappings()
	case !w.spent():
		d.Text = w.place()
	default:
		// A read into no memory tells the two apart. It takes nothing, and leaves the next record in the buffer as any short read may.
		if _, _, errno := unix.Syscall6(unix.SYS_PREAD64, uintptr(fd), 0, 1, uintptr(d.Pos), 0, 0); errno == 0 {
			d.Text = &TextPlace{}
		} else if w, ok = windowOf(d, link); ok && !w.spent() {
			d.Text = w.place()
		}
	}
}

// place returns nil for a text that is not made of lines.
func (w window) place() *TextPlace {
	begins, ends := w.line()
	if ends == begins || ends < w.from {
		return nil
	}
	return &TextPlace{Line: bytes.Clone(w.text[begins:ends]), Read: w.from - begins}
}

func (w window) placeAmongMappings() *TextPlace {
	p := w.place()
	if p == nil || w.pastMappings() {
		return &TextPlace{}
	}
	_, ends := w.line()
	for line := range bytes.Lines(w.text[:ends]) {
		if start, ok := startOf(line); ok {
			p.Mapping = start
		}
	}
	if w.spent() {
		p.Line = nil
	}
	return p
}

// offset returns the place in a new text. was is its offset in the old one.
func (p *TextPlace) offset(text []byte, was int) int {
	distance := func(at int) int { return max(at-was, was-at) }
	at, ends := 0, len(text)
	if p.Mapping != 0 {
		at, ends = recordOf(text, p.Mapping)
	}
	if p.Line == nil {
		return ends
	}
	best, likest := ends, -1
	for line := range bytes.Lines(text[at:ends]) {
		here, likeness := at+p.column(line), alike(p.Line, line)
		if likeness > likest || likeness == likest && distance(here) < distance(best) {
			best, likest = here, likeness
		}
		at += len(line)
	}
	return best
}

// recordOf returns the bounds of the lines about the mapping at start. If it is gone, they are empty and in its place.
func recordOf(text []byte, start uint64) (begins, ends int) {
	found := false
	for line := range bytes.Lines(text) {
		if address, ok := startOf(line); ok && address > start {
			break
		} else if ok && address == start {
			found = true
		}
		if ends += len(line); !found {
			begins = ends
		}
	}
	return begins, ends
}

// alike counts the words that two lines have in the same places. The first, which is mostly a key, counts for more.
func alike(a, b []byte) (n int) {
	const key = 3
	these, those := bytes.Fields(a), bytes.Fields(b)
	for i := range min(len(these), len(those)) {
		if same := bytes.Equal(these[i], those[i]); same && i == 0 {
			n += key
		} else if same {
			n++
		}
	}
	return n
}

var word = regexp.MustCompile(`\S+`)

// inWord reports whether text begins with a word's byte.
func inWord(text []byte) bool { return word.Match(text[:min(len(text), 1)]) }

// column returns where in a new line to go on. The reader then has the new line or the old one,
// or failing that as many words, and as many more bytes of one that it has begun.
func (p *TextPlace) column(line []byte) int {
	read, rest := p.Line[:p.Read], p.Line[p.Read:]
	switch {
	case len(rest) == 0:
		return len(line)
	case len(read) == 0:
		return 0
	case bytes.HasPrefix(line, read) && (inWord(read[len(read)-1:]) || !inWord(rest) || inWord(line[len(read):])):
		return len(read) // A word that was next stays so, as an earlier restore may have left the reader inside it.
	case bytes.HasSuffix(line, rest):
		return len(line) - len(rest)
	}
	left, words := word.FindAllIndex(rest, -1), word.FindAllIndex(line, -1)
	if len(left) == 0 || len(words) == 0 {
		return len(line) - 1
	}
	next := words[max(len(words)-len(left), 0)]
	switch {
	case left[0][0] > 0:
		return max(next[0]-1, 0)
	case inWord(read[len(read)-1:]):
		return max(next[1]-left[0][1], next[0])
	}
	return next[0]
}

// readUpTo moves fd to the place that offset finds in its text. It reads, since a seek would not show what it has passed.
// The text of a process that has gone is empty.
func readUpTo(fd int, begin func() []byte, offset func(text []byte) int) {
	const tries = 4 // Each makes the text anew, and its counters may have grown by a digit.
	for range tries {
		text := readAnew(fd, -1, begin)
		at := offset(text)
		if at == len(text) {
			return
		}
		again := readAnew(fd, at, begin)
		if bytes.LastIndexByte(again, '\n') == bytes.LastIndexByte(text[:at], '\n') {
			return
		}
	}
}

// readAnew returns the first size bytes of a text, or for -1 all of it. begin, unless it is nil, reads the first byte, which makes the text.
func readAnew(fd, size int, begin func() []byte) (text []byte) {
	_, _ = unix.Seek(fd, 0, unix.SEEK_SET) // The read fails too.
	if begin != nil && size != 0 {
		text = begin()
	}
	for piece := make([]byte, 16<<10); len(text) != size; {
		if size >= 0 {
			piece = piece[:min(len(piece), size-len(text))]
		}
		n, _ := unix.Read(fd, piece)
		if n <= 0 {
			break
		}
		text = append(text, piece[:n]...)
	}
	return text
}

// withSubject calls f. If Descs[i] is a thread's status, it passes a function by which that thread reads the first byte,
// so that the text shows it running.
func (r *Restorer) withSubject(i int, f func(begin func() []byte)) {
	if t := r.subjectOf(i); t != nil {
		if given, err := t.Table().GiveFDs([]int{r.copies[i]}); err == nil { // Its table may be full.
			defer script.Close(t.Table(), given) // The release notices a thread that has gone.
			f(func() []byte {
				first := make([]byte, 1)
				n, _ := t.CallUnmasked(unix.SYS_READ, given[0], first, 1) // Otherwise the worker reads it.
				return first[:n]
			})
			return
		}
	}
	f(nil)
}

func (r *Restorer) subjectOf(i int) *tracee.Thread {
	if d := &r.state.Descs[i]; d.Text.Line == nil || !strings.HasSuffix(string(r.opener.File(d.File).Path), "/status") {
		return nil
	}
	var k kernel.Reader
	pid := k.Field("proc_inode", k.Container("proc_inode", "vfs_inode", k.Field("file", k.File(r.copies[i]), "f_inode")), "pid")
	tid := pidns.HostPID(k.Number(k.Struct("pid", pid).At("numbers"), 4))
	for _, p := range r.procs {
		if at := slices.IndexFunc(p.Threads, func(t *tracee.Thread) bool { return t.Tid == tid }); at >= 0 {
			return p.Threads[at]
		}
	}
	return nil
}

// FindPlaces moves each half-read text to its place. It comes last in a restore, as that makes the text that is read next.
func (r *Restorer) FindPlaces() {
	for _, i := range r.ofKind(KindFile) {
		d := &r.state.Descs[i]
		_, entry := r.opener.File(d.File).Process()
		switch {
		case d.Text != nil:
			r.withSubject(i, func(begin func() []byte) {
				readUpTo(r.copies[i], begin, func(text []byte) int { return d.Text.offset(text, int(d.Pos)) })
			})
		case entry == "/stat" && d.Pos != 0: // The worker has served this one line. Its numbers may have grown by some digits.
			const digits = 16
			readUpTo(r.copies[i], nil, func(line []byte) int {
				if int(d.Pos)+digits >= len(line) {
					return len(line)
				}
				return int(d.Pos)
			})
		}
	}
}
