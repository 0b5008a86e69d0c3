package engine_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/task"
)

func TestACutLetsThreadsLeaveTheVDSO(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.StartC("testdata/clocks.c").Expect("running\n")
	children, err := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", a.Sandbox.Pid()))
	must(t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(children)))
	must(t, err)
	proc, err := procfs.NewProc(pid)
	must(t, err)
	maps, err := proc.ProcMaps()
	must(t, err)
	inVDSO := func(state []byte) (found bool) {
		at := savedRip(t, state)
		for _, m := range maps {
			found = found || m.Pathname == "[vdso]" && uint64(m.StartAddr) <= at && at < uint64(m.EndAddr)
		}
		return found
	}
	inside := 0
	for range 40 {
		if inVDSO(a.Cut().State) {
			inside++
		}
		if inVDSO(a.Hold().State) {
			t.Error("a held cut is inside the vDSO")
		}
		must(t, a.Tree.Resume())
	}
	// Nine in ten would be without the nudges. Their number is bounded, so a few may be.
	if inside > 10 {
		t.Errorf("%d of 40 cuts are inside the vDSO", inside)
	}
}

func TestAClockReadingThatARestoreInterruptsIsOfOneHost(t *testing.T) {
	t.Parallel()
	for name, clock := range map[string]int{"fine": unix.CLOCK_MONOTONIC, "coarse": unix.CLOCK_MONOTONIC_COARSE} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			out := a.StartC("testdata/stopped_vdso.c", strconv.Itoa(clock))
			out.Expect("<<stopped>>")
			a.Cut()
			a.Failover()
			out.Send("\n")
			out.Succeed()
		})
	}
}

func TestAWorkerOfVersion6IsToldOfAThreadInsideTheVDSO(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/stopped_vdso.c", strconv.Itoa(unix.CLOCK_MONOTONIC))
	out.Expect("<<stopped>>")
	told := func() bool {
		var s struct{ CPU struct{ Inside bool } }
		must(t, cbor.Unmarshal(a.Cut().State, &s))
		return s.CPU.Inside
	}
	if told() {
		t.Error("a cut is marked although no such worker is left")
	}
	a.Version = version.Oldest
	a.Failover()
	if !told() {
		t.Error("such a worker would finish the call on any kernel")
	}
	a.Failover()
	out.Send("\n")
	out.Succeed()
}

func TestAClockReadingThatAHandlerHoldsOnAnotherStackIsOfOneHost(t *testing.T) {
	t.Parallel()
	enginetest.RunC(t, "testdata/interrupted_vdso.c")
}

// Each traced process adds milliseconds to every stop of its actor, so the instructions are dealt to several actors.
func TestAClockReadingOfATracedThreadIsOfOneHost(t *testing.T) {
	t.Parallel()
	needKernel(t)
	const batch, most = 40, 400
	program := enginetest.CompileC(t, "testdata/traced_vdso.c")
	for first, returned := 0, false; first < most && !returned; first += batch {
		t.Run(strconv.Itoa(first), func(t *testing.T) {
			a := enginetest.New(t)
			a.Install("/app/program", program)
			out := a.Start("/app/program", strconv.Itoa(first), strconv.Itoa(batch))
			out.Expect("<<stopped>>")
			returned = strings.Contains(out.String(), "most have returned")
			a.Cut()
			a.Failover()
			out.Send("\n")
			out.Succeed()
		})
	}
}

func savedRip(t *testing.T, state []byte) uint64 {
	var s struct{ Tasks task.State }
	must(t, cbor.Unmarshal(state, &s))
	return s.Tasks.Processes[len(s.Tasks.Processes)-1].Threads[0].Regs.Rip
}
