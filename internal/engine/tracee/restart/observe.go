package restart

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
)

// A Call is the one that a program has made, and that its thread sleeps in.
type Call struct {
	Number uint32
	Args   [6]uint64
	// Timed says that an argument gives it a timeout.
	Timed bool
}

// Observe returns the call of a thread without stopping it, or false if it sleeps in none.
func Observe(tid pidns.HostPID) (c Call, ok bool) {
	if c.Number, c.Args, ok = hostproc.WholeSleepingCall(tid); ok && c.Number == unix.SYS_RESTART_SYSCALL {
		c.Number = identifyRestart(tid, c.Args[0]).call
		ok = c.Number != 0
	}
	if ok {
		kind, _ := KindOf(tid, c.Number, &unix.PtraceRegs{Rdi: c.Args[0], Rsi: c.Args[1], Rdx: c.Args[2], R10: c.Args[3], R8: c.Args[4]})
		c.Timed = kind.HasTimeout()
	}
	return c, ok
}
