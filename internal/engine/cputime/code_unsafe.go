package cputime

import (
	"sync"
	"unsafe"

	"github.com/stet-run/stet/internal/engine/stub"
)

// The replacements. They follow the C convention, and never run in this process.
func clockGettime() //nolint:unused // Assembly takes its address.
func getrusage()    //nolint:unused // The same.
func times()        //nolint:unused // The same.
func plainCall()    //nolint:unused // The same.
func bareCall()     //nolint:unused // The same.
func goCall()       //nolint:unused // The same, but for its convention.

// The indices of those that follow a library's three functions.
const plainIndex, bareIndex, goIndex = 3, 4, 5

// addresses returns those of the replacements' first instructions.
func addresses() (clock, usage, ticks, plain, bare, golang unsafe.Pointer)

const endMark = stub.EndMark //nolint:unused // Assembly uses it.

// machineCode returns the replacements, and where each starts. A saved thread may be anywhere
// in them, so a release that does more than add to them must put them at another address.
var machineCode = sync.OnceValues(func() (code []byte, starts [6]int) {
	clock, usage, ticks, plain, bare, golang := addresses()
	for i, start := range []unsafe.Pointer{clock, usage, ticks, plain, bare, golang} {
		starts[i], code = len(code), append(code, stub.CodeAt(start)...)
	}
	return code, starts
})
