//go:build known

package tracee_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestKnownAnIgnoredSignalFromTheHostFailsAWaitBesideAParent(t *testing.T) {
	a := enginetest.New(t)
	out := a.StartC("testdata/beside_parents.c")
	out.Expect("running\n")
	pids, _ := tracee.Walk(a.Sandbox.Pid())
	tracee.SetAfterRequest(func() {
		_ = unix.Kill(int(pids[1]), unix.SIGWINCH)
		time.Sleep(time.Millisecond)
	})
	defer tracee.SetAfterRequest(nil)
	for i := 0; i < 200 && !out.Exited(); i++ {
		if g, err := tracee.Stop(t.Context(), pids[0], patient); err == nil { // It fails as the program ends.
			_, _ = g.Release()
		}
	}
	if !out.Exited() {
		out.Send("\n")
	}
	out.Succeed()
}
