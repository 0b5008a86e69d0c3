package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

// takeoverKinds are the ways in which a follower spends the upload of its cut. Each is called as that upload begins, or before the death if it is a role.
var takeoverKinds = map[string]struct{ role, meanwhile func(*Sim, *Worker) }{
	"it runs unheard":      {holderRoles[0], func(*Sim, *Worker) {}},
	"it needs the outside": {holderRoles[0], func(s *Sim, w *Worker) { s.Run(time.Second); w.AskOutside("a0") }},
	"it cannot run":        {holderRoles[0], func(s *Sim, w *Worker) { s.Run(time.Second); w.Break("a0") }},
	"it is only salvaged":  {holderRoles[1], func(*Sim, *Worker) {}},
	"its worker is drained by force": {holderRoles[1], func(s *Sim, w *Worker) {
		s.Do(func(sc *placement.Scheduler) { sc.Evict(w.Name, placement.Kill) })
	}},
}

func TestACutHasItsTimeWhateverItsActorDoesMeanwhile(t *testing.T) {
	for name, kind := range takeoverKinds {
		for needs, adoptions := range map[time.Duration]int{33 * time.Second: 1, 37 * time.Second: 1, 42 * time.Second: 0, time.Hour: 0} {
			for seed := range *seeds / 30 {
				s, owner, holder := streaming(seed)
				s.Run(time.Second)
				s.SlowUploads, s.WarmTime = needs, time.Minute // The simulated leader then waits for a call, as the real one does.
				died := s.now
				owner.Kill()
				kind.role(s, holder)
				runUntilStep(s, holder, life.Upload, 20*time.Second)
				kind.meanwhile(s, holder)
				s.Run(died + 55*time.Second - s.now)
				if s.Adoptions != adoptions || len(s.Running("a0")) != 1 || s.heads["a0"].unrun || len(s.Violations) > 0 {
					t.Fatalf("seed %d: %s, and its upload needs %v: %d are adopted, and it runs on %v: %v", seed, name, needs, s.Adoptions, s.Running("a0"), s.Violations)
				}
			}
		}
	}
}

func TestAFullStoreHasACutsWholeTimeToFindRoom(t *testing.T) {
	for full, adoptions := range map[time.Duration]int{15 * time.Second: 1, 35 * time.Second: 1, time.Hour: 0} {
		for seed := range *seeds / 30 {
			s, owner, _ := streaming(seed)
			s.Run(time.Second)
			s.FullUntil, s.WarmTime = s.now+full, time.Minute
			owner.Kill()
			s.Run(55 * time.Second)
			if s.Adoptions != adoptions || len(s.Running("a0")) != 1 || s.heads["a0"].unrun || len(s.Violations) > 0 {
				t.Fatalf("seed %d: the store is full for %v: %d are adopted, and it runs on %v: %v", seed, full, s.Adoptions, s.Running("a0"), s.Violations)
			}
		}
	}
}

func TestAFollowerThatStallsForMostOfItsCutsTimeKeepsItsCut(t *testing.T) {
	for seed := range *seeds / 10 {
		s, owner, holder := streaming(seed)
		s.Run(time.Second)
		owner.Kill()
		holderRoles[seed%4](s, holder)
		holder.Pause(lease.CutTime - 7*time.Second)
		s.Run(2 * time.Minute)
		if checkSettled(t, s, seed); s.Adoptions != 1 {
			t.Fatalf("seed %d: the cut that %s had is lost", seed, holder.Name)
		}
	}
}

// Each restore takes longer than what the cuts leave of the minute, and more followers are late than may have rivals for lagging.
func TestTheLastGenerationsOfManyLateCutsRunWithinTheMinute(t *testing.T) {
	const actors = 16
	s := New(1)
	s.Zones, s.Hot, s.Size = 3, func(string) bool { return true }, func(string) int64 { return 1 << 20 }
	populate(s, 1, actors)
	owner := s.Workers[0]
	populate(s, 8, 0)
	ids := owner.Actors()
	for _, id := range ids {
		owner.Checkpoint(id)
	}
	followers := map[*Worker]bool{}
	for _, w := range streamAll(s) {
		followers[w] = true
	}
	if len(ids) != actors || len(followers) <= 3 {
		t.Fatalf("%d actors have %d followers", len(ids), len(followers))
	}
	s.SlowUploads, s.FetchTime, s.WarmTime = time.Hour, 20*time.Second, time.Minute
	owner.Kill()
	s.Run(time.Minute)
	for _, id := range ids {
		if len(s.Running(id)) != 1 || len(s.Violations) > 0 {
			t.Errorf("a minute after its host's death %s runs on %v: %v", id, s.Running(id), s.Violations)
		}
	}
}

func TestNoDrainEndsWhileItsWorkerHasTheOnlyCut(t *testing.T) {
	for _, force := range []placement.Kind{"", placement.ForceStop, placement.Kill} {
		for _, newLeader := range []bool{false, true} {
			t.Run(fmt.Sprintf("force %q, new leader %t", force, newLeader), func(t *testing.T) {
				s, owner, holder := streaming(1)
				s.Run(time.Second)
				s.StoreDownUntil = s.now + 2*time.Minute
				if owner.Kill(); newLeader {
					s.Elect(0)
				}
				s.Run(5 * time.Second)
				s.Cordon(holder, true)
				s.Do(func(sc *placement.Scheduler) { sc.Evict(holder.Name, force) })
				for end := s.now + 3*time.Minute; s.Adoptions == 0; s.Run(100 * time.Millisecond) {
					if v, _ := s.leader.sched.Node(s.now, holder.Name); v.Vacated || s.now > end {
						t.Fatalf("at %v the cut is not committed, and its holder is %+v", s.now, v)
					}
				}
				if s.Run(10 * time.Second); holder.drainedUnder == 0 {
					t.Error("the drain goes on after the cut's commit")
				}
			})
		}
	}
}

func TestALossIsUndecidedUntilTheFollowersCutIsSettled(t *testing.T) {
	for role := range holderRoles {
		s, owner, holder := streaming(1)
		s.Run(time.Second)
		s.SlowUploads, s.WarmTime = 10*time.Second, time.Minute
		owner.Kill()
		holderRoles[role](s, holder)
		undecided := func() bool {
			v, _ := s.leader.sched.View(s.now, "a0")
			return v.Undecided
		}
		s.Run(lease.TTL / 2)
		for end := s.now + time.Minute; s.Adoptions == 0; s.Run(10 * time.Millisecond) {
			if !undecided() || s.now > end {
				t.Fatalf("role %d: at %v the cut is not committed, and the loss counts as known", role, s.now)
			}
		}
		if s.Run(5 * time.Second); undecided() {
			t.Errorf("role %d: the loss is still undecided", role)
		}
	}
}
