package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

// Each party to a move dies at every millisecond of the handover, and every 20 ms of the restore.
func TestAMoveEndsInOnePlaceWhoeverDies(t *testing.T) {
	deaths := map[string]func(s *Sim){
		"source":          func(s *Sim) { s.Workers[0].Kill() },
		"target":          func(s *Sim) { s.Workers[1].Kill() },
		"leader":          func(s *Sim) { s.KillLeader(); s.Run(2 * time.Second); s.Elect(0) },
		"source's worker": func(s *Sim) { s.Workers[0].Restart() },
		"target's worker": func(s *Sim) { s.Workers[1].Restart() },
		"all three":       func(s *Sim) { s.Workers[0].Kill(); s.Workers[1].Kill(); s.KillLeader(); s.Elect(0) },
	}
	for name, die := range deaths {
		t.Run(name, func(t *testing.T) {
			stages := map[string]bool{}
			for ms := uint64(0); ms < 400; ms += 1 + 19*min(ms/40, 1) {
				s := cluster(ms, 3, 0)
				s.Create("a", "w1")
				s.Run(2 * time.Second)
				s.Do(func(sc *placement.Scheduler) { sc.Move("a", "w2") })
				s.Run(time.Duration(ms) * time.Millisecond)
				stages[fmt.Sprint(s.Running("a"))] = true
				die(s)
				s.Run(30 * time.Second)
				checkSettled(t, s, ms)
				if on := s.Running("a"); len(on) != 1 {
					t.Fatalf("after a death at %d ms it runs on %v", ms, on)
				}
			}
			if !stages["[w1]"] || !stages["[]"] || !stages["[w2]"] {
				t.Fatalf("the deaths missed a stage of the move: %v", stages)
			}
		})
	}
}

func TestACancelledDrainKeepsWhatHasNotLeft(t *testing.T) {
	s := cluster(1, 1, 40)
	s.AddWorker()
	s.Run(time.Second)
	s.Do(func(sc *placement.Scheduler) { sc.Cordon("w1", true) })
	s.Do(func(sc *placement.Scheduler) { sc.Cordon("w1", false) })
	s.Run(10 * time.Second)
	checkSettled(t, s, 1)
	if stayed := len(s.Workers[0].Actors()); stayed != 32 || s.Failovers > 0 {
		t.Fatalf("%d of 40 stayed and %d failed over, want all but the 8 under way, and none", stayed, s.Failovers)
	}
}

func TestTheNextInLineOutlastsALeaderAndAMajority(t *testing.T) {
	s := cluster(1, 1, 40)
	for range 60 {
		s.AddWorker()
	}
	s.Run(time.Second)
	s.Do(func(sc *placement.Scheduler) {
		for _, w := range s.Workers[2:] {
			sc.Line(w.Name)
		}
	})
	s.Run(time.Second)
	s.Elect(0)
	s.Run(3 * time.Second)
	s.Do(func(sc *placement.Scheduler) { sc.Cordon("w1", true) })
	s.Run(10 * time.Second)
	checkSettled(t, s, 1)
	if i := slices.IndexFunc(s.Workers[2:], func(w *Worker) bool { return len(w.Actors()) > 0 }); i >= 0 || len(s.Workers[1].Actors()) != 40 {
		t.Fatalf("w2, the only worker that is not in line, has %d of 40", len(s.Workers[1].Actors()))
	}
}

func TestADrainDoesNotSwampItsTarget(t *testing.T) {
	s := cluster(1, 10, 400)
	target := s.AddWorker()
	target.Memory = 1000 * ActorMemory
	s.Run(time.Second)
	s.Do(func(sc *placement.Scheduler) {
		for _, w := range s.Workers[:10] {
			sc.Cordon(w.Name, true)
		}
	})
	most := 0
	for range 3000 {
		s.Run(10 * time.Millisecond)
		stopped := 400
		for _, w := range s.Workers {
			stopped -= len(w.Actors())
		}
		most = max(most, stopped)
	}
	checkSettled(t, s, 1)
	// Its 64 cores allow 16 moves, and as many can begin while those are between their two steps.
	if most > 32 || len(target.Actors()) != 400 {
		t.Fatalf("%d actors were stopped at once, and %d of 400 arrived", most, len(target.Actors()))
	}
}

func TestADrainMovesItsHotActorsFirst(t *testing.T) {
	s := cluster(1, 1, 0)
	s.Hot = func(id string) bool { return id == "a9" }
	for i := range 40 {
		s.Create(fmt.Sprint("a", i), "w1")
	}
	s.AddWorker()
	s.Run(time.Minute)
	var begun []string
	s.Fails = func(_ *Worker, step *life.Step) bool {
		if step.Kind == life.Warm && !slices.Contains(begun, step.ID) {
			begun = append(begun, step.ID)
		}
		return false
	}
	s.Do(func(sc *placement.Scheduler) { sc.Cordon("w1", true) })
	s.Run(10 * time.Second)
	if at := slices.Index(begun, "a9"); at < 0 || at >= 8 {
		t.Fatalf("the moves began in the order %v", begun)
	}
}

func TestADrainAvoidsAWorkerThatFailedARestore(t *testing.T) {
	s := cluster(1, 2, 40)
	faulty := s.AddWorker()
	s.Run(time.Second)
	s.RestoreFailures = 1
	s.Do(func(sc *placement.Scheduler) { sc.Move(s.Workers[1].Actors()[0], faulty.Name) })
	s.Run(restoreTime + 100*time.Millisecond)
	s.RestoreFailures = 0
	s.Run(2 * time.Second)
	s.Do(func(sc *placement.Scheduler) { sc.Cordon("w1", true) })
	s.Run(10 * time.Second)
	checkSettled(t, s, 1)
	if got := len(s.Workers[1].Actors()); got != 40 {
		t.Fatalf("%d of 40 are on the sound worker", got)
	}
}

func TestANewLeaderCallsNoWorkerDrainedThatIsRestoring(t *testing.T) {
	s := cluster(1, 2, 0)
	s.FetchTime = time.Minute
	s.Create("a", "w2")
	s.Run(time.Second)
	s.Elect(0)
	s.StoreDownUntil = s.now + 3*time.Second
	s.Do(func(sc *placement.Scheduler) { sc.Cordon("w2", true) })
	for range 500 {
		s.Run(10 * time.Millisecond)
		if v, _ := s.leader.sched.Node(s.now, "w2"); v.Empty {
			t.Fatalf("drained at %v", s.now)
		}
	}
	s.Run(2 * time.Minute)
	if v, _ := s.leader.sched.Node(s.now, "w2"); !v.Empty || !slices.Equal(s.Running("a"), []string{"w1"}) {
		t.Fatalf("w2 is %+v, and a runs on %v", v, s.Running("a"))
	}
}

func TestAFullFleetKeepsRoomForADeath(t *testing.T) {
	s := cluster(1, 25, 0)
	created := 0
	for ; ; created++ {
		if _, full := s.leader.sched.Room(s.now, ""); full != nil {
			break
		}
		s.Create(fmt.Sprint("a", created), "")
		s.Run(400 * time.Millisecond)
	}
	s.Workers[0].Kill()
	s.Run(10 * time.Second)
	checkSettled(t, s, 1)
	if created < 25*128*9/10 {
		t.Fatalf("only %d actors were taken", created)
	}
}

func TestDrainedWorkersThatAreSwitchedOffDelayNoFailover(t *testing.T) {
	s := cluster(1, 60, 120)
	s.Do(func(sc *placement.Scheduler) {
		for _, w := range s.Workers[:50] {
			sc.Cordon(w.Name, true)
		}
	})
	s.Run(10 * time.Second)
	for _, w := range s.Workers[:50] {
		w.Kill()
	}
	s.Run(2 * time.Second)
	s.Workers[50].Kill()
	s.Run(6 * time.Second)
	checkSettled(t, s, 1)
}

func TestAMoveThatFailsBeforeTheHandoverLosesNothing(t *testing.T) {
	for _, kind := range []life.StepKind{life.Warm, life.Round, life.Depart, life.Cut, life.Send, life.Rebuild, life.Fence} {
		s := cluster(1, 2, 0)
		s.Create("a", "w1")
		s.Run(time.Second)
		s.Fails = func(_ *Worker, step *life.Step) bool { return step.Kind == kind }
		var move *placement.Request
		s.Do(func(sc *placement.Scheduler) { move = sc.Move("a", "w2") })
		s.Run(2 * time.Second)
		checkSettled(t, s, 1)
		if _, err := move.Result(); err == nil || !strings.Contains(err.Error(), errInjected.Error()) || s.heads["a"].Epoch != 1 {
			t.Errorf("with a failing %s the move says %v, and the head is %+v", kind, err, s.heads["a"])
		}
	}
}

func TestADrainHandsNothingToATargetThatHasDied(t *testing.T) {
	for ms := range time.Duration(30) {
		s := cluster(uint64(ms), 2, 0)
		s.WarmTime = time.Second
		s.Create("a", "w1")
		s.Run(time.Second)
		s.Do(func(sc *placement.Scheduler) { sc.Cordon("w1", true) })
		s.Run(ms * 40 * time.Millisecond)
		s.Workers[1].Kill()
		s.Run(20 * time.Second)
		if h := s.heads["a"]; h.Epoch != 1 || !slices.Equal(s.Running("a"), []string{"w1"}) {
			t.Fatalf("after a death at %d ms the head is %+v", ms*40, h)
		}
	}
}

func TestASuspensionForIdlenessStaysConditionalUnderANewLeader(t *testing.T) {
	s := cluster(1, 1, 1)
	s.Workers[0].StoreCutUntil = s.now + 8*time.Second
	s.Do(func(sc *placement.Scheduler) { sc.Doze("a0") })
	s.Run(time.Second)
	s.Busy = func(string) bool { return true }
	s.Elect(0)
	s.Run(30 * time.Second)
	checkSettled(t, s, 1)
	if h := s.heads["a0"]; h.Phase != placement.Running || h.Epoch != 1 {
		t.Fatalf("the head is %+v", h)
	}
}

// The worker loses the store at every millisecond of taking an actor, and while it rebuilds that.
func TestAStartWithoutTheStoreCostsNoNeighbourAnything(t *testing.T) {
	for ms := range time.Duration(30) {
		s := cluster(uint64(ms), 2, 0)
		s.Create("neighbour", "w1")
		s.Run(time.Second)
		w := s.Workers[0]
		s.Create("a", "w1")
		s.Run(time.Second)
		s.Do(func(sc *placement.Scheduler) { sc.Suspend("a") })
		s.Run(time.Second)
		s.Do(func(sc *placement.Scheduler) { sc.Resume("a") }) // It goes back to where it slept.
		s.Run(ms * time.Millisecond)
		w.StoreCutUntil = s.now + time.Minute
		s.Fails = func(on *Worker, step *life.Step) bool { return on == w && step.Kind == life.Rebuild }
		s.Run(50 * time.Second)
		if a, neighbour := s.Running("a"), s.Running("neighbour"); !slices.Equal(neighbour, []string{"w1"}) || !slices.Equal(a, []string{"w2"}) {
			t.Fatalf("after a cut at %d ms, a runs on %v and its neighbour on %v", ms, a, neighbour)
		}
	}
}
