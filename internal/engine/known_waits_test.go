//go:build known

package engine_test

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/sandbox"
)

func TestKnownAnIgnoredSignalShortensAWriteToAReplacedNumber(t *testing.T) {
	signalDuringALoad(t, "renumbered")
}

// The note is taken away, as if the worker had been killed before it wrote it. Only the alarm could end the wait.
func TestKnownAKilledWorkerLeavesNoAlarms(t *testing.T) {
	a := enginetest.New(t)
	out := a.StartC("testdata/overdue.c")
	out.Expect("ready\n")
	a.Move()
	out.Send("\n")
	out.Expect("longer\n")
	a.Hold()
	must(t, a.Tree.Resume())
	a.Detach()
	noted, err := sandbox.ReadNote[[]tracee.Alarm](a.Sandbox, sandbox.Alarms)
	if must(t, err); len(noted) == 0 {
		t.Skip("the wait was over before the restart")
	}
	must(t, a.Sandbox.LeaveNote(sandbox.Alarms, nil))
	a.Attach()
	out.Send("\n")
	a.Timeout = 8 * time.Second
	defer func() { a.Timeout = enginetest.Timeout }()
	out.Succeed()
}
