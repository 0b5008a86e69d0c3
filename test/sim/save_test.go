package sim

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/node/sched"
)

// The paces of the customer's actors.
const typicalPace, hotPace = 1e6, 150e6

// savedCluster returns a cluster whose actors the real machine saves. Its leader keeps telling the workers their followers.
func savedCluster(seed uint64, rates sched.Rates, workers, actors int, pace func(s *Sim, id string) float64) *Sim {
	s := New(seed)
	s.Zones, s.Rates = 3, rates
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

// The rates on each kind of store.
var ownStore, cloud = sched.Rates{}, sched.Rates{Commit: 30 * time.Second, HotCommit: 2 * time.Minute}

func alwaysHot(*Sim, string) float64     { return hotPace }
func alwaysTypical(*Sim, string) float64 { return typicalPace }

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
			cut, commit := in.saver.machine.States()
			t.Fatalf("seed %d: %s is not saved on request; its lanes are in states %d and %d", seed, in.id, cut, commit)
		}
	}
}

func TestSavesAmongRandomFaults(t *testing.T) {
	var acknowledged, fromSpool, adoptions int
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/5, 1); seed++ {
		s := savedCluster(seed, []sched.Rates{ownStore, cloud}[seed%2], 4, 6, inTurns)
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
		acknowledged, fromSpool, adoptions = acknowledged+s.Acknowledged, fromSpool+s.FromSpool, adoptions+s.Adoptions
	}
	t.Log(acknowledged, "checkpoints,", fromSpool, "commits from spools and", adoptions, "adoptions")
	if acknowledged == 0 || fromSpool == 0 {
		t.Fatal("the faults have met too little saving")
	}
}

func TestAHotActorsFollowerKeepsUpWithItsSaves(t *testing.T) {
	for seed := range *seeds / 10 {
		s := savedCluster(seed, ownStore, 3, 1, alwaysHot)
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

// savers has each way in which an actor's cuts reach the store.
var savers = []struct {
	name  string
	rates sched.Rates
	pace  func(*Sim, string) float64
	// One seed in sparse is run at each step.
	sparse uint64
}{{"hot", ownStore, alwaysHot, 30}, {"typical", ownStore, alwaysTypical, 75}, {"typical on a cloud", cloud, alwaysTypical, 75}}

// strike calls fault at the next step of a kind of the actor a0, once that has a follower.
func strike(t *testing.T, s *Sim, seed uint64, kind save.StepKind, fault func(s *Sim, owner, follower *Worker)) {
	t.Helper()
	struck := false
	s.OnSave = func(w *Worker, id string, step *save.Step) {
		if in := w.instances[id]; step.Kind == kind && in.saver.MaySpool() {
			s.OnSave = nil
			follower := in.follower
			s.after(nil, time.Duration(seed)*300*time.Microsecond, func() { struck = true; fault(s, w, follower) })
		}
	}
	for end := s.now + 10*time.Minute; !struck && s.now < end; {
		s.Run(10 * time.Millisecond)
	}
	if !struck {
		t.Fatalf("seed %d: it never came to %s", seed, kind)
	}
}

var saveSteps = []save.StepKind{save.Examine, save.Capture, save.Spool, save.Settle, save.Upload, save.Swap, save.Book}

func TestAFaultAtEachStepOfAnActorsSaves(t *testing.T) {
	for _, actor := range savers {
		for name, fault := range saveFaults {
			for _, kind := range saveSteps {
				t.Run(actor.name+": "+name+" in "+string(kind), func(t *testing.T) {
					t.Parallel()
					for seed := range max(*seeds/actor.sparse, 1) {
						s := savedCluster(seed, actor.rates, 4, 1, actor.pace)
						s.Run(20 * time.Second)
						if kind == save.Spool && actor.name == "typical" { // Only an outage brings it there.
							s.StoreDownUntil = s.now + 3*time.Second
						}
						strike(t, s, seed, kind, fault)
						s.Run(longFault + 30*time.Second)
						checkSaves(t, s, seed)
						checkSettled(t, s, seed)
					}
				})
			}
		}
	}
}

// age returns that of the cut from which a0 would go on if its owner died now.
func age(s *Sim, follower *Worker) time.Duration {
	h := s.heads["a0"]
	at := s.states[h.manifest].at
	if cut := follower.run.cuts["a0"]; cut.Follows(h.stored("a0")) {
		at = s.states[cut.Manifest].at
	}
	return s.now - at
}

func TestNothingButAFollowersOwnFaultAgesItsCut(t *testing.T) {
	for _, actor := range savers {
		for name, fault := range map[string]func(s *Sim, owner, _ *Worker){
			"a commit":                     func(*Sim, *Worker, *Worker) {},
			"a request":                    saveFaults["it is asked to save"],
			"an outage":                    saveFaults["the store is down"],
			"a request in an outage":       func(s *Sim, o, _ *Worker) { s.StoreDownUntil = s.now + longFault; o.Request("a0", nil) },
			"a restart":                    saveFaults["the owner restarts"],
			"a burst that the store lacks": func(s *Sim, _, _ *Worker) { s.Pace = func(string) float64 { return hotPace } },
		} {
			for _, kind := range []save.StepKind{save.Capture, save.Upload, save.Swap, save.Book} {
				t.Run(actor.name+": "+name+" in "+string(kind), func(t *testing.T) {
					s := savedCluster(1, actor.rates, 4, 1, actor.pace)
					s.Run(20 * time.Second)
					var follower *Worker
					strike(t, s, 1, kind, func(s *Sim, o, f *Worker) { follower = f; fault(s, o, f) })
					most := 5 * time.Second
					if name == "a restart" { // Its cuts wait for the new process.
						most += 4 * time.Second
					}
					for end := s.now + longFault + 10*time.Second; s.now < end; s.Run(50 * time.Millisecond) {
						if age := age(s, follower); age > most {
							t.Fatalf("a death would lose %v", age)
						}
					}
				})
			}
		}
	}
}

// A handover may take minutes, for want of the store or of its target.
func TestAHandoverStopsNoCutBeforeItsLast(t *testing.T) {
	move := func(sc *placement.Scheduler) { sc.Move("a0", "") }
	suspend := func(sc *placement.Scheduler) { sc.Suspend("a0") }
	const long = 40 * time.Second
	outageAt := func(kind life.StepKind) func(*Sim) {
		return func(s *Sim) {
			s.Fails = func(_ *Worker, step *life.Step) bool {
				if step.Kind == kind {
					s.Fails, s.StoreDownUntil = nil, s.now+long
				}
				return false
			}
		}
	}
	// outageInACommit leaves a commit waiting for the store just as the last cut is due.
	outageInACommit := func(s *Sim) {
		s.CutTime = 100 * time.Millisecond
		s.OnSave = func(w *Worker, id string, step *save.Step) {
			if step.Kind == save.Book && step.Job != nil && step.Job.Purpose == save.Round {
				s.OnSave, s.StoreDownUntil = nil, s.now+long
				w.Request(id, nil)
			}
		}
	}
	for _, actor := range savers {
		for name, story := range map[string]struct {
			handover func(*placement.Scheduler)
			trouble  func(*Sim)
		}{
			"a move to a slow target":            {move, func(s *Sim) { s.WarmTime = long }},
			"a move in an outage":                {move, outageAt(life.Round)},
			"a suspension in an outage":          {suspend, outageAt(life.Round)},
			"a suspension behind a stuck commit": {suspend, outageInACommit},
		} {
			t.Run(actor.name+": "+name, func(t *testing.T) {
				s := savedCluster(1, actor.rates, 4, 1, actor.pace)
				s.Run(20 * time.Second)
				in := s.instances["a0"][0]
				story.trouble(s)
				s.Do(story.handover)
				for end := s.now + long - 5*time.Second; s.now < end; s.Run(50 * time.Millisecond) {
					if !in.live() || in.saver.ended {
						t.Fatal("it has been silenced")
					}
					least := s.now
					for _, w := range s.Workers { // A hot actor's follower changes.
						least = min(least, age(s, w))
					}
					if least > 5*time.Second {
						t.Fatalf("a death would lose %v", least)
					}
				}
				s.Run(time.Minute)
				if !in.saver.ended { // The outage has failed it.
					s.Do(story.handover)
					s.Run(time.Minute)
				}
				if !in.saver.ended {
					t.Error("the handover has not ended")
				}
				checkSettled(t, s, 1)
			})
		}
	}
}

func TestAnOutageJustAfterAStartStopsNoCut(t *testing.T) {
	s := savedCluster(1, ownStore, 4, 1, alwaysTypical)
	s.Run(20 * time.Second)
	s.Fails = func(_ *Worker, step *life.Step) bool {
		if step.Kind == life.Thaw {
			s.Fails, s.StoreDownUntil = nil, s.now+time.Minute
		}
		return false
	}
	s.Do(func(sc *placement.Scheduler) { sc.Move("a0", "") })
	s.Run(30 * time.Second)
	in := s.instances["a0"][0]
	if !in.live() || in.epoch == 1 || in.follower == nil {
		t.Fatalf("it does not run with a follower in a new epoch: %+v", in)
	}
	if age := age(s, in.follower); age > 5*time.Second {
		t.Errorf("a death would lose %v", age)
	}
}

// commitsIn runs for a time, and returns how many generations a0 has made, and the greatest age of its last.
func commitsIn(s *Sim, d time.Duration) (commits uint64, oldest time.Duration) {
	first := s.heads["a0"].generation
	for end := s.now + d; s.now < end; s.Run(50 * time.Millisecond) {
		oldest = max(oldest, s.now-s.states[s.heads["a0"].manifest].at)
	}
	return s.heads["a0"].generation - first, oldest
}

func TestTheRatesOfCommits(t *testing.T) {
	s := savedCluster(1, ownStore, 4, 1, alwaysTypical)
	s.Run(20 * time.Second)
	if commits, oldest := commitsIn(s, time.Minute); oldest > time.Second || s.FromSpool > 0 {
		t.Errorf("on its own store an actor is committed too seldom or through its spool: %d times, %v old", commits, oldest)
	}

	s = savedCluster(1, cloud, 4, 1, alwaysTypical)
	s.Run(time.Minute)
	if commits, oldest := commitsIn(s, 5*time.Minute); commits > 11 || oldest > 31*time.Second {
		t.Errorf("on a cloud an actor is committed too seldom or too often: %d times, %v old", commits, oldest)
	}
	saved := false
	s.byName[s.Running("a0")[0]].Request("a0", func(ok bool) { saved = ok })
	if s.Run(time.Second); !saved {
		t.Error("a request is committed too seldom")
	}
	for _, w := range s.Workers {
		w.RefusesCuts = true
	}
	s.Run(5 * time.Second)
	if _, oldest := commitsIn(s, time.Minute); oldest > 5500*time.Millisecond {
		t.Errorf("an actor whose follower refuses its cuts is committed too seldom: %v old", oldest)
	}
}
