//go:build known

package sim

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

func TestKnownAMoveWhoseRoundsDoNotShrinkStopsItsActorForLong(t *testing.T) {
	s := saved(1, 3, 1)
	s.RoundTime, s.CutTime = 15*time.Second, 15*time.Second
	s.Fails = func(_ *Worker, step *life.Step) bool {
		if step.Kind == life.Cut {
			t.Errorf("it stands still for %v, and may for %v", s.CutTime, step.Limit)
		}
		return false
	}
	s.Do(func(sc *placement.Scheduler) { sc.Move("a0", "") })
	s.Run(2 * time.Minute)
}
