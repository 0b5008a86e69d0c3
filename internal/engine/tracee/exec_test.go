package tracee_test

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// secondThread returns the other thread of testdata/executes.c.
func secondThread(pid pidns.HostPID) pidns.HostPID {
	_, tids := tracee.Walk(pid)
	return slices.DeleteFunc(tids, func(tid pidns.HostPID) bool { return tid == pid })[0]
}

// beginExec returns once that program's exec has killed the other thread. It waits from then on for that one's tracer.
func beginExec(pid, second pidns.HostPID) {
	_ = unix.Kill(int(pid), unix.SIGUSR1) // The test fails later.
	for began := time.Now(); time.Since(began) < enginetest.Timeout; time.Sleep(time.Millisecond) {
		if status, _ := hostproc.ReadStatus(second); status.State == 'Z' {
			return
		}
	}
}

func leavingTracer() {
	pid, _ := pidns.Parse[pidns.HostPID](os.Args[1])
	second := secondThread(pid)
	if err := tracee.SeizeAndLeave(second, pid, func() { beginExec(pid, second) }); err != nil {
		fmt.Print(err)
		os.Exit(1)
	}
}

func TestAnExecOutlivesAWorkerThatWasSeizingIt(t *testing.T) {
	t.Parallel()
	v := startVictim(t, "testdata/executes.c")
	cmd := reexec.Command("leaving-tracer", strconv.Itoa(int(v.pid)))
	cmd.SysProcAttr = nil
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	v.awaitUntraced()
	v.expect("after its exec")
}

func TestAnExecThatHangsCostsOtherTreesNothing(t *testing.T) {
	bystander, v := startVictim(t, "testdata/victim.c"), startVictim(t, "testdata/executes.c")
	held, err := tracee.Stop(t.Context(), bystander.pid, patient)
	must(t, err)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	second, options := secondThread(v.pid), patient
	must(t, unix.PtraceSeize(int(second)))
	options.Beginning = func() { beginExec(v.pid, second) }
	if _, err := tracee.Stop(t.Context(), v.pid, options); !obstacle.In(err) {
		t.Errorf("the stop gave %v", err)
	}
	_, err = unix.Wait4(int(second), nil, unix.WALL, nil)
	must(t, err)
	v.expect("after its exec")
	if _, err := held.Procs[0].Syscall(unix.SYS_GETPID); err != nil {
		t.Errorf("a call in the other tree gave %v", err)
	}
	_, err = held.Release()
	must(t, err)
	bystander.check("after its pause")
}
