package engine_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
)

// The job is as after Ctrl-Z in a shell under strace. Its parent asks until the stop has reached each of its threads, and strace has seen that.
const stoppedJob = `import os, signal, threading, time
r, w = os.pipe()
r2, w2 = os.pipe()
if (job := os.fork()) == 0:
    def echo(): os.write(w2, os.read(r, 1))
    other = threading.Thread(target=echo)
    other.start(), os.write(w2, b"."), echo(), other.join(), os._exit(7)
os.read(r2, 1), os.setpgid(job, job), os.kill(job, signal.SIGTSTP)
assert os.WSTOPSIG(os.waitpid(job, os.WUNTRACED)[1]) == signal.SIGTSTP
os.write(w, b"ab"), os.set_blocking(r2, False)
input("stopped\n")
time.sleep(0.1)
try: print("FAIL: it has run", os.read(r2, 1))
except BlockingIOError: pass
assert os.waitpid(job, os.WUNTRACED | os.WCONTINUED | os.WNOHANG) == (0, 0)
assert "TracerPid:\t0" not in open(f"/proc/{job}/status").read()
os.kill(job, signal.SIGCONT)
assert os.waitpid(job, 0)[1] == 7 << 8 and len(os.read(r2, 9)) == 2`

func TestAStoppedJobUnderStraceIsSaved(t *testing.T) {
	t.Parallel()
	needKernel(t)
	needProgram(t, "strace")
	for _, option := range []string{"-q", "--seccomp-bpf"} {
		t.Run(option, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			out := a.Start("strace", "-f", option, "-e", "trace=read,write", "-o", "/dev/null", "python3", "-uc", stoppedJob)
			out.Expect("stopped\n")
			for range 2 {
				a.Cut()
				a.Move()
			}
			a.Cut()
			out.Send("\n")
			out.Succeed()
		})
	}
}

func TestACutFailsNoCallOfATracedThreadWhoseJobIsBeingStopped(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/stopping_job.c")
	out.Expect("ready\n")
	attempts := 0
	_, _ = a.TryCut(engine.CutOptions{Before: func(context.Context) error { // It need not succeed.
		if attempts++; attempts > 10 {
			return errors.New("enough")
		}
		return nil
	}}, false)
	out.Send("\n")
	out.Succeed()
}

func TestJobControlUnderADebuggerIsSaved(t *testing.T) {
	t.Parallel()
	needKernel(t)
	for _, story := range []string{"continued attach", "continued seize", "stop_waits attach", "held attach", "held seize"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			out := a.StartC("testdata/debugged_jobs.c", strings.Fields(story)...)
			for step := range 2 + strings.Count(story, "held") { // The thread waits in a call, and then at a signal.
				out.ExpectCount("ready\n", step+1)
				a.Cut()
				a.Move()
				a.Cut()
				out.Send("\n")
			}
			out.Succeed()
		})
	}
}

func TestAStoppedProcessThatItsDebuggerHasLedToACallIsSaved(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/stopping_job.c")
	out.Expect("ready\n")
	a.Cut()
	a.Move()
	out.Send("\n")
	out.Succeed()
}

func TestATracedThreadMissesNoStopThatBeginsInAPause(t *testing.T) {
	t.Parallel()
	needKernel(t)
	for _, way := range []string{"attach", "seize"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			out := a.StartC("testdata/debugged_jobs.c", "stopped_in_a_pause", way)
			out.Expect("ready\n")
			threads, err := a.Sandbox.Cgroup().Threads()
			must(t, err)
			traced := threads[slices.IndexFunc(threads, func(tid pidns.HostPID) bool {
				status, _ := hostproc.ReadStatus(tid)
				return slices.Contains(threads, status.TracerPid)
			})]
			enough := errors.New("enough")
			for sent := false; !sent; {
				_, err := a.Tree.Cut(t.Context(), engine.CutOptions{Stopped: func(time.Duration) error {
					sent = true
					return errors.Join(unix.Kill(int(traced), unix.SIGSTOP), enough)
				}})
				if !sent && !obstacle.In(err) {
					t.Fatal(err)
				}
			}
			out.Send("\n")
			out.Succeed()
		})
	}
}

// After its first stop such a call goes on as restart_syscall, which means nothing to another kernel.
func TestAWaitThatHasBeenStoppedTwiceOutlastsAMove(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/stopped_twice.c")
	out.Expect("ready\n")
	a.Move()
	out.Send("\n")
	out.Succeed()
}

// That is where strace -p leaves a sleep.
func TestATracedThreadThatSleepsInARestartedCallOutlastsAMove(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/stopped_twice.c", "traced", "asleep")
	out.Expect("ready\n")
	a.Cut()
	a.Move()
	out.Send("\n")
	out.Succeed()
}

func TestACutWaitsOutATracedThreadThatIsAboutToRestartACall(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/stopped_twice.c", "traced")
	out.Expect("ready\n")
	if _, err := a.Tree.Cut(t.Context(), engine.CutOptions{}); !obstacle.In(err) {
		t.Errorf("the cut gave %v", err)
	}
	out.Send("\n")
	out.Succeed()
}

// The freezer stands in for a quota that the actor has used up.
func TestASlowDebuggerGetsItsThreadsBack(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/stopping_job.c")
	out.Expect("ready\n")
	a.Hold()
	must(t, a.TryRestore())
	freezer, thawed := a.Sandbox.Cgroup().UnifiedPath()+"/cgroup.freeze", make(chan error)
	must(t, os.WriteFile(freezer, []byte("1"), 0))
	time.AfterFunc(time.Second, func() { thawed <- os.WriteFile(freezer, []byte("0"), 0) })
	must(t, errors.Join(a.Tree.Resume(), <-thawed))
	out.Send("\n")
	out.Succeed()
}

// The program stops itself to wait for gdb.
func TestGDBKeepsAStoppedProgramThatItHasContinued(t *testing.T) {
	t.Parallel()
	needProgram(t, "gdb")
	a := enginetest.New(t)
	out := a.Start("bash", "-c", `sh -c 'kill -STOP $$; echo runs; until [ -e go ]; do :; done; exit 7' &
until grep -q stopped /proc/$!/status; do sleep 0.01; done
exec gdb -q -nx -p $! -ex 'handle SIGSTOP nostop noprint nopass' -ex continue`)
	out.Expect("runs\n")
	for range 2 {
		a.Cut()
		a.Move()
	}
	a.Run("touch", "go")
	out.Expect("exited with code 07")
}

func TestATracedOrStoppedWaitKeepsItsDeadlineThroughAMove(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/deadlines.c", "traced", "stopped")
}
