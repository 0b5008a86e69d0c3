package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestTheRestOfATransferLeavesAProgramsMappingsAlone(t *testing.T) {
	runStories(t, "testdata/waiters.c", "reserved", "untouched")
}

func TestAWaitingCallDoesNotGoOnWithAnotherFile(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/waiters.c", "write", "rest", "pipe", "read")
}

func TestTheRestOfATransferDoesNotGoToAnotherFile(t *testing.T) {
	runStories(t, "testdata/waiters.c", "unseen", "restored", "raw", "unchecked", "connection")
}

func TestATransferThatCannotBeCarriedOnReturnsItsTrueCount(t *testing.T) {
	runStories(t, "testdata/waiters.c", "whole_writes", "splice")
}

func TestOnlyASignalGivesASleepItsRemainder(t *testing.T) {
	runStories(t, "testdata/waiters.c", "remainder", "remainder_moved", "remainder_given")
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
