package engine_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// runStories runs a C file once with each of the arguments.
func runStories(t *testing.T, path string, stories ...string) {
	t.Parallel()
	for _, story := range stories {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			enginetest.RunC(t, path, story)
		})
	}
}

func TestAProcessThatCanMapNothingIsSaved(t *testing.T) {
	runStories(t, "testdata/cramped.c", "space", "data")
}

func TestAThreadKeepsItsOwnDescriptorTable(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/tables.c", "kinds", "write", "root", "crowd", "first_apart", "first_ended")
}

func TestASecondDescriptorTableStaysShared(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/tables.c", "chain", "child")
}

func TestADebuggerHearsOfAKillAfterARestore(t *testing.T) {
	runStories(t, "testdata/killed.c", "child", "threads", "stranger")
}

func TestACutShortensNoWriteThatAFilterLetsGoOn(t *testing.T) {
	runStories(t, "testdata/confined.c", "waits", "plain", "exact")
}

func TestACutEndsNoRareTransferEarly(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/transfers.c", "pwritev2", "sendmmsg", "unix_parts", "tcp_parts", "vain_part", "recvmmsg", "preadv2", "splice")
}

func TestACutProlongsNoReceiptOfMessagesPastItsTimeout(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/transfers.c", "timed", "overdue", "early")
}

func TestWhatACutAcceptsOfAThreadIsRestored(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/quirks.c", "exit_signal", "base", "selector", "full_queue", "cramped_vfork", "annex")
}

func TestALimitOnProcessorTimeCountsTheTimeBeforeARestore(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/quirks.c", "processor_limit")
}

func TestALimitOnProcessorTimeOutlastsTheWorker(t *testing.T) {
	t.Parallel()
	needKernel(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/quirks.c", "lasting_limit")
	out.Expect("ready\n")
	for range 2 { // The first new worker must save the past, and the second count it.
		a.Move()
		a.Detach()
		a.Attach()
	}
	out.Send("\n")
	out.Expect("alive\n")
	out.Send("\n")
	if code := out.Wait(); code != 128+int(unix.SIGKILL) {
		t.Errorf("it ended with code %d", code)
	}
}

func TestANewLimitOnProcessorTimeCountsFromTheLastRestore(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/quirks.c", "new_limit")
}

func TestALimitOnProcessorTimeCountsNoTimeThatItsProgramCouldNotSee(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/quirks.c", "later_limit", "same_limit")
}
