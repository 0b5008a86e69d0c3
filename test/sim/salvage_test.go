package sim

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

func TestACutThatALivingWorkerHasIsCommitted(t *testing.T) {
	for name, story := range map[string]func(s *Sim, owner, follower *Worker){
		"the instance ends alone": func(_ *Sim, owner, _ *Worker) { owner.Break("a0") },
		"it ends while there is no leader": func(s *Sim, owner, _ *Worker) {
			s.Elect(20 * time.Second)
			owner.Break("a0")
		},
		"a forced drain kills it": func(s *Sim, owner, _ *Worker) {
			s.Do(func(sc *placement.Scheduler) { sc.Cordon(owner.Name, true); sc.Evict(owner.Name, placement.Kill) })
		},
		"it is expelled": func(s *Sim, owner, _ *Worker) { owner.DiskHungUntil = s.now + 90*time.Second },
		"its follower is cordoned": func(s *Sim, owner, follower *Worker) {
			s.Cordon(follower, true)
			owner.Kill()
		},
		"its follower is replaced": func(s *Sim, owner, follower *Worker) {
			s.Do(func(sc *placement.Scheduler) {
				sc.Cordon(follower.Name, true)
				sc.Followers()
				sc.Cordon(follower.Name, false)
			})
			s.Run(time.Second)
			s.Elect(0)
			owner.Kill()
		},
		"its follower is unfit": func(s *Sim, owner, follower *Worker) {
			follower.Fault = "has no loop devices"
			s.Run(time.Second)
			owner.Kill()
		},
		"it is restarted as its worker dies": func(s *Sim, owner, _ *Worker) {
			owner.Kill()
			restartActor(s, otherProgram)
		},
		"it is rolled back as its worker dies": func(s *Sim, owner, _ *Worker) {
			owner.Kill()
			s.Do(func(sc *placement.Scheduler) { sc.Rollback("a0", 1) })
		},
		"its follower refuses the first rebuilds": func(s *Sim, owner, _ *Worker) {
			s.Fails = func(_ *Worker, step *life.Step) bool {
				return step.Plan.Final && s.provisional[step.Plan.From.Manifest] != nil && s.Adoptions == 0
			}
			s.OneKernel, owner.ControllersCutUntil, owner.StoreCutUntil = true, s.now+longFault, s.now+longFault
		},
		"it is suspended as its worker dies": func(s *Sim, owner, _ *Worker) {
			owner.Kill()
			s.Do(func(sc *placement.Scheduler) { sc.Suspend("a0") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds / 10 {
				s, owner, follower := streaming(seed)
				s.Run(time.Second)
				s.OneKernel = seed%2 == 1
				story(s, owner, follower)
				s.Run(3 * time.Minute)
				if checkSettled(t, s, seed); s.Adoptions != 1 {
					t.Fatalf("seed %d: the cut that %s had is lost", seed, follower.Name)
				}
			}
		})
	}
}

func TestAFaultAtEachStepOfASalvage(t *testing.T) {
	for name, fault := range adoptionFaults {
		for _, kind := range []life.StepKind{life.Claim, life.Upload, life.Adopt, life.End} {
			t.Run(name+" in "+string(kind), func(t *testing.T) {
				for seed := range *seeds / 20 {
					s, owner, follower := streaming(seed)
					s.Run(time.Second)
					s.Cordon(follower, true)
					if owner.Kill(); !runUntilStep(s, follower, kind, 20*time.Second) {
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

func TestADrainWaitsUntilTheCutsOfItsWorkerAreElsewhere(t *testing.T) {
	for name, then := range map[string]func(s *Sim){
		"the next follower has one": func(s *Sim) { streamAll(s) },
		"its time is up":            func(s *Sim) { s.Run(30 * time.Second) },
	} {
		s, _, follower := streaming(1)
		s.Run(time.Second)
		s.Cordon(follower, true)
		drained := func() bool {
			var v placement.NodeView
			s.Run(2 * time.Second)
			s.Do(func(sc *placement.Scheduler) { v, _ = sc.Node(s.now, follower.Name) })
			s.Run(10 * time.Millisecond)
			return v.Empty
		}
		if drained() {
			t.Error("it is drained, and no other worker has the cut")
		}
		if then(s); !drained() {
			t.Errorf("it is not drained, although %s", name)
		}
	}
}
