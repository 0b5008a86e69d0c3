package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// Only the alarm can end the wait. On a host so slow that it does that before the restart, the test shows nothing.
func TestARestartedWaitEndsOnTimeUnderTheNextWorker(t *testing.T) {
	for name, restart := range map[string]func(*testing.T, *enginetest.Actor){
		"a move": func(_ *testing.T, a *enginetest.Actor) { a.Move() },
		"a stop": func(t *testing.T, a *enginetest.Actor) { a.Hold(); must(t, a.Tree.Resume()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			out := a.StartC("testdata/overdue.c")
			out.Expect("ready\n")
			a.Move()
			out.Send("\n")
			out.Expect("longer\n")
			restart(t, a)
			a.Detach()
			a.Attach()
			out.Send("\n")
			out.Succeed()
		})
	}
}
