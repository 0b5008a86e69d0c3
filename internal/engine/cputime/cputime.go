// Package cputime keeps the processor-time clocks of restored processes from going back.
//
// The kernel starts them at zero and has no call to set them. So a restore points the three functions
// by which the C library reads them, and Go's one, at replacements, which add the time used on earlier hosts. Those
// and their table lie in the process's memory, and are saved like any other. A new program starts without.
// Others add the time that a child had used: see waits.go.
// See journal/what-programs-read-of-themselves.md.
package cputime

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/seccomp"
)

// Usage is processor time. User and System are at least what getrusage has reported.
type Usage struct {
	_                   struct{} `cbor:",toarray"`
	Total, User, System time.Duration
}

// Plus returns the sum of two.
func (u Usage) Plus(v Usage) Usage {
	return Usage{Total: u.Total + v.Total, User: u.User + v.User, System: u.System + v.System}
}

// The kinds of clock. With an id shifted by kindBits, one makes the key of an entry.
const (
	ofUnreaped, ofProcess, ofThread, ofChildren = 0, 1, 2, 3
	kindBits                                    = 2
)

// A Past is what the clocks of a process showed at a cut, apart from what the replacements had added.
type Past struct {
	Process, Children Usage
	Threads           map[pidns.ActorPID]Usage
}

// A Process is what is known of a restored one. All its ids are those of its own pid namespace.
type Process struct {
	Past
	Library Library
	Users   Users
	// Places describes its own threads.
	Places []ThreadPlace
	// Unreaped has the past of each child by its id, with that of all its descendants.
	Unreaped map[pidns.ActorPID]Usage
	// Filters are those of all its users.
	Filters seccomp.Filters
}

// Carry has the clocks of a restored process go on from its past. Those of one that has no room for that,
// or whose filter ties their calls to its own code, start afresh.
func Carry(p *tracee.Process, saved Process) error {
	if saved.isPinned(p.Threads[0].Regs.Rip) {
		return nil
	}
	if err := carry(p, saved); !errors.Is(err, errForeign) {
		return err
	}
	return nil
}

func carry(p *tracee.Process, saved Process) error {
	lib := saved.Library
	vdso, err := vdsoClock(p)
	if errors.Is(err, tracee.ErrNoVDSO) { // Valgrind, which unmaps it, runs no code that it has not seen mapped.
		return nil
	} else if err != nil {
		return err
	}
	var restores uint64
	var old []entry
	a, err := findAnnex(p)
	if err == nil {
		restores, old, err = a.readTable(p)
	}
	if err != nil {
		return err
	}
	pid := pidns.ActorPID(p.OwnPid())
	if p.Threads[0].Status.Depth > 0 && !a.belongsTo(p, pid) { // A fork has its parent's table, and in a new pid namespace may have its id too.
		clear(old)
	}
	reaps := len(saved.Unreaped) > 0 && saved.mayProbeChildren() && a.letWrite(p)
	if !reaps {
		saved.Unreaped = nil
	}
	entries := saved.entries(pid, old)
	runs, starts := machineCode()
	replacement := func(i int) uint64 { return a.at(starts[i]) }
	readers := [3]uint64{replacement(clockGettimeIndex), replacement(getrusageWithGoneIndex), replacement(timesWithGoneIndex)}
	plain := replacement(plainCallIndex)
	if lib.errno == 0 {
		plain = replacement(bareCallIndex)
	}
	header := amd64.Words(restores+1, vdso, cmp.Or(lib.syscall, plain), lib.errno)
	entries = entries[:min(len(entries), (selfAt-entriesAt)/entrySize-1)]
	// A thread may be in the middle of the old table, so nothing of that is left behind the end.
	table, _ := binary.Append(header, binary.LittleEndian, append(entries, make([]entry, max(len(old)-len(entries), 1))...)) // Their size is fixed.
	contents := map[uint64][]byte{codeAt: []byte(mark), headerAt: table, selfAt: amd64.Words(uint64(pid))}
	for at, code := range runs {
		if contents[at] = a.relocate(code); !saved.passes(unix.SYS_GETTID, 0) {
			contents[at] = withoutGettid(contents[at])
		}
	}
	for at, data := range contents {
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
		if err := divert(p, saved.Users, function, spare, a.at(undoAt+uint64(i*undoSize)), readers[i]); err != nil {
			return err
		}
	}
	if reaps {
		if err := divertWaits(p, a, lib, saved.Users.Threads); err != nil {
			return err
		}
	}
	if lib.golang == 0 {
		return nil
	}
	return divertGo(p, a, saved.Users, lib.golang, replacement(goWaitIndex), readers)
}

// entries returns the table of the process with that id, given the last one. Those that matter most come first.
func (p Process) entries(pid pidns.ActorPID, last []entry) (entries []entry) {
	old := map[uint64]Usage{}
	for _, e := range last {
		old[e.Key] = e.Usage
	}
	add := func(id pidns.ActorPID, kind int, u Usage) {
		key := uint64(int(id)<<kindBits | kind)
		entries = append(entries, entry{key, u.Plus(old[key])})
	}
	if _, own := old[uint64(int(pid)<<kindBits|ofProcess)]; !own { // A fork has its parent's table.
		last = nil
	}
	children, gone := childEntries(p.Unreaped, last)
	add(pid, ofProcess, p.Process)
	add(pid, ofChildren, p.Children.Plus(gone))
	for tid, u := range p.Threads {
		add(tid, ofThread, u)
	}
	return slices.Concat(entries, children, threadEntries(p.Places, p.Library.functions != [3]uint64{}))
}
