package tracee_test

import (
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestNoShieldIsRaisedOnceAPauseHasOutlastedASleep(t *testing.T) {
	if !tracee.CanLeaveSleepers() {
		t.Skip("this host does not show which calls its threads sleep in")
	}
	a := enginetest.New(t)
	a.Start("python3", "-uc", `import threading, time
def doze():
    while True: time.sleep(1)
for _ in range(64): threading.Thread(target=doze).start()
print("ready")`).Expect("ready")
	options := patient
	options.Daring, options.Filters = tracee.LeaveAll, math.MaxInt
	for range 100 {
		g, err := tracee.Stop(t.Context(), a.Sandbox.Pid(), options)
		must(t, err)
		left := slices.ContainsFunc(g.Procs[1].Threads, (*tracee.Thread).WillWake)
		if left {
			time.Sleep(time.Second)
			if err := g.Procs[0].Shield(func(int) error { return nil }); !errors.Is(err, obstacle.Exposed) {
				t.Errorf("a shield beside threads that have woken gives %v", err)
			}
		}
		if _, _ = g.Release(); left { // It may tell of them.
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
	t.Error("no stop has left a sleeper alone")
}

// The errand empties a pipe, and stalls for longer than any sleep lasts before it refills that.
func TestNoSleeperSeesWhatAStalledErrandHasTaken(t *testing.T) {
	for name, doze := range map[string]string{
		"timeout": "time.sleep(0.5)",
		"alarm":   "signal.setitimer(signal.ITIMER_REAL, 0.5); signal.sigwait([signal.SIGALRM])",
	} {
		t.Run(name, func(t *testing.T) {
			a := enginetest.New(t)
			out := a.Start("python3", "-uc", `import os, select, signal, time
for end, number in zip(os.pipe(), (10, 11)): os.dup2(end, number)
os.write(11, b"x")
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
while True:
    os.write(1, b"kept\n" if select.select([10], [], [], 0)[0] else b"emptied\n")
    `+doze)
			options := patient
			options.Filters, options.Roster = math.MaxInt, new(tracee.Roster)
			stop := func(during func(*tracee.Process) error) error {
				g, err := tracee.Stop(t.Context(), a.Sandbox.Pid(), options)
				must(t, err)
				defer g.Release() //nolint:errcheck // It may tell of a sleeper.
				return during(g.Procs[1])
			}
			awaitWake := func() { out.ExpectCount("\n", strings.Count(out.String(), "\n")+1) }
			for _, options.Daring = range []tracee.Daring{tracee.LeaveAll, tracee.LeaveSheltered, tracee.LeaveUntimed} {
				awaitWake()
				for range 3 { // A sleep that has just begun is not left alone.
					must(t, stop(func(*tracee.Process) error { return nil }))
				}
				if err := stop(stallWithEmptyPipe); options.Daring == tracee.LeaveUntimed || !errors.Is(err, obstacle.Exposed) {
					must(t, err)
				}
			}
			if awaitWake(); strings.Contains(out.String(), "emptied") {
				t.Error("it has found its pipe empty")
			}
		})
	}
}

func stallWithEmptyPipe(p *tracee.Process) error {
	pipe, err := os.OpenFile(p.Path("fd/10"), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer pipe.Close()
	return p.Shield(func(int) error {
		taken := make([]byte, 1)
		_, errTake := pipe.Read(taken)
		time.Sleep(700 * time.Millisecond)
		_, err := pipe.Write(taken)
		return errors.Join(errTake, err)
	})
}
