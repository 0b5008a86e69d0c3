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

// addresses returns those of the replacements' first instructions.
func addresses() (clock, usage, ticks, plain unsafe.Pointer)

const endMark = stub.EndMark //nolint:unused // Assembly uses it.

// machineCode returns the replacements, and where each starts. A saved thread may be anywhere
// in them, so a release that changes them must use another mark and address.
var machineCode = sync.OnceValues(func() (code []byte, starts [4]int) {
	clock, usage, ticks, plain := addresses()
	for i, start := range []unsafe.Pointer{clock, usage, ticks, plain} {
		starts[i], code = len(code), append(code, stub.CodeAt(start)...)
	}
	return code, starts
})
