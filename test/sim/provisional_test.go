package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

// streaming returns a cluster in which the follower of a hot actor has a provisional cut of it.
func streaming(seed uint64) (s *Sim, owner, follower *Worker) {
	s = New(seed)
	s.Zones, s.Hot = 3, func(string) bool { return true }
	populate(s, 3, 1)
	owner = s.byName[s.Running("a0")[0]]
	owner.Checkpoint("a0")
	follower = streamAll(s)["a0"]
	return s, owner, follower
}

// streamAll has each actor send its follower a cut, and returns the followers.
func streamAll(s *Sim) map[string]*Worker {
	followers := map[string]*Worker{}
	s.Run(50 * time.Millisecond)
	s.Do(func(sc *placement.Scheduler) {
		for _, list := range sc.Followers().Lists() {
			for id, name := range list.Followers {
				followers[id] = s.byName[name]
			}
		}
	})
	s.Run(10 * time.Millisecond)
	for _, w := range s.Workers {
		for _, id := range w.Actors() {
			if to := followers[id]; to != nil {
				w.Stream(id, to)
			}
		}
	}
	s.Run(50 * time.Millisecond)
	return followers
}

// runUntilStep returns whether a worker has begun a step of that kind within a time.
func runUntilStep(s *Sim, w *Worker, kind life.StepKind, within time.Duration) bool {
	for end := s.now + within; s.now < end; s.Run(time.Millisecond) {
		for step := range w.run.tasks {
			if step.Kind == kind {
				return true
			}
		}
	}
	return false
}

func TestAFollowerAdoptsItsCutBesideTheRebuild(t *testing.T) {
	for seed := range *seeds / 5 {
		s, owner, follower := streaming(seed)
		s.OneKernel = seed%2 == 1 // The standby is then of no use.
		if seed%4 == 0 {
			s.FetchTime = 1400 * time.Millisecond // Its rebuild then outlasts the lease.
		}
		cut, died := follower.run.cuts["a0"], s.now
		owner.ControllersCutUntil, owner.StoreCutUntil = s.now+20*time.Second, s.now+20*time.Second
		s.Run(time.Minute)
		checkSettled(t, s, seed)
		if took := s.LastThaw - died; s.heads["a0"].manifest.Key != cut.Manifest.Key || took > lease.TTL+uploadTime+restoreTime/2 {
			t.Fatalf("seed %d: after %v it runs from %q, and the follower had %q", seed, took, s.heads["a0"].manifest.Key, cut.Manifest.Key)
		}
	}
}

const briefFault, longFault = 6 * time.Second, 40 * time.Second

var adoptionFaults = map[string]func(s *Sim, follower *Worker){
	"the follower dies":     func(_ *Sim, f *Worker) { f.Kill() },
	"the follower restarts": func(_ *Sim, f *Worker) { f.Restart() },
	"the follower hangs":    func(_ *Sim, f *Worker) { f.Pause(longFault) },
	"the follower is cut off": func(s *Sim, f *Worker) {
		f.ControllersCutUntil, f.StoreCutUntil = s.now+longFault, s.now+longFault
	},
	"the follower loses the store": func(s *Sim, f *Worker) { f.StoreCutUntil = s.now + longFault },
	"its copy breaks":              func(_ *Sim, f *Worker) { f.Break("a0") },
	"it needs the outside":         func(_ *Sim, f *Worker) { f.AskOutside("a0") },
	"the store blinks":             func(s *Sim, _ *Worker) { s.StoreDownUntil = s.now + briefFault },
	"the store is down":            func(s *Sim, _ *Worker) { s.StoreDownUntil = s.now + longFault },
	"messages are late":            func(s *Sim, _ *Worker) { s.Late = 0.5; s.Run(longFault); s.Late = 0 },
	"the leader changes":           func(s *Sim, _ *Worker) { s.Elect(0) },
	"the upload fails": func(s *Sim, _ *Worker) {
		s.Fails = func(_ *Worker, step *life.Step) bool { return step.Kind == life.Upload }
	},
	"the rebuild fails": func(s *Sim, _ *Worker) {
		s.Fails = func(_ *Worker, step *life.Step) bool {
			return s.provisional[step.Plan.From.Manifest] != nil && s.Adoptions == 0
		}
	},
	"the actor is removed":     func(s *Sim, _ *Worker) { s.Do(func(sc *placement.Scheduler) { sc.Remove("a0") }) },
	"the actor is rolled back": func(s *Sim, _ *Worker) { s.Do(func(sc *placement.Scheduler) { sc.Rollback("a0", 1) }) },
}

func TestAFaultAtEachStepOfAnAdoption(t *testing.T) {
	for name, fault := range adoptionFaults {
		for _, kind := range []life.StepKind{life.Rebuild, life.Claim, life.Upload, life.Adopt, life.Thaw, life.Hear} {
			t.Run(name+" in "+string(kind), func(t *testing.T) {
				for seed := range *seeds / 5 {
					s, owner, follower := streaming(seed)
					[]func(){owner.Kill, func() { owner.Pause(longFault) }, func() { owner.ControllersCutUntil, owner.StoreCutUntil = s.now+longFault, s.now+longFault }}[seed%3]()
					s.OneKernel, s.FetchTime = seed%2 == 1, time.Duration(seed%5)*700*time.Millisecond
					if !runUntilStep(s, follower, kind, 20*time.Second) {
						t.Fatalf("seed %d: it never came to that", seed)
					}
					s.Run(time.Duration(seed) * 500 * time.Microsecond)
					fault(s, follower)
					s.Run(longFault + time.Minute)
					checkSettled(t, s, seed)
				}
			})
		}
	}
}

func TestACutThatNeedsTheOutsideRunsAgainOnlyOnceItIsCommitted(t *testing.T) {
	for seed := range *seeds / 5 {
		s, owner, follower := streaming(seed)
		owner.Kill()
		if !runUntilStep(s, follower, life.Thaw, 20*time.Second) {
			t.Fatalf("seed %d: it has never run unheard", seed)
		}
		s.StoreDownUntil = s.now + longFault
		s.Run(time.Second)
		follower.AskOutside("a0")
		s.Run(longFault / 2)
		if s.Unheard != 1 || s.Adoptions != 0 {
			t.Fatalf("seed %d: it has run unheard %d times, with %d adoptions", seed, s.Unheard, s.Adoptions)
		}
		s.Run(longFault + time.Minute)
		if checkSettled(t, s, seed); s.Adoptions != 1 || s.Unheard != 2 {
			t.Fatalf("seed %d: after the outage it has run unheard %d times, with %d adoptions", seed, s.Unheard, s.Adoptions)
		}
	}
}

func TestALostAnswerDoesNotCostAnAdoption(t *testing.T) {
	for _, kind := range []life.StepKind{life.Claim, life.Adopt} {
		for seed := range *seeds / 5 {
			s, owner, follower := streaming(seed)
			owner.Kill()
			runUntilStep(s, follower, kind, 20*time.Second)
			s.Run(time.Duration(seed) * 300 * time.Microsecond)
			follower.HeadsCutUntil = s.now + 100*time.Millisecond
			s.Run(time.Minute)
			if checkSettled(t, s, seed); s.Adoptions != 1 {
				t.Fatalf("seed %d: a blip in its %s has cost the follower its cut", seed, kind)
			}
		}
	}
}

// checkNoneWaits fails unless each actor that should run does, now or at the end of the move that it is in.
func checkNoneWaits(t *testing.T, s *Sim, seed uint64) {
	t.Helper()
	var waiting []string
	for id, h := range s.heads {
		if s.index.actors[id].Phase == placement.Running || h.Phase == placement.Running {
			waiting = append(waiting, id)
		}
	}
	for end := s.now + 5*time.Second; len(waiting) > 0; s.Run(10 * time.Millisecond) {
		if waiting = slices.DeleteFunc(waiting, func(id string) bool { return len(s.Running(id)) > 0 }); s.now > end {
			t.Fatalf("seed %d: %v do not run", seed, waiting)
		}
	}
}

func TestAdoptionsAmongRandomFaults(t *testing.T) {
	adoptions := 0
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/2, 1); seed++ {
		s := New(seed)
		s.Zones, s.Hot = 3, func(id string) bool { return len(id) == 2 }
		populate(s, 5, 20)
		s.FetchTime = time.Duration(seed%3) * time.Second
		if *seeds == 1 {
			s.Trace = t.Output()
		}
		chaosWith(t, seed, s, func(s *Sim, r *rand.Rand, actors *int) {
			if disturb(s, r, actors); r.IntN(4) == 0 {
				streamAll(s)
			}
		})
		checkNoneWaits(t, s, seed)
		s.Run(10 * time.Minute) // The leader spreads the hot actors out again.
		checkSettled(t, s, seed)
		adoptions += s.Adoptions
	}
	if t.Log(adoptions, "adoptions"); adoptions == 0 {
		t.Fatal("no follower has adopted a cut")
	}
}

func TestAHotActorIsMovedToItsFollower(t *testing.T) {
	for seed := range *seeds / 5 {
		s, _, follower := streaming(seed)
		s.Do(func(sc *placement.Scheduler) { sc.Move("a0", "") })
		s.Run(10 * time.Second)
		if checkSettled(t, s, seed); s.Running("a0")[0] != follower.Name {
			t.Fatalf("seed %d: %s followed it, and it runs on %v", seed, follower.Name, s.Running("a0"))
		}
	}
}

func TestNoRivalOvertakesAnAdoptionThatIsInTime(t *testing.T) {
	s, owner, follower := streaming(1)
	s.WarmTime = time.Minute // The simulated leader then waits for a call, as the real one does.
	owner.Kill()
	runUntilStep(s, follower, life.Adopt, 20*time.Second)
	follower.HeadsCutUntil = s.now + 20*time.Second
	s.Run(time.Minute)
	if checkSettled(t, s, 1); s.Adoptions != 1 {
		t.Errorf("it runs on %v without the cut that %s had", s.Running("a0"), follower.Name)
	}
}
