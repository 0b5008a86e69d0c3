package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

const forGood = 24 * time.Hour

// pair returns a cluster whose first worker runs a and b.
func pair(seed uint64) (*Sim, *Worker) {
	s := cluster(seed, 3, 0)
	s.Create("a", "w1")
	s.Create("b", "w1")
	s.Run(2 * time.Second)
	return s, s.Workers[0]
}

// expect fails unless a is in a state and, if it runs, has left the first worker.
func expect(t *testing.T, s *Sim, seed uint64, state placement.State) {
	t.Helper()
	v, _ := s.leader.sched.View(s.now, "a")
	if len(s.Violations) > 0 || v.State != state || v.Busy || slices.Contains(s.Running("a"), "w1") {
		t.Fatalf("seed %d: a runs on %v and is seen as %+v; %v", seed, s.Running("a"), v, s.Violations)
	}
}

func TestAnActorLeavesAWorkerThatReachesOnlyTheStore(t *testing.T) {
	for name, c := range map[string]struct {
		wish func(*placement.Scheduler)
		want placement.State
	}{
		"forced drain":      {func(sc *placement.Scheduler) { sc.Cordon("w1", true); sc.Evict("w1", placement.ForceStop) }, placement.StateRunning},
		"suspension":        {func(sc *placement.Scheduler) { sc.Suspend("a") }, placement.StateSuspended},
		"rollback if saved": {func(sc *placement.Scheduler) { sc.RollbackAs("a", 1, 7, true) }, placement.StateRunning},
		"rollback":          {func(sc *placement.Scheduler) { sc.Rollback("a", 1) }, placement.StateRunning},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds / 5 {
				s, w := pair(seed)
				w.ControllersCutUntil = s.now + forGood
				if s.Run(time.Duration(seed) * 7 * time.Second); seed%3 == 1 {
					s.Elect(0)
					s.Run(5 * time.Second)
				}
				s.Do(c.wish)
				s.Run(30 * time.Second)
				expect(t, s, seed, c.want)
				if s.Failovers > 0 {
					t.Fatalf("seed %d: work was lost", seed)
				}
			}
		})
	}
}

func TestNoActorOutlastsItsRemoval(t *testing.T) {
	for seed := range *seeds / 5 {
		s, w := pair(seed)
		w.ControllersCutUntil = s.now + forGood
		for _, id := range []string{"b", "a"} {
			s.Do(func(sc *placement.Scheduler) { sc.Remove(id) })
			s.Run(time.Duration(seed) * 300 * time.Millisecond)
		}
		s.Run(30 * time.Second)
		expect(t, s, seed, "")
	}
}

func TestAWorkerLosesTheStoreInALastCommit(t *testing.T) {
	for name, c := range map[string]struct {
		wish func(*placement.Scheduler)
		want placement.State
	}{
		"move":       {func(sc *placement.Scheduler) { sc.Move("a", "w2") }, placement.StateRunning},
		"suspension": {func(sc *placement.Scheduler) { sc.Suspend("a") }, placement.StateSuspended},
		"exit":       {nil, placement.StateRunning},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds / 5 {
				s, w := pair(seed)
				s.Fails = func(_ *Worker, step *life.Step) bool {
					if step.Kind == life.Fence {
						w.StoreCutUntil = s.now + forGood
					}
					return false
				}
				if c.wish == nil {
					w.Exit("a")
					s.Run(time.Duration(seed+1) * time.Second)
					s.Do(func(sc *placement.Scheduler) { sc.Rollback("a", 1) })
				} else {
					s.Do(c.wish)
				}
				if s.Run(time.Second); seed%3 == 1 {
					s.Elect(0)
				}
				s.Run(30 * time.Second)
				expect(t, s, seed, c.want)
				if c.wish != nil && len(s.lastCuts) > 0 {
					t.Fatalf("seed %d: the last cut was not committed", seed)
				}
			}
		})
	}
}

func TestOnlyASuspensionOutlastsTheIndex(t *testing.T) {
	s, _ := pair(1)
	s.Do(func(sc *placement.Scheduler) { sc.Suspend("b") })
	s.Run(time.Second)
	s.Do(func(sc *placement.Scheduler) { sc.Halt(true) })
	s.Run(time.Second)
	s.LoseIndex()
	s.Elect(0)
	s.Run(10 * time.Second)
	checkSettled(t, s, 1)
	if len(s.Running("a")) != 1 || len(s.Running("b")) != 0 {
		t.Fatalf("a runs on %v, and b on %v", s.Running("a"), s.Running("b"))
	}
}

// halfCutOff does at random one of the things that take a long or one-sided partition.
func halfCutOff(s *Sim, r *rand.Rand, actors int) {
	w, id := s.Workers[r.IntN(len(s.Workers))], fmt.Sprint("a", r.IntN(actors))
	long := 10*time.Second + time.Duration(r.Int64N(int64(20*time.Second)))
	move := func() {
		s.Do(func(sc *placement.Scheduler) {
			if v, _ := sc.View(s.now, id); !v.Busy && v.Phase == placement.Running {
				sc.Move(id, w.Name)
			}
		})
	}
	switch r.IntN(4) {
	case 0:
		w.ControllersCutUntil = s.now + long
	case 1: // A forced drain.
		s.Cordon(w, true)
		s.Do(func(sc *placement.Scheduler) {
			sc.Evict(w.Name, []placement.Kind{"", placement.ForceStop, placement.Kill}[r.IntN(3)])
		})
	case 2: // A drain of a move's target.
		move()
		s.Run(time.Duration(r.Int64N(int64(restoreTime))))
		s.Elect(0)
		s.Cordon(w, true)
	case 3: // The source loses the store while the target rebuilds.
		move()
		s.Run(restoreTime / 2)
		if on := s.instances[id]; len(on) > 0 {
			on[0].worker.StoreCutUntil = s.now + long
		}
	}
}

func TestNeverTwoInstancesAndNeverStuckWhenHalfCutOff(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/3, 1); seed++ {
		s := cluster(seed, 5, 20)
		if *seeds == 1 {
			s.Trace = t.Output()
		}
		chaosWith(t, seed, s, func(s *Sim, r *rand.Rand, actors *int) {
			if r.IntN(5) == 0 {
				halfCutOff(s, r, *actors)
			} else {
				disturb(s, r, actors)
			}
		})
		checkSettled(t, s, seed)
	}
}

// The next process takes the instance back, or the leader's swap hands it over, and never both.
func TestASourceRestartsWhileTheLeaderFinishesItsMove(t *testing.T) {
	for seed := range *seeds {
		s, w := pair(seed)
		s.Fails = func(_ *Worker, step *life.Step) bool {
			if step.Kind == life.Fence {
				w.StoreCutUntil, s.Fails = s.now+forGood, nil
			}
			return false
		}
		s.Do(func(sc *placement.Scheduler) { sc.Move("a", "w2") })
		s.Run(5 * time.Second)
		s.StoreDownUntil, s.Jitter, s.Late = s.now+time.Duration(seed%3)*time.Second, 200*time.Millisecond, 0.1
		s.Run(time.Duration(s.rand.Int64N(int64(3 * time.Second))))
		w.Restart()
		w.StoreCutUntil = s.now + time.Duration(s.rand.Int64N(int64(time.Second)))*time.Duration(seed%4)
		s.Run(10 * time.Second)
		s.Jitter, s.Late = 0, 0
		s.Run(30 * time.Second)
		checkSettled(t, s, seed)
	}
}

// Each repetition of the wish changes the worker's lease, which calls off the save under way.
func TestAStopNoteOutlastsASlowSaveAndAWrongClock(t *testing.T) {
	for name, hinder := range map[string]func(*Sim, *Worker){
		"slow save":   func(s *Sim, _ *Worker) { s.RoundTime = time.Minute },
		"wrong clock": func(_ *Sim, w *Worker) { w.Ahead = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds / 5 {
				s, w := pair(seed)
				w.ControllersCutUntil = s.now + forGood
				hinder(s, w)
				s.Do(func(sc *placement.Scheduler) { sc.Suspend("a") })
				s.Run(10 * time.Minute)
				expect(t, s, seed, placement.StateSuspended)
			}
		})
	}
}

func TestAForcedDrainDoesNotWaitForASuspensionThatKeepsFailing(t *testing.T) {
	for seed := range *seeds / 5 {
		s, w := pair(seed)
		w.ControllersCutUntil = s.now + forGood
		s.Fails = func(_ *Worker, step *life.Step) bool { return step.Kind == life.Round }
		s.Do(func(sc *placement.Scheduler) { sc.Suspend("a") })
		s.Run(6 * time.Minute)
		s.Do(func(sc *placement.Scheduler) { sc.Cordon("w1", true); sc.Evict("w1", placement.ForceStop) })
		s.Run(30 * time.Second)
		expect(t, s, seed, placement.StateSuspended)
	}
}

func TestAnExitBehindAStuckCheckpointIsRolledBack(t *testing.T) {
	for seed := range *seeds / 5 {
		s, w := pair(seed)
		w.StoreCutUntil = s.now + forGood
		w.Checkpoint("a")
		s.Run(100 * time.Millisecond)
		w.Exit("a")
		s.Run(time.Duration(seed+1) * time.Second)
		s.Do(func(sc *placement.Scheduler) { sc.Rollback("a", 1) })
		s.Run(30 * time.Second)
		expect(t, s, seed, placement.StateRunning)
	}
}

func TestAWithdrawnSuspensionStopsNothingLater(t *testing.T) {
	for seed := range uint64(6) {
		s, w := pair(seed)
		w.ControllersCutUntil = s.now + 10*time.Minute
		s.Fails = func(_ *Worker, step *life.Step) bool { return step.Kind == life.Round }
		s.Do(func(sc *placement.Scheduler) { sc.Suspend("a") })
		if s.Run(9 * time.Minute); seed%3 == 1 {
			s.Elect(0)
			s.Run(5 * time.Second)
		}
		if seed%3 == 2 {
			s.StoreDownUntil = s.now + time.Second
		}
		s.Do(func(sc *placement.Scheduler) { sc.Resume("a") })
		s.Run(5 * time.Minute)
		s.Fails = nil
		s.Run(time.Hour)
		before := w.instances["a"]
		w.Restart()
		if s.Run(time.Minute); before == nil || w.instances["a"] != before || len(s.Violations) > 0 {
			t.Errorf("seed %d: the actor was stopped after its suspension was withdrawn; %v", seed, s.Violations)
		}
	}
}

// The worker remembers the ForceStop. What it has not saved is still whole when it gets the store back.
func TestAWithdrawnWishCostsAStuckExitNothing(t *testing.T) {
	for name, wish := range map[string]func(sc *placement.Scheduler, on bool){
		"halt": func(sc *placement.Scheduler, on bool) { sc.Halt(on) },
		"forced drain": func(sc *placement.Scheduler, on bool) {
			sc.Cordon("w1", on)
			sc.Evict("w1", placement.ForceStop)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds / 5 {
				s, w := pair(seed)
				s.StoreDownUntil, w.StoreCutUntil = s.now+time.Minute, s.now+2*time.Minute
				w.Exit("a")
				for _, on := range []bool{true, false} {
					s.Run(time.Duration(seed%20+1) * time.Second)
					s.Do(func(sc *placement.Scheduler) { wish(sc, on) })
				}
				s.Run(3 * time.Minute)
				expect(t, s, seed, placement.StateExited)
			}
		})
	}
}
