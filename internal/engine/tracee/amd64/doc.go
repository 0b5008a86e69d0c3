// Package amd64 knows the processor: what a stopped thread's registers say of its system call, and how to write the
// few instructions that run in a tracee. It makes no system call.
package amd64

import "encoding/binary"

var le = binary.LittleEndian
