package sim

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

// A third of the workers die, and the rest have room for a quarter of their actors. The leader changes as they die, or amid the rebuilds.
func TestANewLeaderOverfillsNoWorker(t *testing.T) {
	const workers, each, room = 30, 16, 18
	for _, after := range []time.Duration{0, 6 * time.Second} {
		s := saved(1, workers, workers*each)
		s.FetchTime = 8 * time.Second
		alive := s.Workers[workers/3:]
		for _, w := range s.Workers {
			w.Memory = int64(max(room, len(w.instances)))*ActorMemory + ActorMemory/2
		}
		s.Run(2 * time.Second)
		for _, w := range s.Workers[:workers/3] {
			w.Kill()
		}
		s.Run(after)
		changeLeader(s)
		for range 70 {
			s.Run(time.Second)
			for _, w := range alive {
				if w.room() < 0 {
					t.Fatalf("after %v: %s has %d actors in %d GiB", after, w.Name, len(w.instances), w.Memory>>30)
				}
			}
		}
		for _, w := range alive {
			if w.room() >= ActorMemory {
				t.Errorf("after %v: %s has room, and the actors are %v", after, w.Name, s.leader.sched.Census(s.now))
			}
		}
	}
}

// The worker's room has shrunk since its last renewal, and all the starts arrive before the first rebuild ends.
func TestAWorkerTakesOnlyWhatItHasRoomFor(t *testing.T) {
	s := saved(1, 1, 6)
	w := s.Workers[0]
	ids := w.Actors()
	for _, id := range ids {
		s.Do(func(sc *placement.Scheduler) { sc.Suspend(id) })
	}
	s.Run(5 * time.Second)
	w.Memory = 3*ActorMemory + ActorMemory/2
	for _, id := range ids {
		s.Do(func(sc *placement.Scheduler) { sc.Resume(id) })
	}
	if s.Run(time.Minute); len(w.instances) != 3 {
		t.Errorf("it has %d actors", len(w.instances))
	}
	w.Memory *= 2
	s.Run(30 * time.Second)
	checkSettled(t, s, 1)
}

// Otherwise it would send the waiting actors, only for the workers to refuse them.
func TestANewLeaderKnowsTheSizesOfActors(t *testing.T) {
	s := saved(1, 2, 8)
	dead, left := s.Workers[0], s.Workers[1]
	lost := dead.Actors()
	left.Memory = int64(len(left.instances))*ActorMemory + ActorMemory/2
	s.Run(2 * time.Second)
	dead.Kill()
	changeLeader(s)
	s.Run(time.Minute)
	for _, id := range lost {
		if v, _ := s.leader.sched.View(s.now, id); v.State != placement.StatePending || v.LastError != "" {
			t.Errorf("%s is %s, with the error %q", id, v.State, v.LastError)
		}
	}
	if states := left.run.life.Census(); states[life.Running] != len(left.instances) {
		t.Errorf("the worker has %v", states)
	}
}

// A twentieth of the fleet may fail over at once, and as many again every 5 s.
func TestANewLeaderKeepsToTheRateOfFailovers(t *testing.T) {
	const workers = 600
	s := cluster(1, workers, 3*workers)
	var witnesses []string
	for _, w := range s.Workers[:workers/3] {
		if all := w.Actors(); len(all) > 0 {
			witnesses = append(witnesses, all[0])
		}
		w.Kill()
	}
	changeLeader(s)
	done := make([]int, 5)
	for range 55 {
		s.Run(time.Second)
		count := away(s, witnesses)
		if lately := count - done[len(done)-5]; lately > 2*workers/20 {
			t.Fatalf("%d workers failed over in 5 s", lately)
		}
		done = append(done, count)
	}
	if count := done[len(done)-1]; count < len(witnesses) {
		t.Errorf("only %d of %d workers have failed over", count, len(witnesses))
	}
}
