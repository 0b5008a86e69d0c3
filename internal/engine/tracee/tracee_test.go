package tracee_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

var patient = tracee.Options{Limit: enginetest.Timeout}

func TestMain(m *testing.M) {
	reexec.Register("doomed-tracer", doomedTracer)
	reexec.Register("leaving-tracer", leavingTracer)
	enginetest.Main(m)
}

// A victim is a program on the host that answers each line with "intact".
type victim struct {
	t      *testing.T
	pid    pidns.HostPID
	input  io.Writer
	output *bufio.Reader
}

func startVictim(t *testing.T, source string, args ...string) *victim {
	t.Helper()
	path := filepath.Join(t.TempDir(), "victim")
	program := enginetest.CompileC(t, source)
	syscall.ForkLock.RLock() // Another test's child would keep the file open for writing.
	err := os.WriteFile(path, program, 0o700)
	syscall.ForkLock.RUnlock()
	must(t, err)
	cmd := exec.Command(path, args...)
	input, err := cmd.StdinPipe()
	must(t, err)
	output, w, err := os.Pipe()
	must(t, err)
	cmd.Stdout, cmd.Stderr = w, w
	must(t, errors.Join(cmd.Start(), w.Close()))
	t.Cleanup(func() {
		_ = errors.Join(cmd.Process.Kill(), input.Close(), cmd.Wait(), output.Close())
	})
	must(t, output.SetDeadline(time.Now().Add(5*enginetest.Timeout)))
	v := &victim{t, pidns.HostPID(cmd.Process.Pid), input, bufio.NewReader(output)}
	v.expect("at the start")
	return v
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (v *victim) expect(when string) {
	v.t.Helper()
	if line, err := v.output.ReadString('\n'); line != "intact\n" {
		v.t.Fatalf("%s the program says %q (%v)", when, line, err)
	}
}

func (v *victim) check(when string) {
	v.t.Helper()
	_, _ = io.WriteString(v.input, "\n") // Its last words say more than this error.
	v.expect(when)
}

// exercise does everything to a tree that a cut does.
func exercise(pid pidns.HostPID) error {
	g, err := tracee.Stop(context.Background(), pid, patient)
	if err != nil {
		return err
	}
	p := g.Procs[0]
	err = g.Each(func(t *tracee.Thread) error {
		return t.Run(inject.NewCall(unix.SYS_SIGALTSTACK, nil, make([]byte, 24)), inject.NewCall(unix.SYS_GETTID))
	})
	err = errors.Join(err, g.QueryEach(func(t *tracee.Thread) (tracee.Query, error) {
		return tracee.Query{Calls: []inject.Call{inject.NewCall(unix.SYS_GETTID)}, Then: func(r []inject.Result) error {
			if pidns.ActorPID(r[0].Value) != t.NSTid {
				return fmt.Errorf("thread %d says that it is %d", t.NSTid, r[0].Value)
			}
			return nil
		}}, nil
	}))
	twin, forkErr := p.Fork(0)
	if err = errors.Join(err, forkErr); err == nil {
		_, err = twin.Syscall(unix.SYS_GETPID)
	}
	_, releaseErr := g.Release()
	if twin != nil {
		err = errors.Join(err, twin.Kill())
	}
	return errors.Join(err, releaseErr)
}

// doomedTracer exercises the pid in its first argument, and dies after as many requests as the
// second says. With a third argument, its ptrace server dies first.
func doomedTracer() {
	pid, _ := pidns.Parse[pidns.HostPID](os.Args[1])
	last, _ := strconv.Atoi(os.Args[2])
	var requests atomic.Int64
	err := tracee.Prepare()
	children, _ := tracee.Walk(pidns.Self())
	tracee.SetAfterRequest(func() {
		if requests.Add(1) == int64(last) {
			if len(os.Args) > 3 {
				_ = unix.Kill(int(children[1]), unix.SIGKILL)
			}
			_ = unix.Kill(os.Getpid(), unix.SIGKILL)
		}
	})
	if err = errors.Join(err, exercise(pid)); err != nil {
		fmt.Print(err)
		os.Exit(1)
	}
}

// awaitUntraced waits until a dead tracer's ptrace server has let go.
func (v *victim) awaitUntraced() {
	for began := time.Now(); time.Since(began) < enginetest.Timeout; time.Sleep(time.Millisecond) {
		_, tids := tracee.Walk(v.pid)
		if !slices.ContainsFunc(tids, func(tid pidns.HostPID) bool {
			status, _ := hostproc.ReadStatus(tid)
			return status.TracerPid != 0
		}) {
			return
		}
	}
	v.t.Fatal("the program is still traced")
}

func TestTracerMayDieAfterAnyRequest(t *testing.T) {
	for name, c := range map[string]struct {
		source string
		args   []string
	}{
		"alone":                 {"victim.c", nil},
		"with its server":       {"victim.c", []string{"both"}},
		"with a touchy program": {"touchy.c", nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := startVictim(t, "testdata/"+c.source)
			for step := 1; ; step++ {
				cmd := reexec.Command("doomed-tracer", strconv.Itoa(int(v.pid)), strconv.Itoa(step))
				cmd.Args, cmd.SysProcAttr = append(cmd.Args, c.args...), nil
				out, err := cmd.CombinedOutput()
				v.check(fmt.Sprint("after request ", step))
				v.awaitUntraced()
				if err == nil && step > 60 {
					t.Logf("the tracer died after each of %d requests", step-1)
					return
				}
				if cmd.ProcessState.Exited() {
					t.Fatalf("step %d: the tracer ended by itself: %v %s", step, err, out)
				}
			}
		})
	}
}

// Not parallel: other groups have the same ptrace server.
func TestServersDeathFailsTheStopAndEndsOnlyAFilteredTree(t *testing.T) {
	for _, source := range []string{"victim.c", "touchy.c"} {
		v := startVictim(t, "testdata/"+source)
		g, err := tracee.Stop(t.Context(), v.pid, patient)
		must(t, err)
		must(t, unix.Kill(int(g.Server()), unix.SIGKILL))
		v.awaitUntraced()
		if err := g.Check(); !obstacle.In(err) {
			t.Errorf("the stop seems to hold: %v", err)
		}
		_, _ = g.Release()
		if source == "victim.c" {
			v.check("after the server's death")
			must(t, exercise(v.pid))
		} else if rest, err := io.ReadAll(v.output); err != nil || len(rest) > 0 {
			t.Errorf("the filtered program says %q (%v)", rest, err)
		}
	}
}

// Not parallel: other groups have the same ptrace server.
func TestSilentServerKeepsNoProgramStopped(t *testing.T) {
	v := startVictim(t, "testdata/victim.c")
	// It falls silent before the stop, as threads are seized and caught, and in injected calls.
	for _, last := range []int64{0, 2, 6, 12, 40, 60} {
		g, err := tracee.Stop(t.Context(), v.pid, patient)
		must(t, err)
		status, err := hostproc.ReadStatus(g.Server())
		must(t, err)
		_, err = g.Release()
		must(t, err)

		var requests atomic.Int64
		silence := func() {
			if requests.Add(1) != last+1 {
				return
			}
			_ = unix.Kill(int(status.Tgid), unix.SIGSTOP) // The stop would otherwise succeed.
			for s, err := hostproc.ReadStatus(status.Tgid); err == nil && s.State != 'T' && s.State != 'Z'; {
				s, err = hostproc.ReadStatus(status.Tgid)
			}
		}
		silence()
		undo := tracee.SetServerPatience(300 * time.Millisecond)
		tracee.SetAfterRequest(silence)
		err = exercise(v.pid)
		tracee.SetAfterRequest(nil)
		if undo(); !obstacle.In(err) {
			t.Fatalf("with silence after request %d, the cut gave %v", last, err)
		}
		v.check(fmt.Sprint("with silence after request ", last))
		v.awaitUntraced()
	}
	must(t, exercise(v.pid))
	v.check("with a new server")
}

func TestStopLeavesNoTrace(t *testing.T) {
	v := startVictim(t, "testdata/victim.c")
	v.check("before any stop")
	maps := func() []byte {
		b, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", v.pid))
		must(t, err)
		return b
	}
	before := maps()
	for range 100 {
		must(t, exercise(v.pid))
		v.check("after a stop")
	}
	if after := maps(); !bytes.Equal(before, after) {
		t.Errorf("mappings before:\n%s\nafter:\n%s", before, after)
	}
}

func TestBatchLargerThanTheScratch(t *testing.T) {
	v := startVictim(t, "testdata/victim.c")
	g, err := tracee.Stop(t.Context(), v.pid, patient)
	must(t, err)
	p := g.Procs[0]
	calls := []inject.Call{inject.NewCall(unix.SYS_OPEN, "/proc/self/comm", unix.O_RDONLY)}
	var buffers [][]byte
	for i := range 20000 {
		buffers = append(buffers, make([]byte, 100))
		calls = append(calls, inject.NewCall(unix.SYS_PREAD64, inject.ResultOf(0), buffers[i], 100, i%6))
	}
	results, err := p.Batch(append(calls, inject.NewCall(unix.SYS_CLOSE, inject.ResultOf(0)), inject.NewCall(unix.SYS_CLOSE, -1)))
	must(t, err)
	for i, b := range buffers {
		if got := string(b[:results[i+1].Value]); got != "victim\n"[i%6:] {
			t.Fatalf("call %d read %q", i, got)
		}
	}
	if last := results[len(results)-1]; !errors.Is(last.Err, unix.EBADF) {
		t.Errorf("closing -1 gave %v", last.Err)
	}
	if _, err := p.Call(unix.SYS_WRITE, 1, make([]byte, 2<<20), 0); !errors.Is(err, unix.E2BIG) {
		t.Errorf("a buffer past the limit gave %v", err)
	}
	_, err = g.Release()
	must(t, err)
	if _, err := p.Syscall(unix.SYS_GETPID); err == nil {
		t.Error("a call ran after the release")
	}
	v.check("after the batch")
}

func TestThreadThatCannotStop(t *testing.T) {
	must(t, tracee.Prepare())
	v := startVictim(t, "testdata/vfork.c")
	for range 3 {
		_, err := tracee.Stop(t.Context(), v.pid, tracee.Options{Limit: 20 * time.Millisecond})
		if !errors.Is(err, obstacle.SlowStop) || !obstacle.In(err) || !strings.Contains(err.Error(), "did not stop") {
			t.Fatalf("stopping a vfork that never ends gave %v", err)
		}
	}
	v.check("after the failed stops")
	must(t, exercise(v.pid))
	v.check("after the vfork")
}

// A listing is stale when it is used, and an id in it may have gone to any other process.
func TestStrangerInTheListingIsLeftAlone(t *testing.T) {
	stranger, a := startVictim(t, "testdata/vfork.c"), enginetest.New(t)
	stranger.check("after its vfork")
	_, others := tracee.Walk(stranger.pid)
	g, err := tracee.StopListed(t.Context(), a.Sandbox.Pid(), append(others, a.Sandbox.Pid()), patient)
	must(t, err)
	stranger.check("while the actor is stopped")
	_, err = g.Release()
	must(t, err)
}

// The kernel frees an interrupted thread when its tracer dies, so its wait ends as after SIGSTOP. Nothing worse happens.
func TestAKilledServerDoesNoMoreThanInterruptAWait(t *testing.T) {
	t.Parallel()
	killServerAtEachStep(startVictim(t, "testdata/fragile.c", "repeat"))
}

func killServerAtEachStep(v *victim) {
	for step := 1; step < 30; step++ {
		cmd := reexec.Command("doomed-tracer", strconv.Itoa(int(v.pid)), strconv.Itoa(step), "both")
		cmd.SysProcAttr = nil
		_ = cmd.Run() // It kills its ptrace server and itself.
		v.awaitUntraced()
		v.check(fmt.Sprint("after request ", step))
	}
}
