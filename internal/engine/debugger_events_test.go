package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/obstacle"
)

func TestAThreadThatItsDebuggerHoldsAtAnEventIsSaved(t *testing.T) {
	t.Parallel()
	needKernel(t)
	for _, story := range []string{"fork attach", "fork seize", "clone attach", "exec seize", "vfork attach", "vfork_waits seize", "vfork_stop_waits attach", "vfork_over attach", "vfork_done seize"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			enginetest.RunC(t, "testdata/events.c", strings.Fields(story)...)
		})
	}
}

func TestNoEventIsSavedWhileANodeCouldNotRestoreIt(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	a.Version = version.RareStates - 1
	a.Move()
	a.StartC("testdata/events.c", "fork", "attach").Expect("<<checkpoint>>")
	if _, err := a.Tree.Cut(t.Context(), engine.CutOptions{}); !obstacle.In(err) {
		t.Errorf("the cut gave %v", err)
	}
}

// debugThrough sends gdb each command, waits for the words beside it, and moves the actor.
func debugThrough(t *testing.T, a *enginetest.Actor, out *enginetest.Output, steps [][2]string) {
	t.Helper()
	for n, step := range steps {
		from := len(out.String())
		out.Send(fmt.Sprintf("%s\necho step %d is over\\n\n", step[0], n))
		if out.Expect(fmt.Sprintf("step %d is over", n)); !strings.Contains(out.String()[from:], step[1]) {
			t.Fatalf("%q gave no %q: %s", step[0], step[1], out)
		}
		a.Cut()
		a.Move()
	}
}

func TestGDBKeepsItsCatchpointsThroughMoves(t *testing.T) {
	t.Parallel()
	needProgram(t, "gdb")
	for name, steps := range map[string][][2]string{
		"parent": {
			{"catch fork\ncatch vfork\ncatch exec\nbreak spawned\nrun", "(forked process"},
			{"maintenance flush register-cache\nbacktrace", "in main ("},
			{"continue", "(vforked process"},
			{"continue", "spawned (status=768)"},
			{"continue", "(exec'd "},
			{"continue", "exited with code 07"},
		},
		"child": {
			{"set follow-fork-mode child\nset detach-on-fork off\nbreak forked\nbreak spawned\nrun", "forked ()"},
			{"continue", "exited with code 03"},
			{"inferior 1\nset follow-fork-mode parent\nset detach-on-fork on\ncontinue", "spawned (status=768)"},
			{"continue", "exited with code 07"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Install("/app/family", enginetest.CompileC(t, "testdata/family.c", "-g", "-O0"))
			out := a.Start("gdb", "-q", "-nx", "-iex", "set sysroot /", "./family") // A move gives its mount namespace another number.
			if debugThrough(t, a, out, steps); strings.Contains(out.String(), "received signal") {
				t.Errorf("gdb saw a cut: %s", out)
			}
		})
	}
}

// The first stop is that of the attach, with its SIGSTOP still to come. The others follow one that gdb has passed on.
func TestGDBHoldsAStoppedProgramThroughMoves(t *testing.T) {
	t.Parallel()
	needProgram(t, "gdb")
	a := enginetest.New(t)
	out := a.Start("bash", "-c", `python3 -c 'import os, signal, threading
over = threading.Event()
for _ in range(3): threading.Thread(target=over.wait).start()
os.kill(os.getpid(), signal.SIGSTOP), over.set()' &
until grep -q stopped /proc/$!/status; do sleep 0.01; done
exec gdb -q -nx -p $!`)
	debugThrough(t, a, out, [][2]string{
		{"info threads", "4    Thread"},
		{"continue", "received signal SIGSTOP"},
		{"handle SIGSTOP nostop noprint nopass\ncontinue", "exited normally"},
	})
}
