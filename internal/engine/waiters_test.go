package engine_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestTheRestOfATransferLeavesAProgramsMappingsAlone(t *testing.T) {
	runStories(t, "testdata/waiters.c", "reserved", "untouched")
}

func TestAWaitingCallDoesNotGoOnWithAnotherFile(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/waiters.c", "write", "rest", "pipe", "read", "splice_astray")
}

func TestTheRestOfATransferDoesNotGoToAnotherFile(t *testing.T) {
	runStories(t, "testdata/waiters.c", "unseen", "restored", "raw", "unchecked", "connection")
}

func TestATransferThatCannotBeCarriedOnReturnsItsTrueCount(t *testing.T) {
	runStories(t, "testdata/waiters.c", "whole_writes")
}

func TestACutShortensNoSpliceOrCopy(t *testing.T) {
	runStories(t, "testdata/waiters.c", "splice", "splice_raw", "copy")
}

func TestOnlyASignalGivesASleepItsRemainder(t *testing.T) {
	runStories(t, "testdata/waiters.c", "remainder", "remainder_moved", "remainder_given", "bare", "bare_moved", "bare_given", "bare_crowd")
}

func TestAChildWithAnOrphanedForkRemembersItsExec(t *testing.T) {
	runStories(t, "testdata/executed.c", "orphan", "daemon", "subreaper", "sibling")
}

func TestAConfinedChildRemembersItsExec(t *testing.T) {
	if err := engine.CanLandlock(); err != nil {
		t.Skip(err)
	}
	runStories(t, "testdata/executed.c", "confined", "landlocked", "own_network", "own_pids")
}

func TestAShutdownEndsTheRestOfAWrite(t *testing.T) {
	runStories(t, "testdata/waiters.c", "own_end", "far_end", "pwritev2", "sendfile", "sendmmsg")
}

func TestACutEndsNoCallForTheFileOfTheCallBefore(t *testing.T) {
	runStories(t, "testdata/waiters.c", "moving_on")
}

func TestACutShortensNoReadThatWaitsForMoreBytes(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/waiters.c", "terminal", "unix", "tcp", "between_bytes")
}

func TestACutRestartsNoTimeoutOfATerminal(t *testing.T) {
	runStories(t, "testdata/waiters.c", "timeout")
}

func TestACutMakesNoSleeperMeetItsFilter(t *testing.T) {
	runStories(t, "testdata/waiters.c", "filtered")
}

func TestAThreadThatIsCancelledInTheRestOfATransferRunsItsCleanups(t *testing.T) {
	t.Parallel()
	for _, linking := range []string{"-pie", "-static", "-static-pie"} {
		t.Run(linking, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Install("/app/cancelled", enginetest.CompileC(t, "testdata/cancelled.c", linking, "-fexceptions"))
			a.Start("/app/cancelled").Serve()
		})
	}
}

func TestAUnixConnectTimesOutAsItWouldHave(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/waiters.c", "connect")
}

func TestAnIgnoredSignalBesideACutShortensNoWrite(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/pestered.c")
	out.Expect("running\n")
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	ctx, cancel := context.WithCancel(t.Context())
	var signalling sync.WaitGroup
	defer signalling.Wait()
	defer cancel()
	signalling.Go(func() {
		for ctx.Err() == nil && unix.Kill(int(pids[1]), unix.SIGWINCH) == nil {
			time.Sleep(100 * time.Microsecond)
		}
	})
	for i := 0; i < 150 && !out.Exited(); i++ {
		a.Cut()
	}
	out.Send("\n")
	out.Succeed()
}
