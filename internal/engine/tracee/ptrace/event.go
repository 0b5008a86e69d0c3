package ptrace

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A Siginfo is the kernel's record of one signal.
type Siginfo [amd64.SiginfoSize]byte

// Signal returns the signal's number.
func (s *Siginfo) Signal() unix.Signal { return unix.Signal(le.Uint32(s[:])) }

// An Event is what waitid reports. The zero value is no event.
type Event struct{ code, Status int32 }

const (
	cldExited  = 1
	cldDumped  = 3
	cldTrapped = 4
)

func (e Event) IsExit() bool { return e.code >= cldExited && e.code <= cldDumped }

func (e Event) IsStop() bool { return e.code == cldTrapped }

func (e Event) IsSyscall() bool { return e.IsStop() && e.Status == int32(unix.SIGTRAP)|0x80 }

// IsTrap reports a stop by PTRACE_INTERRUPT or job control.
func (e Event) IsTrap() bool { return e.IsStop() && e.Status>>8 == unix.PTRACE_EVENT_STOP }

func (e Event) IsClone() bool {
	return e.IsStop() && (e.Status>>8 == unix.PTRACE_EVENT_FORK || e.Status>>8 == unix.PTRACE_EVENT_CLONE)
}

// Signal returns the signal that the thread stopped to take, or 0.
func (e Event) Signal() unix.Signal {
	if !e.IsStop() || e.Status > 64 {
		return 0
	}
	return unix.Signal(e.Status)
}
