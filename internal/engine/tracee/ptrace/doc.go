// Package ptrace carries requests to the thread that the kernel knows as the tracer: the caller's own ([Direct]), or
// one of the ptrace server's ([Relay]). The server is a helper process, which outlives the worker and releases what that held.
//
// It knows nothing of trees, or of what a request is for. One goroutine at a time may use a port.
package ptrace

import "encoding/binary"

var le = binary.LittleEndian
