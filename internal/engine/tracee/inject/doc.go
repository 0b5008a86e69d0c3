// Package inject turns system calls into code and data for a tracee's memory, and reads their results from there.
// It makes no system call: package tracee writes a [Batch] and runs a thread through it.
//
// All such code ends by putting the thread's signal mask and registers back, so the tracer may die at any instant.
package inject

import "encoding/binary"

var le = binary.LittleEndian
