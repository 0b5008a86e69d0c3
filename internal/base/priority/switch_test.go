package priority

import (
	"os"
	"runtime"
	"slices"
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

// Go's monitor starts threads, and those work for the garbage collector.
func TestNoThreadInheritsARankAboveARush(t *testing.T) {
	defer queue()
	if err := setPolicy(unix.SCHED_RR, inRush); err != nil {
		t.Skip("this host refuses real-time scheduling:", err)
	}
	if attr, err := unix.SchedGetAttr(monitor(), 0); err != nil || attr.Flags&unix.SCHED_FLAG_RESET_ON_FORK == 0 {
		t.Errorf("in a rush Go's monitor has %+v (%v)", attr, err)
	}
	queue()
	Preempt()
	if attr, err := unix.SchedGetAttr(monitor(), 0); err != nil || attr.Priority > inRush {
		t.Errorf("after Preempt Go's monitor has %+v (%v)", attr, err)
	}
}

func TestThreadsAreSwitchedWithoutHelpingTheGarbageCollector(t *testing.T) {
	err := withThreads(func(threads *threadList) (err error) {
		// The average is rounded down, so what the runtime allocates now and then does not count.
		allocations := testing.AllocsPerRun(1000, func() {
			err = threads.each(func(tid int) error { return setThread(tid, unix.SCHED_NORMAL, 0) })
		})
		if allocations > 0 || !slices.Contains(threads.visited, os.Getpid()) || !slices.Contains(threads.visited, monitor()) {
			t.Errorf("%v allocations for the threads %v", allocations, threads.visited)
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
}
