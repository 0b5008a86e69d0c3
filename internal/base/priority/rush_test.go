package priority_test

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/priority"
)

func TestARushTakesBreathersAndEndsWithItsLastUser(t *testing.T) {
	runtime.LockOSThread()
	own := func() *unix.SchedAttr {
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			t.Fatal(err)
		}
		return attr
	}
	await := func(policy uint32) {
		for began := time.Now(); own().Policy != policy; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the thread never gets the policy %d", policy)
			}
		}
	}
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}, 0); err != nil {
		t.Skip("this host refuses real-time scheduling:", err)
	}
	if err := priority.Raise(); err != nil {
		t.Fatal(err)
	}
	before := *own()
	first, _ := priority.Rush()
	second, granted := priority.Rush()
	defer second()
	first()
	first()
	if !granted {
		t.Skip("this host has too few processors")
	}
	await(unix.SCHED_NORMAL)
	await(unix.SCHED_RR)
	if second(); *own() != before || before.Policy != unix.SCHED_NORMAL {
		t.Errorf("a rush has turned %+v into %+v", before, own())
	}
	// A sandbox's init starts so, with whatever it has inherited.
	priority.Preempt()
	defer priority.Raise() //nolint:errcheck // it has worked before
	if err := priority.Reset(); err != nil || own().Policy != unix.SCHED_NORMAL || own().Nice != 0 {
		t.Errorf("after a reset the thread has %+v (%v)", own(), err)
	}
}

func TestABoostLastsOnlyWhileTheProcessIsRealTime(t *testing.T) {
	if err := priority.Raise(); err != nil {
		t.Skip("this host refuses a higher priority:", err)
	}
	var boosts, releases atomic.Int32
	count := func(calls *atomic.Int32) {
		if attr, err := unix.SchedGetAttr(os.Getpid(), 0); err != nil || attr.Policy != unix.SCHED_RR {
			t.Errorf("a boost begins or ends beside a thread with %+v (%v)", attr, err)
		}
		calls.Add(1)
	}
	done, granted := priority.RushWith(func() func() {
		count(&boosts)
		return func() { count(&releases) }
	})
	defer done()
	for began := time.Now(); granted && boosts.Load() < 3; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("a long rush has had %d boosts", boosts.Load())
		}
	}
	if done(); boosts.Load() != releases.Load() {
		t.Errorf("%d boosts have had %d releases", boosts.Load(), releases.Load())
	}
}
