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

// A trouble befalls the holder of a cut, or the cluster, for a time.
type trouble struct {
	// passing is the longest for which it must cost no cut.
	passing time.Duration
	begin   func(s *Sim, holder *Worker, d time.Duration)
}

var holderTroubles = map[string]trouble{
	"it stalls":              {12 * time.Second, func(_ *Sim, w *Worker, d time.Duration) { w.Pause(d) }},
	"it is cut off":          {3 * time.Second, func(s *Sim, w *Worker, d time.Duration) { w.ControllersCutUntil, w.StoreCutUntil = s.now+d, s.now+d }},
	"it has no controller":   {10 * time.Second, func(s *Sim, w *Worker, d time.Duration) { w.ControllersCutUntil = s.now + d }},
	"it has no store":        {10 * time.Second, func(s *Sim, w *Worker, d time.Duration) { w.StoreCutUntil = s.now + d }},
	"it takes no command":    {10 * time.Second, func(s *Sim, w *Worker, d time.Duration) { w.DeafUntil = s.now + d }},
	"its disk stalls":        {12 * time.Second, func(s *Sim, w *Worker, d time.Duration) { w.DiskHungUntil = s.now + d }},
	"a new leader misses it": {10 * time.Second, func(s *Sim, w *Worker, d time.Duration) { w.ControllersCutUntil = s.now + d; s.Elect(0) }},
}

// holderRoles are the reasons for which the holder commits the cut with or without running the actor.
var holderRoles = []func(s *Sim, holder *Worker){
	func(*Sim, *Worker) {},
	func(s *Sim, w *Worker) { s.Cordon(w, true) },
	func(_ *Sim, w *Worker) { w.Memory = ActorMemory / 2 },
	func(s *Sim, _ *Worker) { s.Do(func(sc *placement.Scheduler) { sc.Suspend("a0") }) },
}

func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N(int64(most-least)))
}

func TestNoPassingTroubleCostsAFollowersCut(t *testing.T) {
	for name, trouble := range holderTroubles {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds {
				r := rand.New(rand.NewPCG(seed, 3))
				s, owner, holder := streaming(seed)
				s.Run(time.Second)
				owner.Kill()
				holderRoles[seed%4](s, holder)
				s.Run(between(r, 0, 4*time.Second)) // The owner's lease has yet to end.
				trouble.begin(s, holder, between(r, trouble.passing/2, trouble.passing))
				s.Run(time.Minute)
				if checkSettled(t, s, seed); s.Adoptions != 1 {
					t.Fatalf("seed %d: the cut that %s had is lost", seed, holder.Name)
				}
			}
		})
	}
}

func TestAnOutageOfTheStoreOfAnyLengthCostsNoFollowersCut(t *testing.T) {
	for seed := range *seeds {
		r := rand.New(rand.NewPCG(seed, 3))
		s, owner, holder := streaming(seed)
		s.Run(time.Second)
		owner.Kill()
		holderRoles[seed%4](s, holder)
		if seed%3 == 0 { // The outage begins while the holder is waited for.
			holder.StoreCutUntil = s.now + time.Minute
			s.Run(between(r, 6*time.Second, 12*time.Second))
		}
		s.StoreDownUntil = s.now + between(r, 5*time.Second, 90*time.Second)
		holder.StoreCutUntil = s.StoreDownUntil + between(r, 0, 6*time.Second) // The holder is the last to find the store again.
		s.Run(3 * time.Minute)
		if checkSettled(t, s, seed); s.Adoptions != 1 {
			t.Fatalf("seed %d: the cut that %s had is lost", seed, holder.Name)
		}
	}
}

func TestACutThatItsOwnerHasNotReportedIsCommitted(t *testing.T) {
	s, owner, holder := streaming(1)
	owner.instances["a0"].cutHolder = ""
	owner.run.changed()
	s.Run(time.Second)
	owner.Kill()
	s.Cordon(holder, true)
	s.Run(time.Minute)
	if checkSettled(t, s, 1); s.Adoptions != 1 {
		t.Errorf("the cut that %s had is lost", holder.Name)
	}
}

// The leader has named another follower, which the owner has yet to hear of.
func TestAFirstCutThatOnlyItsHolderReportsIsCommitted(t *testing.T) {
	for seed := range *seeds / 5 {
		s, owner, named := streaming(seed)
		holder := s.Workers[slices.IndexFunc(s.Workers, func(w *Worker) bool { return w != owner && w != named })]
		owner.Checkpoint("a0")
		owner.instances["a0"].cutHolder = ""
		owner.run.changed()
		s.Run(time.Second)
		owner.ControllersCutUntil = s.now + time.Hour
		owner.Stream("a0", holder)
		s.Run(10 * time.Millisecond)
		owner.Kill()
		s.Run(time.Minute)
		if checkSettled(t, s, seed); s.Adoptions != 1 {
			t.Fatalf("seed %d: the cut that %s had is lost", seed, holder.Name)
		}
	}
}

func TestADrainWaitsForACutThatItsOwnerHasYetToReport(t *testing.T) {
	for _, ahead := range []bool{false, true} {
		s := New(1)
		populate(s, 3, 1)
		owner := s.byName[s.Running("a0")[0]]
		holder := s.Workers[slices.IndexFunc(s.Workers, func(w *Worker) bool { return w != owner })]
		owner.Checkpoint("a0")
		s.Run(time.Second)
		holder.run.take("a0", s.newProvisional(owner.Name, owner.instances["a0"].epoch, s.heads["a0"].stored("a0"), nil))
		s.Cordon(holder, true)
		if s.Run(2 * time.Second); holder.drainedUnder != 0 {
			t.Fatal("the drain has ended before the owner could name the holder")
		}
		if ahead {
			owner.Stream("a0", holder)
		}
		if s.Run(10 * time.Second); (holder.drainedUnder == 0) != ahead {
			t.Errorf("the store lacks the cut: %t; the drain has ended: %t", ahead, holder.drainedUnder != 0)
		}
	}
}

func TestALateOfferCostsNoAdoption(t *testing.T) {
	for seed := range *seeds / 5 {
		s, holder := adopting(t, seed, seed%4, life.Claim)
		old := holder.run.cuts["a0"]
		late := s.newProvisional(old.Node, old.Epoch, s.heads["a0"].stored("a0"), nil)
		holder.run.take("a0", late)
		s.Run(20 * time.Second)
		if checkSettled(t, s, seed); s.heads["a0"].manifest.Key != late.Manifest.Key {
			t.Fatalf("seed %d: the cut that %s had is lost", seed, holder.Name)
		}
	}
}

func TestALastingTroubleOfAFollowerLeavesAnActorItsMinute(t *testing.T) {
	for name, trouble := range holderTroubles {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds / 5 {
				s, owner, holder := streaming(seed)
				s.Run(time.Second)
				owner.Kill()
				died := s.now
				holderRoles[seed%3](s, holder)
				s.Run(time.Duration(seed%5) * time.Second)
				trouble.begin(s, holder, time.Hour)
				if s.Run(died + time.Minute - s.now); len(s.Running("a0")) != 1 || len(s.Violations) > 0 {
					t.Fatalf("seed %d: a minute after its host's death it runs on %v: %v", seed, s.Running("a0"), s.Violations)
				}
			}
		})
	}
}

func TestNothingWaitsForAFollowerThatIsGone(t *testing.T) {
	for seed := range *seeds / 5 {
		s, owner, holder := streaming(seed)
		s.Run(time.Second)
		holder.Kill()
		s.Run(time.Duration(seed%3) * time.Second)
		owner.Kill()
		if s.Run(7 * time.Second); len(s.Running("a0")) != 1 {
			t.Fatalf("seed %d: it does not run, although both leases have ended", seed)
		}
	}
}

func TestAnOutageOfTheStoreThatOutlastsAnAdoptionCostsNoCut(t *testing.T) {
	for _, kind := range []life.StepKind{life.Claim, life.Upload, life.Adopt} {
		t.Run(string(kind), func(t *testing.T) {
			for seed := range *seeds / 5 {
				r := rand.New(rand.NewPCG(seed, 3))
				s, holder := adopting(t, seed, seed%4, kind)
				s.StoreDownUntil = s.now + between(r, 40*time.Second, 90*time.Second)
				holder.StoreCutUntil = s.StoreDownUntil + between(r, 0, 6*time.Second)
				s.Run(150 * time.Second)
				if checkSettled(t, s, seed); s.Adoptions != 1 {
					t.Fatalf("seed %d: the cut that %s had is lost", seed, holder.Name)
				}
			}
		})
	}
}

func TestAnOutageOfTheStoreThatOnlyAnUploadMeetsCostsNoCut(t *testing.T) {
	for seed := range *seeds {
		s, holder := adopting(t, seed%30, seed%4, life.Upload)
		s.StoreDownUntil = s.now + between(rand.New(rand.NewPCG(seed, 3)), 0, 3*time.Second)
		s.Run(time.Minute)
		if checkSettled(t, s, seed); s.Adoptions != 1 {
			t.Fatalf("seed %d: the cut that %s had is lost", seed, holder.Name)
		}
	}
}

func TestAFollowerThatAloneLosesTheStoreInItsAdoptionLeavesAnActorItsMinute(t *testing.T) {
	for _, kind := range []life.StepKind{life.Claim, life.Upload, life.Adopt} {
		t.Run(string(kind), func(t *testing.T) {
			for seed := range *seeds / 5 {
				s, holder := adopting(t, seed, seed%3, kind)
				holder.StoreCutUntil = s.now + time.Hour
				if s.Run(50 * time.Second); len(s.Running("a0")) != 1 || len(s.Violations) > 0 {
					t.Fatalf("seed %d: a minute after its host's death it runs on %v: %v", seed, s.Running("a0"), s.Violations)
				}
			}
		})
	}
}

func TestAFollowerThatStallsBeyondItsLeaseKeepsItsCut(t *testing.T) {
	s, owner, holder := streaming(1)
	s.Run(time.Second)
	owner.Kill()
	holder.Pause(lease.TTL + 2*time.Second)
	s.Run(time.Minute)
	if s.Adoptions != 1 {
		t.Errorf("the cut that %s had is lost", holder.Name)
	}
}

func TestALostIndexCostsNoFollowersCut(t *testing.T) {
	s, owner, holder := streaming(1)
	s.Run(time.Second)
	owner.Kill()
	holder.Memory = ActorMemory / 2 // The holder is then not chosen to run the actor.
	s.LoseIndex()
	s.Elect(0)
	s.Run(2 * time.Minute)
	if checkSettled(t, s, 1); s.Adoptions != 1 {
		t.Errorf("the cut that %s had is lost", holder.Name)
	}
}

func TestAStoreThatFlapsCostsNoFollowersCut(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 3))
		s, owner, holder := streaming(seed)
		s.Run(time.Second)
		owner.Kill()
		holderRoles[seed%4](s, holder)
		for range 8 {
			outage := between(r, time.Second, 12*time.Second)
			s.StoreDownUntil = s.now + outage
			s.Run(outage + between(r, 50*time.Millisecond, 2*time.Second))
		}
		s.Run(time.Minute)
		if s.Adoptions != 1 {
			t.Fatalf("seed %d: the cut that %s had is lost", seed, holder.Name)
		}
	}
}

// adopting kills a hot actor's owner, and runs until the holder of its cut, in one of holderRoles, is in a step of the given kind.
func adopting(t *testing.T, seed, role uint64, kind life.StepKind) (*Sim, *Worker) {
	t.Helper()
	s, owner, holder := streaming(seed)
	s.Run(time.Second)
	owner.Kill()
	holderRoles[role](s, holder)
	if !runUntilStep(s, holder, kind, 10*time.Second) {
		t.Fatalf("seed %d: it never came to that", seed)
	}
	s.Run(time.Duration(seed) * 300 * time.Microsecond)
	return s, holder
}

// Each follower's first report to the new leader has a cut, and either may come first.
func TestANewLeaderTakesTheLaterOfTwoFollowersCuts(t *testing.T) {
	for _, oldIsLate := range []bool{false, true} {
		for seed := range *seeds / 10 {
			s, owner, old := streaming(seed)
			s.Run(time.Second)
			next := s.Workers[slices.IndexFunc(s.Workers, func(w *Worker) bool { return w != owner && w != old })]
			owner.ControllersCutUntil, next.ControllersCutUntil = s.now+time.Hour, s.now+100*time.Millisecond
			if oldIsLate {
				old.ControllersCutUntil = s.now + 700*time.Millisecond
			}
			owner.Stream("a0", next)
			s.Run(10 * time.Millisecond)
			newest := next.run.cuts["a0"]
			owner.Kill()
			s.Elect(0)
			if s.Run(time.Minute); s.heads["a0"].manifest.Key != newest.Manifest.Key || len(s.Violations) > 0 {
				t.Errorf("seed %d: the cut that %s had is lost, and %d older ones are adopted: %v", seed, next.Name, s.Adoptions, s.Violations)
			}
		}
	}
}

// The first follower has reported only its first cut, as a report does not change with each. The second's report under its new lease has a later one.
func TestAFormerFollowerThatReturnsPassesForNoLaterHolder(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		for seed := range *seeds / 10 {
			s, owner, first := streaming(seed)
			second := s.Workers[slices.IndexFunc(s.Workers, func(w *Worker) bool { return w != owner && w != first })]
			s.Run(time.Second)
			owner.Stream("a0", second)
			s.Run(2 * time.Second)
			if second.Pause(10 * time.Second); newLeader {
				s.Elect(0)
			}
			s.Run(5 * time.Second)
			owner.Stream("a0", first)
			s.Run(20 * time.Second)
			newest := first.run.cuts["a0"]
			owner.Kill()
			if s.Run(time.Minute); s.heads["a0"].manifest.Key != newest.Manifest.Key || len(s.Violations) > 0 {
				t.Errorf("seed %d, new leader %v: the cut that %s had is lost, and %d older ones are adopted: %v", seed, newLeader, first.Name, s.Adoptions, s.Violations)
			}
		}
	}
}

// Its successor has its address, and so answers a Probe.
func TestNoFailoverWaitsForAHolderThatHasBeenRemoved(t *testing.T) {
	s, owner, holder := streaming(1)
	s.Run(time.Second)
	holder.Kill()
	owner.Checkpoint("a0")
	s.Run(20 * time.Second)
	s.Do(func(sc *placement.Scheduler) { sc.Forget(holder.Name) })
	holder.Reboot()
	s.Run(20 * time.Second)
	owner.Kill()
	if s.Run(10 * time.Second); len(s.Running("a0")) != 1 {
		t.Error("the actor does not run 10 s after its host's death")
	}
}

// The first follower still has a cut of that epoch, and the owner dies before it names it again.
func TestAFollowerThatIsNamedAgainTellsOfItsNextCut(t *testing.T) {
	s, owner, first := streaming(1)
	s.Run(time.Second)
	owner.Stream("a0", s.Workers[slices.IndexFunc(s.Workers, func(w *Worker) bool { return w != owner && w != first })])
	s.Run(2 * time.Second)
	owner.ControllersCutUntil = s.now + time.Hour
	owner.Stream("a0", first)
	s.Run(10 * time.Millisecond)
	newest := first.run.cuts["a0"]
	owner.Kill()
	if s.Run(time.Minute); s.heads["a0"].manifest.Key != newest.Manifest.Key {
		t.Errorf("the cut that %s had is lost, and %d older ones are adopted", first.Name, s.Adoptions)
	}
}
