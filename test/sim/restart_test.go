package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
)

// The worker renews its predecessor's lease, and must not keep with that what it cannot run.
func TestARestartWithoutItsStoreStrandsNoActor(t *testing.T) {
	for ms := uint64(0); ms < 400; ms += 1 + 19*min(ms/40, 1) {
		s := cluster(ms, 3, 0)
		s.Create("moving", "w1")
		s.Create("staying", "w1")
		s.Run(2 * time.Second)
		s.Do(func(sc *placement.Scheduler) { sc.Move("moving", "w2") })
		s.Run(time.Duration(ms) * time.Millisecond)
		s.Workers[0].StoreCutUntil = s.now + time.Hour
		s.Workers[0].Restart()
		s.Run(30 * time.Second)
		if moving, staying := s.Running("moving"), s.Running("staying"); len(moving) != 1 || !slices.Equal(staying, []string{"w1"}) || len(s.Violations) > 0 {
			t.Fatalf("after a restart at %d ms they run on %v and %v, with %v", ms, moving, staying, s.Violations)
		}
	}
}

// The creator of an actor gives it up after FirstTries failures.
func TestANewActorWaitsForItsWorkerButNotForEver(t *testing.T) {
	for seed := range *seeds / 5 {
		for away, waits := range map[time.Duration]bool{9 * time.Second: true, forGood: false} {
			s := cluster(seed, 2, 0)
			s.Workers[0].ControllersCutUntil = s.now + away
			s.Run(3 * time.Second)
			s.Create("a", "w1")
			failures := 0
			for range 200 {
				s.Run(100 * time.Millisecond)
				v, _ := s.leader.sched.View(s.now, "a")
				failures = max(failures, v.Failures)
			}
			if (failures < placement.FirstTries) != waits || slices.Contains(s.Running("a"), "w1") != waits {
				t.Fatalf("seed %d: with w1 away for %v, a has failed %d times and runs on %v", seed, away, failures, s.Running("a"))
			}
		}
	}
}

// The mark on the head is what keeps a takeover from recording a loss.
func TestAResumeCountsAsRunOnlyFromItsThaw(t *testing.T) {
	for seed := range *seeds / 5 {
		s := cluster(seed, 3, 1)
		s.FetchTime = time.Second
		s.Do(func(sc *placement.Scheduler) { sc.Suspend("a0") })
		s.Run(3 * time.Second)
		s.Do(func(sc *placement.Scheduler) { sc.Resume("a0") })
		for range 2 { // Its next worker dies too.
			epoch := s.heads["a0"].Epoch
			for range 300 {
				if s.Run(100 * time.Millisecond); s.heads["a0"].Epoch > epoch {
					break
				}
			}
			s.Run(time.Duration(seed%8) * 100 * time.Millisecond)
			h := s.heads["a0"]
			if h.Epoch != epoch+1 || !h.unrun {
				t.Fatalf("seed %d: while it is rebuilt, its head is %+v", seed, h)
			}
			s.byName[h.Owner.Node].Kill()
		}
		s.Run(30 * time.Second)
		if checkSettled(t, s, seed); s.heads["a0"].unrun {
			t.Fatalf("seed %d: it runs under the mark", seed)
		}
	}
}

// A leader answers calls once it is warm.
func TestANewLeadersFirstAnswerShowsWhatRuns(t *testing.T) {
	for seed := range *seeds / 5 {
		s := cluster(seed, 3, 9)
		s.KillLeader()
		s.Run(time.Duration(seed) * 200 * time.Millisecond)
		for s.Elect(0); !s.leader.sched.Warm(); {
			s.Run(time.Millisecond)
		}
		for id, h := range s.heads {
			if v, _ := s.leader.sched.View(s.now, id); v.State != placement.StateRunning || v.Node != h.Owner.Node || v.Epoch != 1 {
				t.Fatalf("seed %d: %s is seen as %+v", seed, id, v)
			}
		}
	}
}

func TestASlowRestartLosesNoActor(t *testing.T) {
	for name, meanwhile := range map[string]func(*Sim, *Worker){
		"nothing":      func(*Sim, *Worker) {},
		"a new leader": func(s *Sim, _ *Worker) { s.KillLeader(); s.Elect(0) },
		"a removal":    func(s *Sim, w *Worker) { s.Do(func(sc *placement.Scheduler) { sc.Remove(w.Actors()[0]) }) },
	} {
		for seed := range *seeds / 5 {
			s := cluster(seed, 3, 12)
			w := s.Workers[0]
			actors := w.Actors()[1:]
			w.Stop()
			s.Run(time.Second)
			meanwhile(s, w)
			s.Run(time.Duration(1+seed*3%28) * time.Second)
			w.Restart()
			s.Run(20 * time.Second)
			for _, id := range actors {
				if on := s.Running(id); !slices.Equal(on, []string{w.Name}) || s.Failovers > 0 || len(s.Violations) > 0 {
					t.Fatalf("%s, seed %d: %s runs on %v after %d failovers, with %v", name, seed, id, on, s.Failovers, s.Violations)
				}
			}
		}
	}
}

func TestARestartThatNeverEndsIsAFailover(t *testing.T) {
	for seed := range *seeds / 5 {
		s := cluster(seed, 3, 12)
		w := s.Workers[0]
		actors := w.Actors()
		w.Stop()
		s.Run(lease.RestartGrace + lease.TTL)
		for _, id := range actors {
			if on := s.Running(id); len(on) != 1 || on[0] == w.Name || len(s.Violations) > 0 {
				t.Fatalf("seed %d: %s runs on %v, with %v", seed, id, on, s.Violations)
			}
		}
	}
}

func TestNewLeadersDoNotBeginARestartsGraceAgain(t *testing.T) {
	for seed := range *seeds / 5 {
		s := cluster(seed, 3, 12)
		w := s.Workers[0]
		actors := w.Actors()
		w.Stop()
		for range 3 {
			s.Run(15 * time.Second)
			s.KillLeader()
			s.Elect(0)
		}
		s.Run(10 * time.Second)
		for _, id := range actors {
			if on := s.Running(id); len(on) != 1 || on[0] == w.Name || len(s.Violations) > 0 {
				t.Fatalf("seed %d: %s runs on %v, with %v", seed, id, on, s.Violations)
			}
		}
	}
}

func TestAForcedDrainDoesNotWaitOutARestart(t *testing.T) {
	for seed := range *seeds / 5 {
		s := saved(seed, 3, 12)
		w := s.Workers[0]
		actors := w.Actors()
		w.Stop()
		s.Run(time.Second)
		s.Cordon(w, true)
		s.Do(func(sc *placement.Scheduler) { sc.Evict(w.Name, placement.Kill) })
		if s.Run(9 * time.Second); away(s, actors, w) != len(actors) {
			t.Fatalf("seed %d: %d of %d actors run elsewhere", seed, away(s, actors, w), len(actors))
		}
		w.Restart()
		s.Run(10 * time.Second)
		checkSettled(t, s, seed)
	}
}
