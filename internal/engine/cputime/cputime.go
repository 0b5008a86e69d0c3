// Package cputime keeps the processor-time clocks of restored processes from going back.
//
// The kernel starts them at zero and has no call to set them. So a restore points the three functions
// by which the C library reads them, and Go's one, at replacements, which add the time used on earlier hosts. Those
// and their table lie in the process's memory, and are saved like any other. A new program starts without.
// See journal/what-programs-read-of-themselves.md.
package cputime

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Usage is processor time. User and System are at least what getrusage has reported.
type Usage struct {
	_                   struct{} `cbor:",toarray"`
	Total, User, System time.Duration
}

// The kinds of clock. With an id shifted by kindBits, one makes the key of an entry.
const (
	ofProcess, ofThread, ofChildren = 1, 2, 3
	kindBits                        = 2
)

// A Past is what the clocks of a process showed at a cut, apart from what the replacements had added.
type Past struct {
	Process, Children Usage
	Threads           map[int]Usage
}

// The page of code is followed by a header, and then by entries up to one whose key is 0.
const (
	codeAt   = tracee.Annex
	headerAt = codeAt + page.Size
	// The words of the header. Restores counts them, so that a call which one has interrupted starts again.
	restoresAt, vdsoAt, syscallAt, entriesAt = headerAt, headerAt + 8, headerAt + 16, headerAt + 32
	errnoAt                                  = headerAt + 24
	entrySize                                = 32
	mark                                     = "stetcpu1"
)

type entry struct {
	Key uint64
	Usage
}

// Users are those who may be in the middle of a function that is to be replaced.
type Users struct {
	// Threads are all that share the memory. They must have their saved registers, which may be moved back to the start of a function.
	Threads []*tracee.Thread
	// SignalStacks holds the parts of their signal stacks that are in use, in whole words.
	SignalStacks []byte
}

// Carry has the clocks of a restored process go on from past.
func Carry(p *tracee.Process, users Users, lib Library, past Past) error {
	vdso, err := vdsoClock(p)
	if errors.Is(err, tracee.ErrNoVDSO) { // Valgrind, which unmaps it, runs no code that it has not seen mapped.
		return nil
	} else if err != nil {
		return err
	}
	restores, old, err := readTable(p)
	if errors.Is(err, errForeign) {
		return nil
	} else if err != nil {
		return err
	}
	var entries []entry
	add := func(id, kind int, u Usage) {
		key := uint64(id<<kindBits | kind)
		entries = append(entries, entry{key, Usage{Total: u.Total + old[key].Total, User: u.User + old[key].User, System: u.System + old[key].System}})
	}
	add(p.NSPid, ofProcess, past.Process)
	add(p.NSPid, ofChildren, past.Children)
	for tid, u := range past.Threads {
		add(tid, ofThread, u)
	}
	code, starts := machineCode()
	replacement := func(i int) uint64 { return codeAt + uint64(len(mark)+starts[i]) }
	plain := replacement(plainIndex)
	if lib.errno == 0 {
		plain = replacement(bareIndex)
	}
	header := tracee.Words(restores+1, vdso, cmp.Or(lib.syscall, plain), lib.errno)
	table, _ := binary.Append(header, binary.LittleEndian, append(entries, entry{})) // Their size is fixed.
	if _, err := p.WriteAt(append([]byte(mark), code...), codeAt); err != nil {
		return err
	}
	if _, err := p.WriteAt(table, headerAt); err != nil {
		return err
	}
	for i, function := range lib.functions {
		if function == 0 {
			continue
		}
		if err := divert(p, users.Threads, function, replacement(i)); err != nil {
			return err
		}
	}
	if lib.golang == 0 {
		return nil
	}
	return divertGo(p, users, lib.golang, replacement(goIndex), [3]uint64{replacement(0), replacement(1), replacement(2)})
}

var errForeign = errors.New("the program has something of its own there")

// readTable returns what earlier restores have left in the process, or else maps the memory for that.
func readTable(p *tracee.Process) (restores uint64, entries map[uint64]Usage, err error) {
	head := make([]byte, len(mark))
	if _, err := p.ReadAt(head, codeAt); err != nil {
		_, err := p.Call(unix.SYS_MMAP, codeAt, tracee.AnnexSize, unix.PROT_READ|unix.PROT_EXEC, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, -1, 0)
		if _, refused := errors.AsType[unix.Errno](err); refused {
			err = errForeign
		}
		return 0, nil, err
	}
	if string(head) != mark {
		return 0, nil, errForeign
	}
	entries = map[uint64]Usage{}
	chunk := make([]entry, page.Size/entrySize) // The header has an entry's size.
	for at := int64(headerAt); at < codeAt+tracee.AnnexSize; at += page.Size {
		raw := make([]byte, page.Size)
		if _, err := p.ReadAt(raw, at); err != nil {
			return 0, nil, fmt.Errorf("read the table of clocks: %w", err)
		}
		_, _ = binary.Decode(raw, binary.LittleEndian, chunk) // It fits.
		for i, e := range chunk {
			switch {
			case at == headerAt && i == 0:
				restores = e.Key
			case e.Key == 0:
				return restores, entries, nil
			default:
				entries[e.Key] = e.Usage
			}
		}
	}
	return 0, nil, errForeign
}

// jumpSize is that of MOV RAX, address; JMP RAX.
const jumpSize = 12

// divert makes a function jump to its replacement, unless a thread is in the middle of those bytes and cannot go back.
func divert(p *tracee.Process, threads []*tracee.Thread, function, to uint64) error {
	jump, have := slices.Concat([]byte{0x48, 0xb8}, tracee.Words(to), []byte{0xff, 0xe0}), make([]byte, 2*jumpSize)
	if _, err := p.ReadAt(have, int64(function)); err != nil || bytes.HasPrefix(have, jump) {
		return err
	}
	var inside []*tracee.Thread
	for _, t := range threads {
		if at := t.Regs.Rip - function; at > 0 && at < jumpSize {
			inside = append(inside, t)
		}
	}
	// One that begins with its system call has changed nothing yet that matters.
	bare := bytes.TrimPrefix(have, []byte{0xf3, 0x0f, 0x1e, 0xfa}) // ENDBR64
	if len(inside) > 0 && (bare[0] != 0xb8 || !bytes.HasPrefix(bare[5:], []byte{0x0f, 0x05})) {
		return nil
	}
	for _, t := range inside {
		t.Regs.Rip = function
	}
	_, err := p.WriteAt(jump, int64(function))
	return err
}
