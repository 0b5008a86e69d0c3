package cputime

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
)

// A replacement tells which thread runs it without a system call, by three signs. The thread pointer finds an entry. The C library
// gives that pointer to a later thread too, but then has another id behind it. A thread that clone has made without a pointer
// of its own has both of its parent's, but another stack.

// A ThreadPlace is where a thread was at a cut.
type ThreadPlace struct {
	Tid pidns.ActorPID
	// Pointer is its thread pointer, and ClearTid the address that the kernel clears at its end.
	Pointer, ClearTid uint64
	// Stack is the memory that its stack has, or may grow into.
	Stack page.Range
}

const (
	// pointerBit makes a key of a thread pointer.
	pointerBit = 63
	// listedKey follows those entries, so it is there only if all are. A worker of an earlier release leaves none.
	listedKey = 1 << 62
	// glibcID and muslID are how far behind the thread pointer those libraries keep the id. Only the first can be proved.
	glibcID, muslID = 0x2d0, 0x30
)

// threadEntries returns an entry for each thread pointer. In place of times it has the id with its place
// in the upper half, and the ends of the stack. Without a place it says that only the kernel can tell.
func threadEntries(threads []ThreadPlace, hasLibrary bool) (entries []entry) {
	if !mayReadThreadPointer() {
		return nil
	}
	users := map[uint64]int{}
	for _, t := range threads {
		users[t.Pointer]++
	}
	for _, t := range threads {
		var place int
		switch {
		case users[t.Pointer] > 1 || t.Pointer == 0:
		case t.ClearTid == t.Pointer+glibcID:
			place = glibcID
		case hasLibrary:
			place = muslID
		}
		signs := Usage{Total: time.Duration(place<<32 | int(t.Tid)), User: time.Duration(t.Stack.Start), System: time.Duration(t.Stack.End)}
		entries = append(entries, entry{1<<pointerBit | t.Pointer, signs})
	}
	return append(entries, entry{listedKey, Usage{Total: 1}})
}

var mayReadThreadPointer = sync.OnceValue(func() bool {
	const hwcap2, fsgsbase = 26, 2
	auxv, _ := unix.Auxv() // Without it, threads ask the kernel.
	return slices.ContainsFunc(auxv, func(pair [2]uintptr) bool { return pair[0] == hwcap2 && pair[1]&fsgsbase != 0 })
})
