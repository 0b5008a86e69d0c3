package sim

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

// The store stops in the last commit of a move, and is recovered without its upload. The leader reaches it before the source does.
func TestAnActorOutlivesTheLossOfItsLastCut(t *testing.T) {
	for seed := range *seeds / 5 {
		s, source := pair(seed)
		target, epoch := s.Workers[1], s.heads["a"].Epoch
		s.Fails = func(_ *Worker, step *life.Step) bool {
			if step.Kind == life.Fence {
				s.StoreDownUntil, source.StoreCutUntil, s.Fails = s.now+time.Minute, s.now+time.Minute+9*time.Second, nil
			}
			return false
		}
		s.Do(func(sc *placement.Scheduler) { sc.Move("a", target.Name) })
		s.Run(30 * time.Second)
		for _, c := range s.lastCuts {
			c.lost = true
		}
		if seed%2 == 1 {
			s.Elect(0) // The wish is forgotten.
		} else {
			epoch++
		}
		s.Run(time.Minute)
		checkSettled(t, s, seed)
		if s.Failovers > 0 || s.heads["a"].Epoch != epoch {
			t.Fatalf("seed %d: the instance was lost", seed)
		}
		s.Cordon(target, true)
		if s.Run(time.Minute); target.drainedUnder == 0 {
			t.Fatalf("seed %d: the target's drain still waits for the move", seed)
		}
	}
}
