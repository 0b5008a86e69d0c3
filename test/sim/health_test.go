package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
)

// saved returns a cluster whose actors have each committed a generation.
func saved(seed uint64, workers, actors int) *Sim { return saveAll(cluster(seed, workers, actors)) }

func saveAll(s *Sim) *Sim {
	for _, w := range s.Workers {
		for _, id := range w.Actors() {
			w.Checkpoint(id)
		}
	}
	s.Run(time.Second)
	return s
}

// away counts those of the actors that run, and on none of the workers.
func away(s *Sim, ids []string, from ...*Worker) (count int) {
	for _, id := range ids {
		if on := s.Running(id); len(on) == 1 && !slices.Contains(from, s.byName[on[0]]) {
			count++
		}
	}
	return count
}

func changeLeader(s *Sim) {
	s.KillLeader()
	s.Run(3 * time.Second)
	s.Elect(0)
}

// The death comes before the hang is known, or after, and the leader changes at any point.
func TestAHungDiskKeepsNoActor(t *testing.T) {
	for seed := range *seeds / 2 {
		s := saved(seed, 3, 12)
		hung, dead, began := s.Workers[0], s.Workers[1], s.now
		ids := append(hung.Actors(), dead.Actors()...)
		hung.DiskHungUntil = s.now + 2*time.Minute
		s.Run(time.Duration(seed%2) * 8 * time.Second)
		dead.Kill()
		if s.Run(10 * time.Second); seed%2 == 1 && away(s, ids, hung) != len(ids)-len(hung.Actors()) {
			t.Fatalf("seed %d: failovers wait for the disk", seed)
		}
		if seed%3 == 0 {
			s.Run(time.Duration(s.rand.Int64N(int64(20 * time.Second))))
			changeLeader(s)
		}
		s.Run(began + time.Minute - s.now)
		if v, _ := s.leader.sched.Node(s.now, hung.Name); away(s, ids, hung) != len(ids) || v.State != "unhealthy" {
			t.Fatalf("seed %d: %d of %d actors run elsewhere, and the worker is %s", seed, away(s, ids, hung), len(ids), v.State)
		}
		s.Run(70 * time.Second)
		checkSettled(t, s, seed)
	}
}

func TestAStallCostsNoWorkIfItPassesOrNothingElseFits(t *testing.T) {
	for name, c := range map[string]struct {
		workers int
		stall   time.Duration
	}{"it passes": {1, 25 * time.Second}, "all have it": {3, 5 * time.Minute}} {
		for seed := range *seeds / 10 {
			s := saved(seed, 3, 12)
			for _, w := range s.Workers[:c.workers] {
				w.DiskHungUntil = s.now + c.stall
			}
			s.Run(c.stall + time.Minute)
			checkSettled(t, s, seed)
			if s.Deposals+s.Failovers+s.Freezes > 0 {
				t.Fatalf("%s, seed %d: %d deposals, %d failovers and %d freezes", name, seed, s.Deposals, s.Failovers, s.Freezes)
			}
		}
	}
}

func TestNoMoreActorsAreExpelledThanFitElsewhere(t *testing.T) {
	for seed := range *seeds / 10 {
		s := saved(seed, 2, 8)
		hung, other := s.Workers[0], s.Workers[1]
		ids := hung.Actors()
		other.Memory = int64(len(other.instances)+1)*ActorMemory + ActorMemory/2
		hung.DiskHungUntil = s.now + 2*time.Minute
		s.Run(3 * time.Minute)
		if checkSettled(t, s, seed); s.Deposals != 1 || away(s, ids, hung) != 1 {
			t.Fatalf("seed %d: %d of %d actors were expelled into the room for one, and %d have left", seed, s.Deposals, len(ids), away(s, ids, hung))
		}
	}
}

func TestOnlyAShareOfTheFleetIsSickAtOnce(t *testing.T) {
	s := saved(1, 100, 400)
	hung, ids := s.Workers[:30], map[*Worker][]string{}
	for _, w := range hung {
		w.DiskHungUntil, ids[w] = s.now+time.Hour, w.Actors()
	}
	emptied := func() (count int) {
		for _, w := range hung {
			if len(ids[w]) > 0 && away(s, ids[w], hung...) == len(ids[w]) {
				count++
			}
		}
		return count
	}
	if s.Run(42 * time.Second); emptied() != 5 {
		t.Errorf("%d workers have lost their actors, not a twentieth", emptied())
	}
	if s.Run(2 * time.Minute); emptied() != len(hung) || len(s.Violations) > 0 {
		t.Errorf("in the end %d workers have; %v", emptied(), s.Violations)
	}
}

func TestAnActorIsRemovedFromAHungDisk(t *testing.T) {
	s := saved(1, 2, 4)
	w := s.Workers[0]
	id := w.Actors()[0]
	w.DiskHungUntil = s.now + time.Hour
	s.Do(func(sc *placement.Scheduler) { sc.Remove(id) })
	s.Run(time.Minute)
	if v, found := s.leader.sched.View(s.now, id); found || len(s.Violations) > 0 {
		t.Errorf("it is %+v; %v", v, s.Violations)
	}
}

func TestAnyOtherFaultDrainsAWorkerWithoutLoss(t *testing.T) {
	s := saved(1, 3, 12)
	w := s.Workers[0]
	w.Fault = "is unsafe"
	s.Run(2 * time.Minute)
	if checkSettled(t, s, 1); len(w.Actors()) > 0 || s.Deposals+s.Failovers > 0 {
		t.Errorf("it has %v, after %d deposals and %d failovers", w.Actors(), s.Deposals, s.Failovers)
	}
}

// The worker renews its lease, reports no fault, and finishes nothing. It has running actors, and some that it is rebuilding.
func TestAForcedDrainNeedsNoHelp(t *testing.T) {
	for seed := range *seeds / 5 {
		s := saved(seed, 3, 18)
		w, dead := s.Workers[0], s.Workers[1]
		ids := append(w.Actors(), dead.Actors()...)
		w.DiskHungUntil, w.Mute, w.Vague = s.now+3*time.Minute, true, seed%3 == 0
		dead.Kill()
		if s.Run(7 * time.Second); seed%2 == 1 {
			w.ControllersCutUntil = w.DiskHungUntil
		}
		first := []placement.Kind{placement.ForceStop, placement.Kill}[seed/2%2] // The instances hang as they are saved, or as they end.
		s.Do(func(sc *placement.Scheduler) { sc.Cordon(w.Name, true); sc.Evict(w.Name, first) })
		s.Run(5 * time.Second)
		s.Do(func(sc *placement.Scheduler) { sc.Evict(w.Name, placement.Kill) })
		s.Run(30 * time.Second)
		if v, _ := s.leader.sched.Node(s.now, w.Name); away(s, ids, w) != len(ids) || v.Remaining > 0 {
			t.Fatalf("seed %d: %d of %d actors run elsewhere, and %d remain", seed, away(s, ids, w), len(ids), v.Remaining)
		}
		s.Run(3 * time.Minute)
		checkSettled(t, s, seed)
	}
}

// Disks hang and come back at any point of an expulsion, while leaders change and messages are lost or late.
func TestExpulsionsAreSafeAmongFaults(t *testing.T) {
	deposals := 0
	for seed := range *seeds {
		s := saved(seed, 4, 12)
		s.Loss, s.Late = 0.02, 0.01
		upTo := func(d time.Duration) time.Duration { return time.Duration(s.rand.Int64N(int64(d))) }
		for range 3 {
			w := s.Workers[s.rand.IntN(len(s.Workers))]
			w.DiskHungUntil = s.now + 28*time.Second + upTo(20*time.Second)
			s.Run(27*time.Second + upTo(12*time.Second))
			[]func(){
				func() { s.Elect(upTo(10 * time.Second)) },
				func() { w.HeadsCutUntil = s.now + upTo(20*time.Second) },
				func() { w.StoreCutUntil = s.now + upTo(20*time.Second) },
				func() { w.ControllersCutUntil = s.now + upTo(20*time.Second) },
				w.Restart,
			}[s.rand.IntN(5)]()
			s.Run(upTo(20 * time.Second))
		}
		s.Loss, s.Late = 0, 0
		s.Run(2 * time.Minute)
		checkSettled(t, s, seed)
		deposals += s.Deposals
	}
	if deposals == 0 {
		t.Error("no actor was expelled")
	}
}
