package engine_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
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
