package stub

import "unsafe"

// initMain is init's whole program. It never runs in this process.
func initMain() //nolint:unused // Assembly takes its address.

// initAddress returns the address of initMain's first instruction.
func initAddress() unsafe.Pointer

// endMark follows initMain's last instruction.
const endMark = 0x646e652d74657473

// machineCode returns the instructions of initMain, which refer to nothing outside it.
func machineCode() []byte {
	start, n := initAddress(), 0
	for *(*uint64)(unsafe.Add(start, n)) != endMark {
		n++
	}
	return unsafe.Slice((*byte)(start), n)
}
