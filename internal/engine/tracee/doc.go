// Package tracee stops process trees with ptrace and runs system calls in them.
//
// The caller may die at any instant without a program noticing, because another process does
// the tracing for it: see server.go. Programs outlive the death of that one too.
// A thread is only
// ever pointed at code that ends by putting its signal mask and registers back,
// and none of it is written to the program's own memory. That code lies in the unused
// tail of the vDSO, or in a scratch mapping that lasts until the release.
//
// A stop does not show in the results of system calls: see restart.go, transfer.go and order.go.
//
// The kernel takes ptrace requests only from the thread that attached. A [Group]
// therefore spreads its threads over a few tracer threads, which end with it.
// Exported methods may be called from any goroutine.
//
// Lock order: a tracer runs one job at a time, and a job may take stopper.threadsMu, or
// Group.lonely and then space.mu.
package tracee

import (
	"fmt"

	"github.com/stet-run/stet/internal/engine/obstacle"
)

// errGone is the error for a thread that was killed while it was held.
var errGone = fmt.Errorf("thread was killed: %w", obstacle.Busy)

// An UnsupportedError names state that cannot be saved.
type UnsupportedError struct{ What string }

func (e *UnsupportedError) Error() string { return "cannot save " + e.What }

// Unsupported returns an [*UnsupportedError] for the state that the arguments describe.
func Unsupported(format string, args ...any) error {
	return &UnsupportedError{What: fmt.Sprintf(format, args...)}
}
