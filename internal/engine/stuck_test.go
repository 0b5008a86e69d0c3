package engine_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestASpliceToItsOutputKeepsNoActorFromBeingSaved(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/splices.c")
	out.Expect("waiting\n")
	for i := 1; i <= 3; i++ {
		out.Send("\n")
		out.ExpectCount("reporting\n", i)
		a.Cut()
	}
	a.Failover()
	out.Send("\n")
	out.ExpectCount("reporting\n", 4)
}

func TestOutputIsReadAndClosedPastASpliceThatHoldsItsPipe(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.Install("/app/splices", enginetest.CompileC(t, "testdata/splices.c"))
	ctx, cancel := context.WithTimeout(t.Context(), enginetest.Timeout)
	defer cancel()
	s, err := a.Tree.Spawn(ctx, "splices", engine.Command{Args: []string{"/app/splices"}, Stdin: true})
	must(t, err)
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	awaitSplice := func() {
		for call := []byte(nil); !bytes.HasPrefix(call, fmt.Append(nil, unix.SYS_SPLICE, " ")); time.Sleep(time.Millisecond) {
			call, err = os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pids[1]))
			must(t, errors.Join(err, ctx.Err()))
		}
	}
	awaitSplice()
	defer context.AfterFunc(ctx, func() { _ = a.Sandbox.Kill() })() // Nothing else would end the read.
	must(t, s.ReadOutput(ctx, make([]byte, 64), func(int, bool) error { return ctx.Err() }))
	awaitSplice()
	must(t, errors.Join(s.Forget(), ctx.Err()))
}

// A heldConduit stays in its first read until it is let go.
type heldConduit struct {
	engine.Direct
	entered, letGo chan struct{}
}

func (c heldConduit) Read(fd int, stderr bool, p []byte) (int, error) {
	close(c.entered)
	<-c.letGo
	return c.Direct.Read(fd, stderr, p)
}

func TestACutThatWaitsForAStreamHoldsUpNoForkAndCanBeGivenUp(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	s, err := a.Tree.Spawn(t.Context(), "held", engine.Command{Args: []string{"echo"}, Env: enginetest.Env})
	must(t, err)
	_, err = s.Wait(t.Context())
	must(t, err)
	held := heldConduit{entered: make(chan struct{}), letGo: make(chan struct{})}
	defer close(held.letGo)
	s.Through(held)
	go s.ReadOutput(t.Context(), make([]byte, 1), func(int, bool) error { return nil }) //nolint:errcheck // It is only there to be stuck.
	<-held.entered

	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	prepared, over := make(chan struct{}, 1), make(chan error, 2)
	go func() {
		_, err := a.Tree.Cut(ctx, engine.CutOptions{Before: func(context.Context) error {
			select {
			case prepared <- struct{}{}:
			default:
			}
			return nil
		}})
		if !errors.Is(err, context.Canceled) {
			over <- fmt.Errorf("the cut ended before the fork did, with %v", err) //nolint:errorlint // It may be nil.
			return
		}
		over <- nil
	}()
	go func() {
		<-prepared
		time.Sleep(200 * time.Millisecond)
		over <- exec.CommandContext(t.Context(), "true").Run()
		giveUp()
	}()
	for range 2 {
		select {
		case err := <-over:
			must(t, err)
		case <-time.After(enginetest.Timeout):
			t.Fatal("the fork or the cut still waits")
		}
	}
}

func TestTheSearchForAProgramIsBounded(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	var distinct strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&distinct, "/%d:", i)
	}
	for path, want := range map[string]error{strings.Repeat(":", 3000): unix.ENOENT, distinct.String(): unix.E2BIG} {
		if _, err := a.Tree.Spawn(t.Context(), "missing", engine.Command{Args: []string{"missing"}, Env: []string{"PATH=" + path}}); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
