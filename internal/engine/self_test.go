package engine_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestProcessorTimeNeverGoesBack(t *testing.T) {
	t.Parallel()
	needKernel(t)
	for name, flags := range map[string][]string{"pie": {"-pie"}, "static": {"-static"}, "static pie": {"-static-pie"}, "static with Go": {"-static", "testdata/cgo.c"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Install("/app/usage", enginetest.CompileC(t, "testdata/usage.c", flags...))
			a.Start("/app/usage").Serve()
		})
	}
}

// The executable of such a program and its mappings can be different files to a cut.
func TestProcessorTimeGoesOnInAStaticProgramOfTheHost(t *testing.T) {
	t.Parallel()
	needKernel(t)
	dir, err := os.MkdirTemp("/usr/lib", "stet-test-")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	if err := errors.Join(os.Chmod(dir, 0o755), os.WriteFile(dir+"/usage", enginetest.CompileC(t, "testdata/usage.c", "-static"), 0o755)); err != nil {
		t.Fatal(err)
	}
	enginetest.New(t).Start(dir + "/usage").Serve()
}

func TestProcessorTimeGoesOnInASandbox(t *testing.T) {
	t.Parallel()
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	for _, build := range []string{
		"usage -DPIDS", "thread_time -DPIDS", "reaped_time -DPIDS", "nested_time -DPIDS", "usage", "thread_time", "reaped_time", "nested_time -DOWN_CLOCKS",
	} {
		t.Run(build, func(t *testing.T) {
			t.Parallel()
			a, words := enginetest.New(t), strings.Fields(build)
			a.Install("/app/program", enginetest.CompileC(t, "testdata/"+words[0]+".c", append(words[1:], "testdata/in_sandbox.c")...))
			a.Start("/app/program").Serve()
		})
	}
}

func TestAHandlerReturnsIntoAFunctionThatReadsAClock(t *testing.T) {
	t.Parallel()
	needKernel(t)
	for name, c := range map[string]struct {
		how   string
		flags []string
	}{
		"nested":             {"nested", nil},
		"on other stacks":    {"switched", nil},
		"static":             {"switched", []string{"-static"}},
		"short instructions": {"nested", []string{"-static", "testdata/short_start.c"}},
		"short and switched": {"switched", []string{"-static", "testdata/short_start.c"}},
		"no spare bytes":     {"switched", []string{"-static", "testdata/full_page.c"}},
		"reserved addresses": {"reserved", nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Install("/app/program", enginetest.CompileC(t, "testdata/interrupted_clock.c", c.flags...))
			a.Start("/app/program", c.how).Serve()
		})
	}
}

func TestReadingProcessorTimeMakesNoOtherCall(t *testing.T) {
	t.Parallel()
	needKernel(t)
	enginetest.RunC(t, "testdata/later_filter.c")
}

func TestEachThreadKeepsItsOwnProcessorTime(t *testing.T) {
	t.Parallel()
	needKernel(t)
	enginetest.RunC(t, "testdata/thread_time.c")
}

func TestReapingAChildCountsItsTimeBeforeARestore(t *testing.T) {
	t.Parallel()
	needKernel(t)
	for name, flags := range map[string][]string{
		"dynamic": nil, "static": {"-static"}, "musl's form": {"-static", "-DMUSL"}, "later glibc's form": {"-static", "-DLATER_GLIBC"},
		"by syscall": {"-DBY_SYSCALL"}, "stripped": {"-static", "-s", "-DSTRIPPED"}, "stripped by syscall": {"-static", "-s", "-DSTRIPPED", "-DBY_SYSCALL"},
		"stripped later glibc": {"-static", "-s", "-DSTRIPPED", "-DLATER_GLIBC"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Install("/app/program", enginetest.CompileC(t, "testdata/reaped_time.c", flags...))
			a.Start("/app/program").Serve()
		})
	}
	t.Run("Go", func(t *testing.T) {
		t.Parallel()
		a := enginetest.New(t)
		a.Install("/app/program", enginetest.CompileGo(t, "testdata/runtimes/reaper.go"))
		a.Start("/app/program").Serve()
	})
}

func TestTheChildrensTimeInProcOutlastsARestartOfTheWorker(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.Start("python3", "-uc", `import os, signal, time
def children(): return sum(map(int, open("/proc/self/stat").read().split()[15:17]))
if not (child := os.fork()):
    while time.process_time() < .3: pass
    print("burnt"), signal.pause()
input()
assert children() == 0
os.kill(child, 9), os.wait(), print("reaped"), input()
assert 28 <= children() < 45, children()`)
	out.Expect("burnt")
	a.Move()
	a.Detach()
	a.Attach()
	out.Send("\n")
	out.Expect("reaped")
	a.Detach()
	a.Attach()
	a.Move()
	out.Send("\n")
	out.Succeed()
}

func TestARestoreLeavesRoomForASanitizerThatHasYetToStart(t *testing.T) {
	t.Parallel()
	needKernel(t)
	enginetest.RunC(t, "testdata/starting_sanitizer.c")
}

func TestProcessorTimeOfAGoProgramNeverGoesBack(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	a.Install("/app/usage", enginetest.CompileGo(t, "testdata/runtimes/usage.go"))
	out := a.Start("/app/usage")
	for n := range 5 {
		if n > 0 {
			a.Move()
		}
		for i := range 2 {
			out.Send("\n")
			out.ExpectCount("ok\n", 2*n+i+1)
		}
	}
}

func TestStartAndProcessorTimeOutlastARestartOfTheWorker(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	needKernel(t)
	out := a.Start("sh", "-c", `look() { read -r line </proc/$$/stat; set -- $line; start=${22} used=$((${14} + ${15})); }
		until look; [ $used -ge 20 ]; do :; done
		while read -r _; do look; echo "at $start, busy $((used >= 20))."; done`)
	out.Send("\n")
	out.Expect(".\n")
	first := out.String()
	for i, step := range []func(){a.Move, func() { a.Detach(); a.Attach() }, a.Move} {
		step()
		out.Send("\n")
		out.ExpectCount(first, i+2)
	}
}
