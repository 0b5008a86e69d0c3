package tracee_test

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A child is a zombie for a moment before its parent is woken. Here that moment lasts.
func TestASleeperWhoseCallEndsAsItIsStoppedSpoilsThePause(t *testing.T) {
	if !tracee.CanLeaveSleepers() {
		t.Skip("this host does not show which calls its threads sleep in")
	}
	a := enginetest.New(t)
	out := a.StartC("testdata/unwoken.c")
	out.Expect("running\n")
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	awaitCall(t, pids[1], unix.SYS_WAIT4)
	awaitCall(t, pids[0], unix.SYS_RT_SIGTIMEDWAIT)
	out.Send("\n")
	out.Expect("moved\n")
	_, tids := tracee.Walk(pids[0])
	for _, tid := range tids[1:] { // Unless all sleep, the stop includes the parent from its start.
		if tid != pids[1] && !slices.Contains(pids[3:], tid) {
			awaitCall(t, tid, unix.SYS_PAUSE)
		}
	}
	options := patient
	options.Daring, options.Filters, options.Expected = tracee.LeaveAll, math.MaxInt, time.Millisecond
	g, err := tracee.Stop(t.Context(), pids[0], options)
	must(t, err)
	_, err = g.Procs[1].Call(unix.SYS_GETPID)
	if err = errors.Join(err, g.Check()); !obstacle.In(err, obstacle.Woken, obstacle.Exposed) {
		t.Errorf("the parent has reaped one of the pause's %d zombies, and the error is %v", len(g.Zombies), err)
	}
	_, _ = g.Release() // It may tell of the same.
	out.Succeed()
}
