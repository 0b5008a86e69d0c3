package tracee_test

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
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

// awaitCall returns once the thread sleeps in that call.
func awaitCall(t *testing.T, tid pidns.HostPID, nr int) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", tid))
		if status, _ := hostproc.ReadStatus(tid); status.State == 'S' && strings.HasPrefix(string(call), fmt.Sprint(nr, " ")) {
			return
		} else if time.Since(began) > enginetest.Timeout {
			t.Fatalf("the thread is in %s", call)
		}
	}
}

// The kernel sets a thread back for its call on the way out, and can lose the processor before it is out.
// That lasts too short a time to aim at, so the test gives the stopped thread the registers that it has then.
func TestACallThatIsAboutToRestartIsNotTakenForOneThatHasMovedBytes(t *testing.T) {
	for _, failure := range []error{nil, errors.New("no census")} {
		v := startVictim(t, "testdata/writer.c", "full")
		awaitCall(t, v.pid, unix.SYS_WRITE)
		options, done := patient, false
		options.Direct, options.Census = true, func() ([]pidns.HostPID, error) { return nil, failure }
		tracee.SetAfterRequest(func() {
			var regs unix.PtraceRegs
			if !done && unix.PtraceGetRegs(int(v.pid), &regs) == nil {
				regs.Rax, regs.Rip = regs.Orig_rax, regs.Rip-2
				done = unix.PtraceSetRegs(int(v.pid), &regs) == nil
			}
		})
		g, err := tracee.Stop(t.Context(), v.pid, options)
		if err == nil {
			_, err = g.Release()
		}
		if tracee.SetAfterRequest(nil); !errors.Is(err, failure) || !done {
			t.Fatalf("the stop gave %v, and the thread was set back: %t", err, done)
		}
		v.check(fmt.Sprint("after a stop that gave ", failure))
	}
}

func TestAStopThatIsGivenUpAnywhereShortensNoWrite(t *testing.T) {
	must(t, tracee.Prepare())
	for name, spoil := range map[string]func(*tracee.Options){
		"for its limit":  func(o *tracee.Options) { o.Limit = 1 },
		"for its census": func(o *tracee.Options) { o.Census = func() ([]pidns.HostPID, error) { return nil, obstacle.Busy } },
	} {
		v := startVictim(t, "testdata/writer.c")
		awaitCall(t, v.pid, unix.SYS_WRITE)
		options := patient
		spoil(&options)
		if g, err := tracee.Stop(t.Context(), v.pid, options); err == nil {
			_, err = g.Release()
			must(t, err)
		}
		v.check("after a stop that was given up " + name)
	}
}

func TestAWorkerThatDiesAnywhereShortensNoWrite(t *testing.T) {
	t.Parallel()
	for step := 1; step < 40; step += 3 {
		v := startVictim(t, "testdata/writer.c")
		awaitCall(t, v.pid, unix.SYS_WRITE)
		cmd := reexec.Command("doomed-tracer", strconv.Itoa(int(v.pid)), strconv.Itoa(step))
		cmd.SysProcAttr = nil
		_ = cmd.Run() // It kills itself.
		v.awaitUntraced()
		v.check(fmt.Sprint("after request ", step))
	}
}
