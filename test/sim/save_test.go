package sim

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/save"
)

// The paces of the customer's actors.
const typicalPace, hotPace = 1e6, 150e6

// savedCluster returns a cluster whose actors the real machine saves. Its leader keeps telling the workers their followers.
func savedCluster(seed uint64, workers, actors int, pace func(s *Sim, id string) float64) *Sim {
	s := New(seed)
	s.Zones = 3
	s.Pace = func(id string) float64 { return pace(s, id) }
	s.Hot = func(id string) bool { return pace(s, id) == hotPace }
	var tell func()
	tell = func() {
		s.TellFollowers()
		s.after(nil, 2*time.Second, tell)
	}
	tell()
	return populate(s, workers, actors)
}

func alwaysHot(*Sim, string) float64 { return hotPace }

// inTurns makes each actor hot for one spell in three.
func inTurns(s *Sim, id string) float64 {
	if (int(s.now/(20*time.Second))+int(id[len(id)-1]))%3 == 0 {
		return hotPace
	}
	return typicalPace
}

// checkSaves fails unless each running actor answers a request for a checkpoint.
func checkSaves(t *testing.T, s *Sim, seed uint64) {
	t.Helper()
	waiting := map[*instance]bool{}
	for _, w := range s.Workers {
		for _, id := range w.Actors() {
			in := w.instances[id]
			waiting[in] = in.live()
			w.Request(id, func(saved bool) { waiting[in] = !saved })
		}
	}
	s.Run(5 * time.Minute)
	for in, waits := range waiting {
		if waits && in.worker.instances[in.id] == in {
			cut, promotion := in.saver.machine.States()
			t.Fatalf("seed %d: %s is not saved on request; its lanes are in states %d and %d", seed, in.id, cut, promotion)
		}
	}
}

func TestSavesAmongRandomFaults(t *testing.T) {
	var acknowledged, promotions, adoptions int
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/5, 1); seed++ {
		s := savedCluster(seed, 4, 6, inTurns)
		if *seeds == 1 {
			s.Trace = t.Output()
		}
		s.SaveFailures = float64(seed%3) * 0.05
		chaos(t, seed, s)
		s.SaveFailures = 0
		s.Pace, s.Hot = func(string) float64 { return typicalPace }, nil
		checkNoneWaits(t, s, seed)
		checkSaves(t, s, seed)
		s.Run(5 * time.Minute)
		checkSettled(t, s, seed)
		acknowledged, promotions, adoptions = acknowledged+s.Acknowledged, promotions+s.Promotions, adoptions+s.Adoptions
	}
	t.Log(acknowledged, "checkpoints,", promotions, "promotions and", adoptions, "adoptions")
	if acknowledged == 0 || promotions == 0 {
		t.Fatal("the faults have met too little saving")
	}
}

func TestAHotActorsFollowerKeepsUpWithItsSaves(t *testing.T) {
	for seed := range *seeds / 10 {
		s := savedCluster(seed, 3, 1, alwaysHot)
		s.Run(30*time.Second + time.Duration(seed)*1777*time.Millisecond)
		owner, died := s.byName[s.Running("a0")[0]], s.now
		owner.Kill()
		s.Run(10 * time.Second)
		checkSettled(t, s, seed)
		if age := died - s.states[s.instances["a0"][0].from].at; age > 4*time.Second {
			t.Fatalf("seed %d: it goes on from a cut that was %v old", seed, age)
		}
	}
}

var saveFaults = map[string]func(s *Sim, owner, follower *Worker){
	"the owner dies":       func(_ *Sim, o, _ *Worker) { o.Kill() },
	"the owner restarts":   func(_ *Sim, o, _ *Worker) { o.Restart() },
	"the owner hangs":      func(_ *Sim, o, _ *Worker) { o.Pause(longFault) },
	"the follower dies":    func(_ *Sim, _, f *Worker) { f.Kill() },
	"both die":             func(_ *Sim, o, f *Worker) { o.Kill(); f.Kill() },
	"the store is down":    func(s *Sim, _, _ *Worker) { s.StoreDownUntil = s.now + longFault },
	"the leader changes":   func(s *Sim, _, _ *Worker) { s.Elect(0) },
	"it is asked to save":  func(_ *Sim, o, _ *Worker) { o.Request("a0", nil) },
	"the program exits":    func(_ *Sim, o, _ *Worker) { o.Exit("a0") },
	"the actor is moved":   func(s *Sim, _, _ *Worker) { s.Do(func(sc *placement.Scheduler) { sc.Move("a0", "") }) },
	"the actor is removed": func(s *Sim, _, _ *Worker) { s.Do(func(sc *placement.Scheduler) { sc.Remove("a0") }) },
}

func TestAFaultAtEachStepOfAHotActorsSaves(t *testing.T) {
	for name, fault := range saveFaults {
		for _, kind := range []save.StepKind{save.Capture, save.Spool, save.Promote, save.OfferEarly, save.Swap, save.Book, save.Respool} {
			t.Run(name+" in "+string(kind), func(t *testing.T) {
				for seed := range max(*seeds/30, 1) {
					s := savedCluster(seed, 4, 1, alwaysHot)
					s.Run(20 * time.Second)
					struck := false
					s.OnSave = func(w *Worker, id string, step *save.Step) {
						if in := w.instances[id]; step.Kind == kind && in.spool.tip != nil && in.follower != nil {
							s.OnSave, struck = nil, true
							follower := in.follower
							s.after(nil, time.Duration(seed)*300*time.Microsecond, func() { fault(s, w, follower) })
						}
					}
					for end := s.now + 10*time.Minute; !struck && s.now < end; {
						s.Run(time.Second)
					}
					if !struck {
						t.Fatalf("seed %d: it never came to that", seed)
					}
					s.Run(longFault + 30*time.Second)
					checkSaves(t, s, seed)
					checkSettled(t, s, seed)
				}
			})
		}
	}
}
