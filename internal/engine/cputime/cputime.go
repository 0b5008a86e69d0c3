// Package cputime keeps the processor-time clocks of restored processes from going back.
//
// The kernel starts them at zero and has no call to set them. So a restore points the three functions
// by which the C library reads them, and Go's one, at replacements, which add the time used on earlier hosts. Those
// and their table lie in the process's memory, and are saved like any other. A new program starts without.
// See journal/what-programs-read-of-themselves.md.
package cputime

import (
	"cmp"
	"encoding/binary"
	"errors"
	"time"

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

// Carry has the clocks of a restored process go on from past.
func Carry(p *tracee.Process, users Users, lib Library, past Past) error {
	vdso, err := vdsoClock(p)
	if errors.Is(err, tracee.ErrNoVDSO) { // Valgrind, which unmaps it, runs no code that it has not seen mapped.
		return nil
	} else if err != nil {
		return err
	}
	var restores uint64
	var old map[uint64]Usage
	a, err := findAnnex(p)
	if err == nil {
		restores, old, err = a.readTable(p)
	}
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
	replacement := func(i int) uint64 { return a.at(replacementsAt) + uint64(starts[i]) }
	plain := replacement(plainIndex)
	if lib.errno == 0 {
		plain = replacement(bareIndex)
	}
	header := tracee.Words(restores+1, vdso, cmp.Or(lib.syscall, plain), lib.errno)
	entries = entries[:min(len(entries), (selfAt-entriesAt)/entrySize-1)]
	table, _ := binary.Append(header, binary.LittleEndian, append(entries, entry{})) // Their size is fixed.
	for at, data := range map[uint64][]byte{codeAt: []byte(mark), replacementsAt: a.relocate(code), headerAt: table, selfAt: tracee.Words(uint64(p.NSPid))} {
		if _, err := p.WriteAt(data, int64(a.at(at))); err != nil {
			return err
		}
	}
	for i, function := range lib.functions {
		if function == 0 {
			continue
		}
		var spare uint64
		if lib.spare != 0 {
			spare = lib.spare + uint64(i*jumpSize)
		}
		if err := divert(p, users, function, spare, replacement(i)); err != nil {
			return err
		}
	}
	if lib.golang == 0 {
		return nil
	}
	return divertGo(p, a, users, lib.golang, replacement(goIndex), [3]uint64{replacement(0), replacement(1), replacement(2)})
}
