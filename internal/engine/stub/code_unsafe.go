package stub

import "unsafe"

// initMain is init's whole program. It never runs in this process.
func initMain() //nolint:unused // Assembly takes its address.

// initAddress returns the address of initMain's first instruction.
func initAddress() unsafe.Pointer

// EndMark follows the last instruction of a function that is copied into actors.
const EndMark = 0x646e652d74657473

// CodeAt returns the instructions of such a function, which refer to nothing outside it.
func CodeAt(start unsafe.Pointer) []byte {
	n := 0
	for *(*uint64)(unsafe.Add(start, n)) != EndMark {
		n++
	}
	return unsafe.Slice((*byte)(start), n)
}

func machineCode() []byte { return CodeAt(initAddress()) }
