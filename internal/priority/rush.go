package priority

import (
	"sync"

	"golang.org/x/sys/unix"
)

var rush struct {
	sync.Mutex
	users int
}

// Rush lets the threads of the calling process preempt every ordinary one until done, which
// may be called again. Rushes may overlap. Without the privilege for it, nothing changes.
//
// A weight only gives a share of the processors: each time that a thread wakes, it may still
// wait for a tick or two, and a pause is dozens of such steps.
func Rush() (done func()) {
	rush.Lock()
	defer rush.Unlock()
	if rush.users++; rush.users == 1 {
		_ = eachThread(func(tid int) error { return setPolicy(tid, unix.SCHED_RR, 1) })
	}
	return sync.OnceFunc(func() {
		rush.Lock()
		defer rush.Unlock()
		if rush.users--; rush.users == 0 {
			_ = eachThread(func(tid int) error { return setPolicy(tid, unix.SCHED_NORMAL, 0) })
		}
	})
}

// setPolicy keeps the thread's nice value.
func setPolicy(tid int, policy, priority uint32) error {
	level, err := unix.Getpriority(unix.PRIO_PROCESS, tid)
	if err != nil {
		return err
	}
	return unix.SchedSetAttr(tid, &unix.SchedAttr{Policy: policy, Priority: priority, Nice: int32(20 - level)}, 0)
}
