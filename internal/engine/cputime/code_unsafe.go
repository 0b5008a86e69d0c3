package cputime

import (
	"bytes"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/detour"
	"github.com/stet-run/stet/internal/engine/stub"
)

// The replacements. They follow the C convention, and never run in this process.
func clockGettime() //nolint:unused // Assembly takes its address.
func getrusage()    //nolint:unused // The same.
func times()        //nolint:unused // The same.
func plainCall()    //nolint:unused // The same.
func bareCall()     //nolint:unused // The same.
func goCall()       //nolint:unused // The same, but for its convention.
func threadID()     //nolint:unused // The same.
func afterWait4()   //nolint:unused // The same.

// The indices of those that follow a library's three functions.
const plainIndex, bareIndex, goIndex, threadIndex, waitIndex = 3, 4, 5, 6, 7

// addresses returns those of the replacements' first instructions.
func addresses() (clock, usage, ticks, plain, bare, golang, thread, wait unsafe.Pointer)

const endMark = stub.EndMark //nolint:unused // Assembly uses it.

// machineCode returns the replacements, and where each starts. A saved thread may be anywhere
// in them, so a release that does more than add to them must put them at another address.
var machineCode = sync.OnceValues(func() (code []byte, starts [8]int) {
	clock, usage, ticks, plain, bare, golang, thread, wait := addresses()
	for i, start := range []unsafe.Pointer{clock, usage, ticks, plain, bare, golang, thread, wait} {
		starts[i], code = len(code), append(code, stub.CodeAt(start)...)
	}
	// A call takes the place of one instruction of the same size, so that all others stay where they were.
	ask := []byte{0xb8, unix.SYS_GETTID, 0, 0, 0, 0x0f, 0x05}
	for at := range starts[plainIndex] {
		if bytes.HasPrefix(code[at:], ask) {
			copy(code[at:], detour.Branch(detour.Call, uint64(at), uint64(starts[threadIndex])))
		}
	}
	return code, starts
})
