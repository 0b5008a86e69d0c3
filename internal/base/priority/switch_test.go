package priority

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheThreadThatEndsARushOutranksAllThatAreStillInIt(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := setPolicy(unix.SCHED_RR, inRush); err != nil {
		t.Skip("this host refuses real-time scheduling:", err)
	}
	rank := func(tid int) uint32 {
		attr, err := unix.SchedGetAttr(tid, 0)
		if err != nil {
			t.Error(err)
			return 0
		}
		return attr.Priority
	}
	self, switched := unix.Gettid(), 0
	if rank(self) != inRush || rank(monitor()) != aboveRush {
		t.Errorf("in a rush this thread has the priority %d, and Go's monitor %d", rank(self), rank(monitor()))
	}
	err := switchThreads(func(tid int) error {
		if switched++; rank(self) != aboveRush || tid != self && rank(monitor()) != aboveRush {
			t.Errorf("thread %d is switched by one with the priority %d, while Go's monitor has %d", tid, rank(self), rank(monitor()))
		}
		return setThread(tid, unix.SCHED_NORMAL, 0)
	})
	if err != nil || switched < 2 || rank(self) != 0 || rank(monitor()) != 0 {
		t.Errorf("after %d threads this one has the priority %d, and Go's monitor %d: %v", switched, rank(self), rank(monitor()), err)
	}
}
