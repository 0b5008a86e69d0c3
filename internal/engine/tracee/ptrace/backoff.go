package ptrace

import (
	"time"

	"golang.org/x/sys/unix"
)

// A backoff paces a poll. The kernel has no wait for a tracee that takes a deadline.
type backoff struct{ Start time.Time }

// NewBackoff starts a poll.
func NewBackoff() backoff { return backoff{time.Now()} }

func (b backoff) Elapsed() time.Duration { return time.Since(b.Start) }

func (b backoff) Wait() {
	const spin = 30 * time.Microsecond
	if elapsed := b.Elapsed(); elapsed > spin {
		pause := unix.NsecToTimespec(int64(min(elapsed/4, 2*time.Millisecond)))
		_ = unix.Nanosleep(&pause, nil) // Waking early is harmless.
	}
}
