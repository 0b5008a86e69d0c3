package sqlite

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A thread that is stopped between the fstat of an open and the link to its record has the numbers in its registers, in
// SQLite's frames on its stack, and perhaps in a new record.
//
// Each unixFile is allocated at the end of its Pager, whose address only SQLite knows, and which the caller of unixOpen needs
// afterwards. So that address is on the stack above the frames that matter, and below the program's.

// A Thread is the registers with which one goes on.
type Thread struct {
	Regs    *unix.PtraceRegs
	Vectors [][]byte
}

func (t Thread) general() []byte { return amd64.RegsBytes(t.Regs)[:15*word] }

const (
	// leastFrame is the room that unixOpen has for a path, and deepest how far below it a thread is looked for.
	leastFrame, deepest = 512, 16 << 10
	// largestPager bounds what lies before the unixFile.
	largestPager = 2 << 10
	// openAt is the offset of xOpen in an sqlite3_vfs.
	openAt = 40
)

// ErrOpening says that SQLite's copies of the numbers cannot be told from the program's.
var ErrOpening = errors.New("SQLite was in the middle of opening it")

// An opener is a thread, with as much of its stack as is surely SQLite's.
type opener struct {
	Thread
	frames []byte
}

func (p *Process) renumberOpening(h handle, all []handle) error {
	o, err := p.findOpener(h)
	if err != nil {
		return err
	}
	for w := range slices.Chunk(slices.Concat(o.general(), o.frames), word) {
		at := le.Uint64(w)
		linked := slices.ContainsFunc(all, func(h handle) bool { return h.record == at })
		if at-o.Regs.Rsp >= deepest && o.Regs.Rsp-at >= deepest && !linked && p.wordAt(at) == h.Was.Device {
			return ErrOpening // It may be a new record.
		}
	}
	for _, b := range append([][]byte{o.general(), o.frames}, o.Vectors...) {
		for w := range slices.Chunk(b, word) {
			switch le.Uint64(w) {
			case h.Was.Device:
				le.PutUint64(w, h.Is.Device)
			case h.Was.Inode:
				le.PutUint64(w, h.Is.Inode)
			}
		}
	}
	_, err = p.Memory.WriteAt(o.frames, int64(o.Regs.Rsp))
	return err
}

// findOpener fails in doubt. A stack may also have the Pager's address from an earlier call, in any frame's unused part.
func (p *Process) findOpener(h handle) (opener, error) {
	if !p.Code.Contains(p.wordAt(h.vfs + openAt)) { // A translation into Go keeps its frames elsewhere.
		return opener{}, ErrOpening
	}
	var found []opener
	for _, t := range p.Threads {
		stack, first, last := p.stackOf(t), 0, 0
		for at := leastFrame; at+word <= len(stack); at += word {
			if pager := le.Uint64(stack[at:]); pager < h.address && h.address-pager < largestPager && p.isVFS(p.wordAt(pager)) {
				if last = at; first == 0 {
					first = at
				}
			}
		}
		if first == 0 || !hasWord(t.general(), h.address) && !hasWord(stack[:last], h.address) {
			continue
		} else if hasWord(stack[first:last], h.Was.Device) {
			return opener{}, ErrOpening
		}
		found = append(found, opener{t, stack[:first]})
	}
	if len(found) != 1 {
		return opener{}, ErrOpening
	}
	return found[0], nil
}

func hasWord(b []byte, value uint64) bool {
	for w := range slices.Chunk(b, word) {
		if le.Uint64(w) == value {
			return true
		}
	}
	return false
}

// stackOf returns the innermost part of a thread's stack, or nothing.
func (p *Process) stackOf(t Thread) []byte {
	near := p.Writable.Intersect(page.Ranges{{Start: t.Regs.Rsp, End: t.Regs.Rsp + deepest}})
	if len(near) == 0 || near[0].Start != t.Regs.Rsp {
		return nil
	}
	stack := make([]byte, near[0].Len())
	n, _ := p.Memory.ReadAt(stack, int64(t.Regs.Rsp)) // It may end at a guard region.
	return stack[:max(n, 0)]
}
