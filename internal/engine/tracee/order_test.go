package tracee_test

import (
	"errors"
	"math"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestAStopThatIsGivenUpLetsNoIgnoredSignalShow(t *testing.T) {
	if !tracee.CanLeaveSleepers() {
		t.Skip("this host does not show which calls its threads sleep in")
	}
	a := enginetest.New(t)
	out := a.StartC("testdata/fragile.c")
	out.Expect("intact\n")
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	refusal, options := errors.New("no census"), patient
	options.Census = func() ([]pidns.HostPID, error) {
		// From here on, each step of the release is followed by a signal like that of a child's exit.
		tracee.SetAfterRequest(func() {
			time.Sleep(20 * time.Millisecond)
			_ = unix.Kill(int(pids[1]), unix.SIGCHLD)
			time.Sleep(20 * time.Millisecond)
		})
		return nil, refusal
	}
	_, err := tracee.Stop(t.Context(), pids[0], options)
	if tracee.SetAfterRequest(nil); !errors.Is(err, refusal) {
		t.Fatal(err)
	}
	out.Send("\n")
	out.ExpectCount("intact\n", 2)
}

func startFragileCrowd(t *testing.T) (out *enginetest.Output, root, pid pidns.HostPID) {
	if !tracee.CanLeaveSleepers() {
		t.Skip("this host does not show which calls its threads sleep in")
	}
	a := enginetest.New(t)
	out = a.StartC("testdata/fragile_crowd.c")
	out.Expect("intact\n")
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	return out, pids[0], pids[1]
}

func TestACallInASleeperLetsNoIgnoredSignalShow(t *testing.T) {
	out, root, pid := startFragileCrowd(t)
	options := patient
	options.Daring, options.Filters = tracee.LeaveAll, math.MaxInt
	for i := range 3 { // The first thread may not be back in its read at first.
		g, err := tracee.Stop(t.Context(), root, options)
		must(t, err)
		if _, err := g.Procs[1].Call(unix.SYS_GETPID); err != nil && !errors.Is(err, obstacle.Exposed) {
			t.Error(err)
		}
		must(t, unix.Kill(int(pid), unix.SIGCHLD))
		_, err = g.Release()
		must(t, err)
		out.Send("\n")
		out.ExpectCount("intact\n", i+2)
	}
}

// On a busy host a thread is late for want of a processor. Here it is because it is being nudged.
func TestAStopThatIsGivenUpWaitsForALateParent(t *testing.T) {
	out, root, pid := startFragileCrowd(t)
	out.Send("s\n")
	out.ExpectCount("intact\n", 2)
	tracee.SetAfterRequest(func() { _ = unix.Kill(int(pid), unix.SIGCHLD) })
	defer tracee.SetAfterRequest(nil)
	for i := range 10 {
		g, err := tracee.Stop(t.Context(), root, tracee.Options{Limit: time.Nanosecond, Nudging: 200 * time.Millisecond})
		if err == nil {
			_, err = g.Release()
		}
		if err != nil && !errors.Is(err, obstacle.SlowStop) {
			t.Fatal(err)
		}
		out.Send("\n")
		out.ExpectCount("intact\n", i+3)
	}
}

// The dump ends the other thread before that has been let go, and lasts for as long as the volume is frozen.
func TestACoreDumpThatBeginsDuringAThawIsNotKilled(t *testing.T) {
	a := enginetest.New(t)
	out := a.StartC("testdata/hasty.c")
	out.Expect("ready\n")
	a.Hold()
	must(t, a.TryRestore())
	flag, err := a.Sandbox.Open("/app/go", unix.O_WRONLY)
	must(t, err)
	_, err = flag.WriteString("x")
	must(t, errors.Join(err, flag.Close()))
	const freeze, thaw = 0xc0045877, 0xc0045878
	volume, err := os.Open(a.Volume.Path())
	must(t, err)
	defer volume.Close()
	must(t, unix.IoctlSetInt(int(volume.Fd()), freeze, 0))
	tracee.SetAfterRequest(func() { time.Sleep(20 * time.Millisecond) })
	err = a.Tree.Resume()
	tracee.SetAfterRequest(nil)
	must(t, errors.Join(err, unix.IoctlSetInt(int(volume.Fd()), thaw, 0)))
	out.Succeed()
}
