package engine_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/moby/sys/reexec"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/stage"
)

func init() { reexec.Register("capturer", capturer) }

// capturer cuts the sandbox in its first argument for ever, and prints a line before each stop.
func capturer() {
	sb, sandboxErr := sandbox.Attach(os.Args[1])
	st, stageErr := stage.Open(os.Args[2], stage.NewBudget(1<<30))
	cache, cacheErr := fileref.OpenCache(os.Args[2], nil)
	method, _ := strconv.Atoi(os.Args[3])
	if err := errors.Join(sandboxErr, stageErr, cacheErr); err != nil {
		log.Fatal(err)
	}
	tree, err := engine.Attach(engine.Config{Sandbox: sb, Stage: st, HostFiles: cache})
	for err == nil || obstacle.In(err) {
		_, err = tree.Cut(context.Background(), engine.CutOptions{Method: memory.Method(method), Before: func(context.Context) error {
			_, err := fmt.Println()
			return err
		}})
	}
	log.Fatal(err)
}

// killCapturer has another process cut a detached actor, and kills that process at some instant.
func killCapturer(t *testing.T, a *enginetest.Actor, method memory.Method, random *rand.Rand) {
	t.Helper()
	cmd := reexec.Command("capturer", a.SandboxDir(), t.TempDir(), fmt.Sprint(int(method)))
	var complaint strings.Builder
	cmd.SysProcAttr, cmd.Stderr = nil, &complaint
	stdout, err := cmd.StdoutPipe()
	must(t, errors.Join(err, cmd.Start()))
	_, err = bufio.NewReader(stdout).ReadString('\n')
	time.Sleep(time.Duration(random.Float64() * random.Float64() * float64(30*time.Millisecond)))
	if _ = errors.Join(cmd.Process.Kill(), cmd.Wait()); err != nil || cmd.ProcessState.Exited() {
		t.Fatalf("the capturer ended by itself: %v %s", err, &complaint)
	}
}

func TestCapturerMayDieAtAnyInstant(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/restless.c")
	out.Expect("running\n")
	touchy := a.StartC("tracee/testdata/touchy.c")
	touchy.Expect("intact\n")
	a.Detach()
	random := rand.New(rand.NewPCG(1, 2))
	for n := range *cuts / 2 {
		killCapturer(t, a, memory.Method(n%3), random)
	}
	a.Attach()
	a.Move()
	touchy.Send("\n")
	touchy.ExpectCount("intact\n", 2)
	finishRestless(t, out)
}

func TestFailedCutsDoNoHarm(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/restless.c")
	out.Expect("running\n")
	failure := errors.New("injected")
	for n := range 40 {
		for _, o := range []engine.CutOptions{
			{Before: func(context.Context) error { return failure }},
			{Stopped: func(time.Duration) error { return failure }, Hold: true},
		} {
			if _, err := a.TryCut(o, true); !errors.Is(err, failure) {
				t.Fatalf("the cut gave %v", err)
			}
		}
		// The context ends a little later each time, and so at every step of a cut.
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(n)*500*time.Microsecond)
		_, err := a.Tree.Cut(ctx, engine.CutOptions{})
		if cancel(); err != nil && !errors.Is(err, context.DeadlineExceeded) && !obstacle.In(err) {
			t.Fatal(err)
		}
		if n%10 == 9 {
			a.Move()
		}
	}
	finishRestless(t, out)
}

// The fence may freeze an actor at any instant, also in the middle of a cut.
func TestFreezeDuringACut(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/restless.c")
	out.Expect("running\n")
	freeze := func(value string) error {
		return os.WriteFile(filepath.Join(a.Sandbox.Cgroup().UnifiedPath(), "cgroup.freeze"), []byte(value), 0)
	}
	for n := range 6 {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		frozen := make(chan error, 1)
		time.AfterFunc(time.Duration(n)*2*time.Millisecond, func() { frozen <- freeze("1") })
		var err error
		for err == nil {
			_, err = a.Tree.Cut(ctx, engine.CutOptions{})
		}
		cancel()
		must(t, errors.Join(<-frozen, freeze("0")))
		if !errors.Is(err, context.DeadlineExceeded) && !obstacle.In(err) {
			t.Fatal(err)
		}
		a.Cut()
	}
	a.Failover()
	finishRestless(t, out)
}

// Under an earlier release, a freeze or the worker's death could fall between the calls that open and close it.
func TestAUserfaultfdThatACutLeftBehindBlocksNoOther(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.Start("sh", "-c", "echo running; read line")
	out.Expect("running\n")
	g, err := tracee.Stop(t.Context(), a.Sandbox.Pid(), tracee.Options{Limit: enginetest.Timeout})
	must(t, err)
	const userModeOnly = 1
	_, err = g.Procs[1].Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|userModeOnly)
	_, failure := g.Release()
	must(t, errors.Join(err, failure))
	a.Move()
	out.Send("\n")
	out.Succeed()
}

func TestCutsRefuseNoAttachByAChild(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/attach.c")
	out.Expect("running\n")
	for done := 0; done < *cuts && !out.Exited(); {
		time.Sleep(time.Duration(done%3) * time.Millisecond)
		_, err := a.TryCut(engine.CutOptions{Hold: true}, false)
		must(t, errors.Join(err, a.Tree.Resume()))
		done++
	}
	out.Send("\n")
	out.Succeed()
}

func TestCutsRefuseNoAttachToAChild(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/debugger.c")
	out.Expect("running\n")
	for done := 0; done < *cuts && !out.Exited(); done++ {
		time.Sleep(time.Duration(done%3) * time.Millisecond)
		_, err := a.TryCut(engine.CutOptions{}, true)
		switch must(t, err); done % 20 {
		case 9:
			a.Failover()
		case 19:
			a.Detach()
			a.Attach()
		}
	}
	out.Send("\n")
	out.Succeed()
}

func TestAnAttachThatAWorkerHasLeftIsAdmittedByTheNext(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/debugger.c")
	out.Expect("running\n")
	for done := range 20 {
		time.Sleep(time.Duration(done%3) * time.Millisecond)
		a.Detach()
		a.Attach()
	}
	out.Send("\n")
	out.Succeed()
}

func TestRestoreRefusesWhatItCannotRead(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.Start("sleep", "1000")
	state := a.Cut().State
	if err := a.Tree.Restore(t.Context(), state, a.Store); err == nil {
		t.Error("a sandbox in use took a restore")
	}
	for want, bad := range map[string]string{
		"not 6":  strings.Replace(string(state), "Version\x05", "Version\x06", 1),
		"decode": string(state[:len(state)/2]),
		"lacks":  strings.Replace(string(state), "xsave", "xsavf", 1),
	} {
		if err := enginetest.New(t).Tree.Restore(t.Context(), []byte(bad), a.Store); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %q, got %v", want, err)
		}
	}
}
