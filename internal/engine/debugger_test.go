package engine_test

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/memory"
)

func needProgram(t *testing.T, name string) {
	t.Helper()
	needKernel(t)
	if _, err := exec.LookPath(name); err != nil {
		t.Skip(err)
	}
}

func TestThreadsThatCannotBeStopped(t *testing.T) {
	t.Parallel()
	needKernel(t)
	for _, name := range []string{"traced", "vfork"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			enginetest.RunC(t, "testdata/"+name+".c")
		})
	}
}

func TestATracedProcessWithASeccompFilterIsSaved(t *testing.T) {
	t.Parallel()
	needKernel(t)
	for _, how := range []string{"attach", "seize"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			enginetest.RunC(t, "testdata/filtered.c", how)
		})
	}
}

func TestATracedProcessWithOtherCredentialsIsSaved(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/traced.c", "user", "mixed")
}

func TestATracedProcessWhoseIDsDifferIsSaved(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/traced.c", "effective", "sudo", "files")
}

func TestATracedProcessThatCouldNotBeGivenBackIsRefused(t *testing.T) {
	t.Parallel()
	needKernel(t)
	enginetest.RunC(t, "testdata/sealed.c")
}

// Each changes its ids under strace, or is a set-id program, and then stays.
func TestTracedProgramsThatChangeTheirUserAreSaved(t *testing.T) {
	t.Parallel()
	needProgram(t, "strace")
	a := enginetest.New(t)
	out := a.Start("strace", "-f", "-o", "/dev/null", "sh", "-ec", `stay='echo changed; exec sleep 1000' nobody='setpriv --reuid 65534 --regid 65534 --clear-groups'
for mode in 4755 2755; do
	install -o 1 -g 1 -m $mode /bin/sh /app/sh$mode
	$nobody env /app/sh$mode -pc "$stay" &
done
runuser -u nobody -- sh -c "$stay" &
su -s /bin/sh -c "$stay" nobody &
chroot --userspec 1:1 / sh -c "$stay" &
python3 -c 'import subprocess, sys; subprocess.run(sys.argv[1], shell=True, user=1, group=1)' "$stay"`)
	out.ExpectCount("changed\n", 6)
	a.Cut()
	a.Move()
}

func TestATracedProcessThatKeepsTwoUsersAndNoCapabilityIsRefused(t *testing.T) {
	t.Parallel()
	needKernel(t)
	enginetest.RunC(t, "testdata/two_users.c")
}

func TestATracedActorOutlivesItsWorkerOrDiesWhole(t *testing.T) {
	t.Parallel()
	needProgram(t, "strace")
	a := enginetest.New(t)
	out := a.Start("strace", "-qe", "trace=write", "sh", "-c", `while read -r word; do echo "$word"; done`)
	random := rand.New(rand.NewPCG(3, 4))
	for n := range 12 {
		out.Send(fmt.Sprintln(n))
		out.Expect(fmt.Sprintf(`write(1, "%d\n"`, n))
		a.Cut()
		a.Detach()
		killCapturer(t, a, memory.Auto, random)
		// The tracing process lets go of init only once it has killed it, if it is going to.
		for status := (hostproc.Status{TracerPid: 1}); status.TracerPid != 0; time.Sleep(time.Millisecond) {
			status, _ = hostproc.ReadStatus(a.Sandbox.Pid())
		}
		if status, _ := hostproc.ReadStatus(a.Sandbox.Pid()); status.State == 0 || status.State == 'Z' || status.SharedPending>>(unix.SIGKILL-1)&1 != 0 {
			a.Failover()
		} else {
			a.Attach()
		}
	}
}

func TestStraceFollowsAShellThroughMoves(t *testing.T) {
	t.Parallel()
	followShell(t)
}

func TestStraceWithASeccompFilterFollowsAShellThroughMoves(t *testing.T) {
	t.Parallel()
	followShell(t, "--seccomp-bpf", "-e", "trace=read,write,wait4,clock_nanosleep,getpid,pause")
}

func followShell(t *testing.T, options ...string) {
	needProgram(t, "strace")
	a := enginetest.New(t)
	const rounding = `until [ -e stop ]; do echo x | cat >>lines; echo round; sleep 0.02; done`
	out := a.Start(slices.Concat([]string{"strace", "-f", "-o", "trace"}, options, []string{"sh", "-c", rounding})...)
	out.Expect("round\n")
	churn(t, a, func(n int) bool { return n > *cuts/2 || out.Exited() })
	a.Run("touch", "stop")
	out.Succeed()
	trace, rounds := a.Run("cat", "trace"), strings.Count(a.Run("cat", "lines"), "x")
	if seen := strings.Count(trace, `write(1, "round\n"`); seen != rounds {
		t.Errorf("strace saw %d of %d rounds", seen, rounds)
	}
	for _, stray := range []string{"SIGSTOP", "SIGURG", "getpid() = ", "pause(", "ERESTART_RESTARTBLOCK"} {
		if at := strings.Index(trace, stray); at >= 0 {
			t.Errorf("strace saw a cut: %s", trace[max(at-300, 0):min(at+300, len(trace))])
		}
	}
}

func TestATracerWritesExtendedRegisters(t *testing.T) {
	t.Parallel()
	needKernel(t)
	enginetest.RunC(t, "testdata/vectors.c")
}

func TestGDBKeepsItsProgramThroughMoves(t *testing.T) {
	t.Parallel()
	needProgram(t, "gdb")
	a := enginetest.New(t)
	a.Install("/app/counter", enginetest.CompileC(t, "testdata/counter.c", "-g", "-O0"))
	out := a.Start("gdb", "-q", "-nx", "./counter")
	for _, step := range [][2]string{
		{"break count\nrun", "count (by=1)"},
		{"next\nprint total", "$1 = 1"},
		// The call is made by hand, since gdb before 14 cannot make one on a processor with AMX.
		{"set $back = $pc, $top = $sp\nset $sp = ((long)$sp - 256 & -16) - 8\nset *(void **)$sp = $back, $rdi = 21\nset $pc = twice\nstepi\nframe", "twice (n="},
		{"tbreak *$back\ncontinue\nprint $eax\nset $sp = $top", "$2 = 42"},
		{"delete\nwatch total if total == 30\ncontinue", "New value = 30"},
		{"delete\nbreak finish\ncontinue", "waiting"},
		{"", ""},
	} {
		if step[0] == "" {
			a.Run("touch", "go")
			out.Expect("finish ()")
		} else {
			out.Send(step[0] + "\n")
			out.Expect(step[1])
		}
		a.Cut()
		a.Move()
	}
	out.Send("continue\n")
	if out.Expect("exited normally"); strings.Contains(out.String(), "received signal") {
		t.Errorf("gdb saw a cut: %s", out)
	}
}

func TestNoDebuggerBecomesTraced(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/nested.c", "debugger_asks", "debugger_is_seized", "child_asks", "child_is_seized")
}
