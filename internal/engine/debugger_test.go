package engine_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func needProgram(t *testing.T, name string) {
	t.Helper()
	needKernel(t)
	if _, err := exec.LookPath(name); err != nil {
		t.Skip(err)
	}
}

func TestStraceFollowsAShellThroughMoves(t *testing.T) {
	t.Parallel()
	needProgram(t, "strace")
	a := enginetest.New(t)
	out := a.Start("strace", "-f", "-o", "trace", "sh", "-c", `until [ -e stop ]; do echo x | cat >>lines; echo round; sleep 0.02; done`)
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

func TestGDBKeepsItsProgramThroughMoves(t *testing.T) {
	t.Parallel()
	needProgram(t, "gdb")
	a := enginetest.New(t)
	a.Install("/app/counter", enginetest.CompileC(t, "testdata/counter.c", "-g", "-O0"))
	out := a.Start("gdb", "-q", "-nx", "./counter")
	for _, step := range [][2]string{
		{"break count\nrun", "count (by=1)"},
		{"next\nprint total", "$1 = 1"},
		{"print twice(21)", "$2 = 42"},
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
