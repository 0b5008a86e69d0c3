package memory_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/memory"
)

// awaitTwin returns the pid of the twin that the pause in progress makes, once it is ready.
func awaitTwin(a *enginetest.Actor) (pidns.HostPID, error) {
	for began := time.Now(); time.Since(began) < enginetest.Timeout; time.Sleep(time.Millisecond) {
		orphans, _ := hostproc.Children(a.Sandbox.Pid())
		for _, pid := range orphans {
			read := func(name string) string {
				text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
				return string(text)
			}
			fds, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
			if maps := read("maps"); read("comm") == "stet-twin\n" && read("oom_score_adj") == "1000\n" && read("cmdline") == "" &&
				err == nil && len(fds) == 0 && maps != "" && !strings.Contains(maps, "rw-s") {
				return pid, nil
			}
		}
	}
	return 0, errors.New("init has no child that holds nothing but private memory")
}

// The kernel kills the twin first when memory runs out.
func TestLosingTheTwinCostsOnlyTime(t *testing.T) {
	t.Parallel()
	a, out := start(t, memory.Twin, enginetest.CompileC(t, "testdata/stories.c"), "incremental")
	out.Expect("<<cut>>")
	attempts := 0
	_, err := a.TryCut(engine.CutOptions{Hold: true, Stopped: func(time.Duration) error {
		if attempts++; attempts > 1 {
			return nil
		}
		pid, err := awaitTwin(a)
		if err != nil {
			return err
		}
		return unix.Kill(int(pid), unix.SIGKILL)
	}}, true)
	check(t, err)
	compareWithStore(t, a)
	if left := processes(a); len(left) != 1 {
		t.Errorf("the actor has the processes %v", left)
	}
}

// Truncating a file takes the private pages of all its mappings, also from a twin.
func TestTruncationAfterTheCutChangesNoSavedPage(t *testing.T) {
	t.Parallel()
	a, out := start(t, memory.Twin, enginetest.CompileC(t, "testdata/rewriter.c"))
	for n := range 8 {
		out.Send("\n")
		out.ExpectCount("ok\n", n+1)
		a.Cut()
		a.Failover()
	}
}

func TestTwinNeedsNoRoomUnderTheActorsLimit(t *testing.T) {
	t.Parallel()
	const size = 128 << 20
	a, out := start(t, memory.Twin, enginetest.CompileC(t, "testdata/writer.c"), "private", "0", fmt.Sprint(size))
	out.Expect("ready\n")
	group := a.Sandbox.Cgroup()
	_, err := group.Headroom(size + size/16 - 8<<30) // from the 8 GiB that a test's actor has
	check(t, err)
	for range 3 {
		if held := a.Cut().Memory; held.FromTwins == 0 {
			t.Errorf("the cut was held with %+v", held)
		}
	}
	if kills, err := group.OOMKills(); kills != 0 || err != nil || out.Exited() {
		t.Errorf("%d processes were killed for want of memory (%v)", kills, err)
	}
}

func TestFailedCutsLoseNoPage(t *testing.T) {
	program := enginetest.CompileC(t, "testdata/churn.c")
	for name, method := range methods {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, _ := start(t, method, program, "9")
			planted := errors.New("planted")
			for range 10 {
				if _, err := a.TryCut(engine.CutOptions{Stopped: func(time.Duration) error { return planted }}, true); !errors.Is(err, planted) {
					t.Fatal(err)
				}
				answer(t, a, "compare")
			}
		})
	}
}

// A flat-out writer that no twin can hold must not leave its memory for the pause to copy.
func TestWritersBeyondATwinLeaveLittleForThePause(t *testing.T) {
	const size = 384 << 20
	_ = priority.Raise() // As a worker does. Without it, a busy host lets the writer run on between stops.
	program := enginetest.CompileC(t, "testdata/writer.c")
	for _, kind := range []string{"unforked", "adopter"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			a, out := start(t, memory.Auto, program, kind, "0", fmt.Sprint(size))
			out.Expect("ready\n")
			for range 2 {
				if held := a.Hold().Memory; held.InPause > size*2/3 {
					t.Errorf("the pause copied %d MiB", held.InPause>>20)
				}
				compareWithStore(t, a)
				check(t, a.Tree.Resume())
			}
		})
	}
}

func TestDirectIOKeepsNothingFromBeingCopiedAhead(t *testing.T) {
	t.Parallel()
	const size = 64 << 20
	a, out := start(t, memory.CopyAhead, enginetest.CompileC(t, "testdata/writer.c"), "direct", "1", fmt.Sprint(size))
	out.Expect("ready\n")
	// It takes a stop, which a busy host can make fail.
	for range 10 {
		held := a.Hold().Memory
		if compareWithStore(t, a); held.InPause < size/2 {
			return
		}
		a.Detach()
		a.Attach()
	}
	t.Error("each first cut copied the memory in its pause")
}

// Nobody can write to a file that a process runs, and the program may end before its twin.
func TestATwinDoesNotKeepItsProgramBusy(t *testing.T) {
	t.Parallel()
	a, out := start(t, memory.Twin, enginetest.CompileC(t, "testdata/stories.c"), "incremental")
	out.Expect("<<cut>>")
	program, err := os.Stat(fmt.Sprintf("/proc/%d/exe", slices.Collect(maps.Values(processes(a)))[0]))
	check(t, err)
	_, err = a.TryCut(engine.CutOptions{Hold: true, Stopped: func(time.Duration) error {
		pid, err := awaitTwin(a)
		if err != nil {
			return err
		}
		for deadline := time.Now().Add(enginetest.Timeout / 2); time.Now().Before(deadline); time.Sleep(time.Millisecond) { // The pause waits for this.
			if own, err := os.Stat(fmt.Sprintf("/proc/%d/exe", pid)); err != nil || !os.SameFile(own, program) {
				return err
			}
		}
		return errors.New("the twin runs the program's file")
	}}, true)
	check(t, err)
}

// Under chroot no twin could give up the program's file.
func TestAProgramUnderChrootGetsNoTwin(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.Method = memory.Twin
	out := a.Start("python3", "-uc", `import os, zlib
input("free\n")
held = os.urandom(32 << 20); sum = zlib.crc32(held); os.chroot("/app")
input("confined\n")
assert zlib.crc32(held) == sum`)
	out.Expect("free\n")
	if a.Cut().Memory.FromTwins == 0 {
		t.Fatal("it got none before its chroot")
	}
	out.Send("\n")
	out.Expect("confined\n")
	if read := a.Cut().Memory.FromTwins; read != 0 {
		t.Errorf("%d bytes were read from a twin", read)
	}
	a.Failover()
	out.Send("\n")
	out.Succeed()
}
