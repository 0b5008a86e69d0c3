// Package tracee stops process trees with ptrace and runs system calls in them.
//
// The caller may die at any instant without a program noticing, because another process does
// the tracing for it: see server.go. Programs outlive the death of that one too.
// A thread is only
// ever pointed at code that ends by putting its signal mask and registers back,
// and none of it is written to the program's own memory. That code lies in the unused
// tail of the vDSO, or in a scratch mapping that lasts until the release.
//
// A stop does not show in the results of system calls: see package restart, and order.go.
//
// This package has what needs a thread's state as a tracee: stopping (stop.go, seize.go, sleepers.go, settle.go), driving
// it through calls (inject.go, flight.go) and releasing it (group.go). The packages below it know nothing of that state:
// ptrace is the transport, inject lays out calls, restart mends interrupted ones, and amd64 and seccomp serve those two.
//
// The kernel takes ptrace requests only from the thread that attached. A [Group]
// therefore spreads its threads over a few tracer threads, which end with it.
// Exported methods may be called from any goroutine.
//
// Lock order: a tracer runs one job at a time, and a job may take stopper.threadsMu, or
// Group.lonely and then space.mu.
package tracee

import (
	"encoding/binary"
	"errors"
	"fmt"
)

var le = binary.LittleEndian

// ErrBlocked says that an injected call has long been asleep, and not for a disk, a page or a processor.
var ErrBlocked = errors.New("the call blocks")

// An UnsupportedError names state that cannot be saved.
type UnsupportedError struct{ What string }

func (e *UnsupportedError) Error() string { return "cannot save " + e.What }

// Unsupported returns an [*UnsupportedError] for the state that the arguments describe.
func Unsupported(format string, args ...any) error {
	return &UnsupportedError{What: fmt.Sprintf(format, args...)}
}
