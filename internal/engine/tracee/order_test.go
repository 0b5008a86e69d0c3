package tracee_test

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestAStopThatIsGivenUpLetsNoIgnoredSignalShow(t *testing.T) {
	if !tracee.CanLeaveSleepers() {
		t.Skip("this host does not show which calls its threads sleep in")
	}
	a := enginetest.New(t)
	out := a.StartC("testdata/fragile.c")
	out.Expect("intact\n")
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	refusal, options := errors.New("no census"), patient
	options.Census = func() ([]int, error) {
		// From here on, each step of the release is followed by a signal like that of a child's exit.
		tracee.SetAfterRequest(func() {
			time.Sleep(20 * time.Millisecond)
			_ = unix.Kill(pids[1], unix.SIGCHLD)
			time.Sleep(20 * time.Millisecond)
		})
		return nil, refusal
	}
	_, err := tracee.Stop(t.Context(), pids[0], options)
	if tracee.SetAfterRequest(nil); !errors.Is(err, refusal) {
		t.Fatal(err)
	}
	out.Send("\n")
	out.ExpectCount("intact\n", 2)
}
