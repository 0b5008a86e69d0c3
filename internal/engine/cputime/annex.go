package cputime

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/detour"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// The page of code is followed by a header, and then by entries up to one whose key is 0. These are their addresses in the first of [Places].
const (
	codeAt   = restart.Annex
	headerAt = codeAt + page.Size
	// The words of the header. Restores counts them, so that a call which one has interrupted starts again.
	restoresAt, vdsoAt, syscallAt, entriesAt = headerAt, headerAt + 8, headerAt + 16, headerAt + 32
	errnoAt                                  = headerAt + 24
	entrySize                                = 32
	// The replacements leave the first half of their page to those of earlier releases, in which a thread may still be.
	replacementsAt = codeAt + page.Size/2
	// Those take under half of that. The rest has one more replacement, the address that aroundWait4 calls, and what undoes the beginning of each function.
	overflowAt    = codeAt + page.Size/4
	cancellableAt = undoAt - 8
	undoSize      = detour.Longest + 2*jumpSize
	undoAt        = replacementsAt - 3*undoSize
	// childrenAt is the second entry, which is always that of the children which have been reaped.
	childrenAt = entriesAt + entrySize //nolint:unused // Assembly uses it.
	// selfAt has the process's id, in a page after the table that a fork does not get.
	selfAt    = codeAt + restart.AnnexSize
	placeSize = selfAt + page.Size - codeAt
	mark      = "stetcpu1"
)

// secondPlace lies just below position-independent programs, where the sanitizers that reserve the first leave room.
const secondPlace = 0x5520_0000_0000

// Places is where a process may have the replacements and their table.
var Places = page.Ranges{{Start: codeAt, End: codeAt + placeSize}, {Start: secondPlace, End: secondPlace + placeSize}}

type entry struct {
	Key uint64
	Usage
}

// An annex is the start of the place that a process uses.
type annex uint64

// at returns its address for one in the first place.
func (a annex) at(addr uint64) uint64 { return addr - codeAt + uint64(a) }

// relocate returns the replacements' code for it.
func (a annex) relocate(code []byte) []byte {
	code = slices.Clone(code)
	for i := 0; i+8 <= len(code); i++ {
		if addr := binary.LittleEndian.Uint64(code[i:]); addr >= codeAt && addr <= selfAt {
			binary.LittleEndian.PutUint64(code[i:], a.at(addr))
		}
	}
	return code
}

var errForeign = errors.New("the program has something of its own there")

// findAnnex returns the one that earlier restores have left in the process, or else maps one.
func findAnnex(p *tracee.Process) (annex, error) {
	for _, r := range Places {
		head := make([]byte, len(mark))
		if _, err := p.ReadAt(head, int64(r.Start)); err == nil && string(head) == mark {
			return annex(r.Start), annex(r.Start).complete(p)
		}
	}
	for _, r := range slices.Backward(Places) { // A sanitizer that has yet to start would object to the first.
		if err := mapAt(p, r.Start, r.Len()); err == nil {
			return annex(r.Start), annex(r.Start).wipeOnFork(p)
		} else if !errors.Is(err, errForeign) {
			return 0, err
		}
	}
	return 0, errForeign
}

func mapAt(p *tracee.Process, addr, size uint64) error {
	_, err := p.Call(unix.SYS_MMAP, addr, size, unix.PROT_READ|unix.PROT_EXEC, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, -1, 0)
	return foreignIfRefused(err)
}

func foreignIfRefused(err error) error {
	if _, refused := errors.AsType[unix.Errno](err); refused {
		return errForeign
	}
	return err
}

// complete adds the page at selfAt to an annex that an earlier release has made.
func (a annex) complete(p *tracee.Process) error {
	first := make([]byte, 1)
	if _, err := p.ReadAt(first, int64(a.at(replacementsAt))); err != nil || first[0] != 0 {
		return err
	}
	if err := mapAt(p, a.at(selfAt), page.Size); err != nil {
		return err
	}
	return a.wipeOnFork(p)
}

func (a annex) wipeOnFork(p *tracee.Process) error {
	return foreignIfRefused(p.Run(inject.NewCall(unix.SYS_MADVISE, a.at(selfAt), page.Size, unix.MADV_WIPEONFORK)))
}

// belongsTo reports whether the table was written for the process with that id, and has not come to it by a fork.
func (a annex) belongsTo(p *tracee.Process, pid pidns.ActorPID) bool {
	word := make([]byte, 8)
	_, err := p.ReadAt(word, int64(a.at(selfAt)))
	return err == nil && binary.LittleEndian.Uint64(word) == uint64(pid)
}

// letWrite allows the process to change its table, and reports whether it may.
func (a annex) letWrite(p *tracee.Process) bool {
	return p.Run(inject.NewCall(unix.SYS_MPROTECT, a.at(headerAt), selfAt-headerAt, unix.PROT_READ|unix.PROT_WRITE)) == nil
}

// readTable returns what earlier restores have left in it.
func (a annex) readTable(p *tracee.Process) (restores uint64, entries []entry, err error) {
	chunk := make([]entry, page.Size/entrySize) // The header has an entry's size.
	for at := uint64(headerAt); at < codeAt+restart.AnnexSize; at += page.Size {
		raw := make([]byte, page.Size)
		if _, err := p.ReadAt(raw, int64(a.at(at))); err != nil {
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
				entries = append(entries, e)
			}
		}
	}
	return 0, nil, errForeign
}
