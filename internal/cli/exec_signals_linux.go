package cli

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// flush returns once passed has any signal that was being sent to this process's group when it was called.
func (r signalRelay) flush() {
	roundTrip := func() {
		select {
		case <-r.markers:
		default:
		}
		if unix.Kill(os.Getpid(), markerSignal) == nil {
			<-r.markers
		}
	}
	// The kernel holds its list of tasks while it signals a group, and this call waits for that list. Its result does not matter.
	_ = unix.Setpgid(0, unix.Getpgrp())
	roundTrip() // Now some thread has taken the signal from the kernel.
	// No thread makes this call from within a signal handler, so that one's has ended. It does nothing in a build with cgo.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_GETPID, 0, 0, 0)
	roundTrip() // Now the runtime has delivered it.
}
