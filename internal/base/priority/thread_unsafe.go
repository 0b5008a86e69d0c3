package priority

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// setThread gives a thread a policy and a real-time priority. Unlike sched_setattr, the call keeps its nice value.
func setThread(tid int, policy, priority uint32) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(tid), uintptr(policy), uintptr(unsafe.Pointer(&priority))); errno != 0 {
		return errno
	}
	return nil
}
