//go:build known

package sim

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

// The request stays in the head, and the worker finds it at its next change of lease. Nothing is lost but connections.
func TestKnownAWithdrawnSuspensionStopsNothingLater(t *testing.T) {
	s, w := pair(1)
	w.ControllersCutUntil = s.now + 10*time.Minute
	s.Fails = func(_ *Worker, step *life.Step) bool { return step.Kind == life.Round }
	s.Do(func(sc *placement.Scheduler) { sc.Suspend("a") })
	s.Run(9 * time.Minute)
	s.Do(func(sc *placement.Scheduler) { sc.Resume("a") })
	s.Run(5 * time.Minute)
	s.Fails = nil
	s.Run(time.Hour)
	before := w.instances["a"]
	if before == nil {
		t.Fatal("could not run: the actor has left already")
	}
	w.Restart()
	if s.Run(time.Minute); w.instances["a"] != before {
		t.Error("a restart of the worker stopped the actor, an hour after its suspension was withdrawn")
	}
}
