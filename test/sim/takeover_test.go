package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/sched"
)

func failUploads(_ *Worker, step *life.Step) bool { return step.Kind == life.Upload }

// takeoverFaults strike while a follower takes over from an owner that is cut off.
func takeoverFaults() map[string]func(s *Sim, owner, follower *Worker) {
	faults := map[string]func(s *Sim, owner, follower *Worker){
		"the owner comes back": func(_ *Sim, o, _ *Worker) { o.ControllersCutUntil, o.StoreCutUntil = 0, 0 },
		"the owner reboots":    func(_ *Sim, o, _ *Worker) { o.ControllersCutUntil, o.StoreCutUntil = 0, 0; o.Reboot() },
		"both die":             func(_ *Sim, o, f *Worker) { o.Kill(); f.Kill() },
		"the index is lost":    func(s *Sim, _, _ *Worker) { s.LoseIndex(); s.Elect(0) },
		"the program exits":    func(_ *Sim, _, f *Worker) { f.Exit("a0") },
		"it is asked to save":  func(_ *Sim, _, f *Worker) { f.Request("a0", nil) },
		"the actor is moved":   func(s *Sim, _, _ *Worker) { s.Do(func(sc *placement.Scheduler) { sc.Move("a0", "") }) },
		"the follower is drained by force": func(s *Sim, _, f *Worker) {
			s.Do(func(sc *placement.Scheduler) { sc.Cordon(f.Name, true); sc.Evict(f.Name, placement.Kill) })
		},
	}
	for name, fault := range adoptionFaults {
		faults[name] = func(s *Sim, _, follower *Worker) { fault(s, follower) }
	}
	return faults
}

// The real machine saves the actor, so each generation is also checked to hold all of the one before.
func TestAFaultAtEachStepOfATakeover(t *testing.T) {
	for name, fault := range takeoverFaults() {
		for _, kind := range []life.StepKind{life.Rebuild, life.Claim, life.Thaw, life.Upload, life.Adopt, life.Hear, life.Forgo, life.End} {
			t.Run(name+" in "+string(kind), func(t *testing.T) {
				for seed := range max(*seeds/50, 1) {
					s := savedCluster(seed, sched.Rates{}, 4, 1, alwaysHot)
					s.Run(20 * time.Second)
					owner := s.byName[s.Running("a0")[0]]
					var acknowledged *state
					owner.Request("a0", func(bool) { acknowledged = s.states[s.heads["a0"].manifest] })
					for acknowledged == nil {
						s.Run(time.Second)
					}
					s.Run(10 * time.Second)
					follower := owner.instances["a0"].follower
					owner.ControllersCutUntil, owner.StoreCutUntil = s.now+longFault, s.now+longFault
					if kind == life.Forgo || kind == life.End {
						s.Fails = failUploads
					}
					if !runUntilStep(s, follower, kind, time.Minute) {
						t.Fatalf("seed %d: it never came to that", seed)
					}
					s.Run(time.Duration(seed) * 900 * time.Microsecond)
					fault(s, owner, follower)
					s.Run(longFault + time.Minute)
					s.Pace, s.Hot = func(string) float64 { return typicalPace }, nil
					checkSettled(t, s, seed)
					if last := s.states[s.heads["a0"].manifest]; last != nil && name != "the actor is rolled back" && !last.descendsFrom(acknowledged) {
						t.Fatalf("seed %d: an acknowledged checkpoint is lost", seed)
					}
				}
			})
		}
	}
}

func TestATakeoverRunsAtOnceAndIsHeardAfterItsCommit(t *testing.T) {
	s, owner, _ := streaming(1)
	owner.Kill()
	s.Run(time.Minute)
	checkSettled(t, s, 1)
	if early := s.LastThaw - s.LastUnheard; s.Unheard != 1 || s.Rebuilds != 2 || s.LastUnheard > s.LastFailover+50*time.Millisecond || early < uploadTime-50*time.Millisecond {
		t.Errorf("the head was claimed at %v; of %d instances %d ran unheard, from %v to %v", s.LastFailover, s.Rebuilds, s.Unheard, s.LastUnheard, s.LastThaw)
	}
}

func TestATakeoverThatMissesItsDeadlineRunsTheLastGeneration(t *testing.T) {
	s, owner, follower := streaming(1)
	before, cut := *s.heads["a0"], follower.run.cuts["a0"]
	s.Fails = failUploads
	owner.Kill()
	s.Run(lease.CutTime - 2*time.Second)
	if in := follower.instances["a0"]; in == nil || !in.unheard {
		t.Fatal("it does not run unheard until the deadline")
	}
	s.Run(5 * time.Second)
	checkSettled(t, s, 1)
	if h := s.heads["a0"]; h.manifest != before.manifest || h.used != cut.Generation || h.losses != 1 {
		t.Errorf("the cut had the number %d, and the head is %+v", cut.Generation, h)
	}
}

func TestATakeoversDeadlineLeavesOutAnOutageThatItsUploadOutlasts(t *testing.T) {
	for needs, adoptions := range map[time.Duration]int{24 * time.Second: 1, 45 * time.Second: 0} {
		for seed := range *seeds / 10 {
			s, owner, follower := streaming(seed)
			s.SlowUploads, s.WarmTime = needs, time.Minute // The simulated leader then waits for a call, as the real one does.
			owner.Kill()
			runUntilStep(s, follower, life.Upload, 20*time.Second)
			s.Run(time.Duration(seed) * time.Second)
			s.StoreDownUntil = s.now + 9*time.Second
			s.Run(2 * time.Minute)
			if checkSettled(t, s, seed); s.Adoptions != adoptions {
				t.Fatalf("seed %d: of an upload that needs %v, %d are adopted", seed, needs, s.Adoptions)
			}
		}
	}
}

// The upload fails so late in an outage that the next read of the head succeeds.
func TestATakeoversDeadlineLeavesOutAnOutageThatEndsAfterItsUploadHasFailed(t *testing.T) {
	for seed := range uint64(29) {
		s, owner, follower := streaming(seed)
		s.SlowUploads, s.WarmTime = time.Hour, time.Minute
		owner.Kill()
		runUntilStep(s, follower, life.Upload, 20*time.Second)
		s.Run(time.Duration(seed) * time.Second)
		s.StoreDownUntil = s.now + 10800*time.Millisecond
		s.Run(10500 * time.Millisecond)
		s.Fails, s.SlowUploads = failUploads, 0
		s.Run(200 * time.Millisecond)
		s.Fails = nil
		s.Run(2 * time.Minute)
		if checkSettled(t, s, seed); s.Adoptions != 1 {
			t.Errorf("seed %d: the cut is lost", seed)
		}
	}
}

func TestATakeoverOutlivesAFailureBeyondItsFirstDeadline(t *testing.T) {
	for name, fault := range map[string]func(s *Sim, follower *Worker){
		"its upload fails": func(s *Sim, _ *Worker) {
			s.Fails, s.SlowUploads = failUploads, 0
			s.Run(200 * time.Millisecond)
			s.Fails = nil
		},
		"its commit fails": func(s *Sim, w *Worker) {
			runUntilStep(s, w, life.Adopt, 10*time.Second)
			w.HeadsCutUntil = s.now + 100*time.Millisecond
		},
		"the store is away": func(s *Sim, _ *Worker) { s.StoreDownUntil = s.now + 20*time.Second },
	} {
		for seed := range *seeds / 10 {
			s, owner, follower := streaming(seed)
			s.SlowUploads, s.WarmTime = 34*time.Second, time.Minute
			owner.Kill()
			runUntilStep(s, follower, life.Upload, 20*time.Second)
			s.Run(32 * time.Second)
			fault(s, follower)
			s.Run(2 * time.Minute)
			if checkSettled(t, s, seed); s.Adoptions != 1 {
				t.Errorf("seed %d: %s, and %d cuts are adopted", seed, name, s.Adoptions)
			}
		}
	}
}

// Its commit is sent just before the deadline, and arrives while the last generation is being rebuilt.
func TestATakeoverWhoseCommitIsLate(t *testing.T) {
	s, owner, follower := streaming(1)
	s.SlowUploads, s.WarmTime = 25*time.Second, time.Minute
	owner.Kill()
	if !runUntilStep(s, follower, life.Adopt, time.Minute) {
		t.Fatal("it never commits")
	}
	late := *s.heads["a0"]
	for step := range follower.run.tasks {
		if step.Kind == life.Adopt {
			late.adopt(step.Cut)
		}
	}
	for end := s.now + 20*time.Second; !runUntilStep(s, follower, life.Rebuild, time.Millisecond); {
		if s.now > end {
			t.Fatal("it never rebuilds the last generation")
		}
		if runUntilStep(s, follower, life.Adopt, time.Millisecond) { // Each try is held up.
			follower.HeadsCutUntil = s.now + 100*time.Millisecond
		}
	}
	s.put("a0", late)
	s.Run(time.Minute)
	if checkSettled(t, s, 1); s.Adoptions != 0 {
		t.Error("the late commit has landed")
	}
}

func TestATakeoverGoesByTheOrderOfCuts(t *testing.T) {
	for name, c := range map[string]struct {
		story     func(s *Sim, owner, follower *Worker)
		adoptions int
	}{
		"an earlier cut is committed after the follower's is taken": {func(s *Sim, owner, follower *Worker) {
			owner.Checkpoint("a0")
			s.Run(100 * time.Microsecond)
			owner.Stream("a0", follower)
		}, 1},
		"a later cut is committed": {func(_ *Sim, owner, _ *Worker) { owner.Checkpoint("a0") }, 0},
	} {
		s, owner, follower := streaming(1)
		before := s.heads["a0"].generation
		c.story(s, owner, follower)
		s.Run(time.Second)
		owner.Kill()
		s.Run(time.Minute)
		if checkSettled(t, s, 1); s.Adoptions != c.adoptions || s.heads["a0"].generation != before+1+uint64(c.adoptions) {
			t.Errorf("%s: %d cuts are adopted, and it goes from generation %d to %d", name, s.Adoptions, before, s.heads["a0"].generation)
		}
	}
}

func TestATakeoverIgnoresACutOnceALaterInstanceHasBeenHeard(t *testing.T) {
	s, owner, follower := streaming(1)
	cuts := maps.Clone(follower.run.cuts)
	clear(follower.run.cuts)
	owner.Kill()
	s.Run(time.Minute)
	s.byName[s.Running("a0")[0]].Kill()
	for _, w := range s.Workers {
		maps.Copy(w.run.cuts, cuts)
	}
	s.Run(time.Minute)
	if checkSettled(t, s, 1); s.Adoptions != 0 {
		t.Error("the first instance's cut is adopted after the second's death")
	}
}

func TestATakeoverThatIsCutShortKeepsItsCut(t *testing.T) {
	for name, fault := range map[string]func(s *Sim, holder *Worker){
		"its instance breaks": func(_ *Sim, w *Worker) { w.Break("a0") },
		"its lease ends":      func(_ *Sim, w *Worker) { w.Pause(lease.TTL + 2*time.Second) },
	} {
		for _, kind := range []life.StepKind{life.Claim, life.Thaw, life.Upload, life.Adopt} {
			for seed := range *seeds / 15 {
				s, holder := adopting(t, seed, 0, kind)
				fault(s, holder)
				s.Run(time.Minute)
				if checkSettled(t, s, seed); s.Adoptions != 1 {
					t.Fatalf("seed %d: %s in its %s, and the cut that %s had is lost", seed, name, kind, holder.Name)
				}
			}
		}
	}
}

// A crowd of rebuilds waits for places, which no upload may hold.
func TestATakeoverOfManyActorsRunsThemAllBeforeAnyIsStored(t *testing.T) {
	const actors = 75
	s := New(1)
	s.Zones, s.Hot, s.Size = 3, func(string) bool { return true }, func(string) int64 { return 1 << 20 }
	populate(s, 1, actors)
	owner := s.Workers[0]
	populate(s, 1, 0)
	for _, id := range owner.Actors() {
		owner.Checkpoint(id)
	}
	streamAll(s)
	s.Fails = failUploads
	owner.Kill()
	if s.Run(lease.TTL + 3*time.Second); s.Unheard != actors {
		t.Errorf("%d run unheard", s.Unheard)
	}
	s.Fails = nil
	s.Run(time.Minute)
	if checkSettled(t, s, 1); s.Adoptions != actors {
		t.Errorf("%d are adopted", s.Adoptions)
	}
}

func TestAStandbyWhoseStartIsLostDoesNotOutlastTheFailover(t *testing.T) {
	s := saved(1, 3, 1)
	s.byName[s.Running("a0")[0]].Kill()
	for end := s.now + lease.TTL; len(s.instances["a0"]) == 0; s.Run(10 * time.Millisecond) {
		if s.now > end {
			t.Fatal("it gets no standby")
		}
	}
	s.Run(50 * time.Millisecond)
	s.instances["a0"][0].worker.DeafUntil = s.now + lease.TTL
	s.Run(20 * time.Second)
	checkSettled(t, s, 1)
}
