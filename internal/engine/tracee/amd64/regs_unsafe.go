package amd64

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// RegsSize is the size of the registers as ptrace passes them.
const RegsSize = int(unsafe.Sizeof(unix.PtraceRegs{}))

// RegsBytes returns the memory of regs, not a copy.
func RegsBytes(regs *unix.PtraceRegs) []byte { return (*[RegsSize]byte)(unsafe.Pointer(regs))[:] }
