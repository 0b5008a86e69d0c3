package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

// The leader loses sight of a move, and its target is drained at any point of it.
func TestADrainedWorkerGetsNoActor(t *testing.T) {
	for name, forget := range map[string]func(s *Sim, source *Worker){
		"a new leader":      func(s *Sim, _ *Worker) { s.KillLeader(); s.Elect(0) },
		"a silent source":   func(s *Sim, w *Worker) { w.ControllersCutUntil = s.now + 15*time.Second; s.KillLeader(); s.Elect(0) },
		"an unanswered one": func(s *Sim, w *Worker) { w.DeafUntil = s.now + 15*time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds {
				s := cluster(seed, 3, 0)
				source, target := s.Workers[0], s.Workers[1]
				s.Create("a", source.Name)
				s.Run(time.Second)
				s.WarmTime, s.OneKernel = 4*time.Second, seed%2 == 0
				s.Do(func(sc *placement.Scheduler) { sc.Move("a", target.Name) })
				s.Run(10 * time.Millisecond)
				forget(s, source)
				s.Run(time.Duration(s.rand.Int64N(int64(5 * time.Second))))
				s.Cordon(target, true)
				if seed%3 == 0 { // The last commit is held up.
					for range 500 {
						if s.Run(10 * time.Millisecond); len(target.instances) > 0 {
							source.StoreCutUntil = s.now + time.Duration(s.rand.Int64N(int64(20*time.Second)))
							break
						}
					}
				}
				s.Run(time.Minute + 30*time.Second)
				checkSettled(t, s, seed)
				if target.drainedUnder == 0 {
					t.Fatalf("seed %d: the drain never ends", seed)
				}
			}
		})
	}
}

// The target has long forgotten the move by the time that its swap lands.
func TestADrainWaitsForAMoveWhoseLastCommitIsHeldUp(t *testing.T) {
	for seed := range *seeds / 5 {
		s, _ := pair(seed)
		target := s.Workers[1]
		s.Fails = func(_ *Worker, step *life.Step) bool {
			if step.Kind == life.Fence {
				s.StoreDownUntil, s.Fails = s.now+2*time.Minute, nil
			}
			return false
		}
		s.Do(func(sc *placement.Scheduler) { sc.Move("a", target.Name) })
		if s.Run(20 * time.Second); seed%2 == 1 {
			s.Elect(0)
		}
		s.Cordon(target, true)
		for range 1800 {
			if s.Run(100 * time.Millisecond); target.drainedUnder != 0 && target.Up() {
				target.Kill()
			}
		}
		checkSettled(t, s, seed)
		if target.Up() || s.Failovers > 0 {
			t.Fatalf("seed %d: the target is up: %v; %d failovers", seed, target.Up(), s.Failovers)
		}
	}
}

// The user named no worker, so the drain of the one that was chosen is no reason to fail.
func TestAMoveGoesElsewhereIfItsTargetIsDrainedMeanwhile(t *testing.T) {
	for seed := range *seeds / 5 {
		s := cluster(seed, 3, 0)
		s.Create("a", "w1")
		s.Create("b", "w3") // So w2 is chosen.
		s.Run(time.Second)
		s.WarmTime = 4 * time.Second
		var move *placement.Request
		s.Do(func(sc *placement.Scheduler) { move = sc.Move("a", "") })
		s.Run(10 * time.Millisecond)
		s.Cordon(s.Workers[1], true)
		s.Run(time.Minute)
		checkSettled(t, s, seed)
		if done, err := move.Result(); !done || err != nil || !slices.Equal(s.Running("a"), []string{"w3"}) {
			t.Fatalf("seed %d: the move gave %t and %v, and the actor runs on %v", seed, done, err, s.Running("a"))
		}
	}
}

// The moves take from no time to longer than the notice, and every fourth seed has no leader.
func TestANoticeOfThirtySecondsLosesNoWork(t *testing.T) {
	for seed := range *seeds / 5 {
		s := saved(seed, 4, 120)
		s.WarmTime = time.Duration(s.rand.ExpFloat64() * float64(10*time.Second))
		if seed%4 == 1 {
			s.KillLeader()
		}
		w := s.Workers[0]
		w.Notice(30 * time.Second)
		if s.Run(29 * time.Second); len(w.Actors()) > 0 {
			t.Fatalf("seed %d: with moves of %v, %v are left", seed, s.WarmTime, w.Actors())
		}
		s.Elect(0)
		s.Run(time.Minute)
		if checkSettled(t, s, seed); s.Failovers > 0 {
			t.Fatalf("seed %d: %d failovers", seed, s.Failovers)
		}
	}
}
