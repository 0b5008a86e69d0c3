package sim

import (
	"hash/crc32"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

// zoned returns saved actors on workers in three zones. Of the actors 60% are idle and 4% hot.
func zoned(seed uint64, workers, each int) *Sim {
	s := New(seed)
	s.Zones = 3
	s.Hot = func(id string) bool { return crc32.ChecksumIEEE([]byte(id))%25 == 0 }
	s.Idle = func(id string) bool { return crc32.ChecksumIEEE([]byte(id))%25 >= 10 }
	return saveAll(populate(s, workers, workers*each))
}

func (s *Sim) zone(name string) (workers []*Worker, actors []string) {
	for _, w := range s.Workers {
		if w.Zone == name && w.Up() {
			workers, actors = append(workers, w), append(actors, w.Actors()...)
		}
	}
	return workers, actors
}

// followers returns each actor's, as the leader would tell them now.
func followers(s *Sim) map[string]string {
	of := map[string]string{}
	s.Do(func(sc *placement.Scheduler) {
		for name, list := range sc.Followers().Lists() {
			for _, id := range list.IDs {
				of[id] = name
			}
		}
	})
	s.Run(100 * time.Millisecond)
	return of
}

// leaveRoom gives each worker room for so many more actors.
func leaveRoom(s *Sim, actors int) {
	for _, w := range s.Workers {
		w.Memory = (int64(len(w.instances)+actors)*ActorMemory + ActorMemory/2) * 50 / 49
	}
	s.Run(2 * time.Second)
}

func TestFollowersAreInOtherZonesAndShareTheHot(t *testing.T) {
	s := zoned(1, 60, 75)
	before, hot := followers(s), map[string]int{}
	for id, name := range before {
		if s.byName[name].Zone == s.byName[s.Running(id)[0]].Zone {
			t.Fatalf("%s is followed in its own zone", id)
		}
		if s.Hot(id) {
			hot[name]++
		}
	}
	if most := slices.Max(slices.Collect(maps.Values(hot))); most > 4 || len(before) != len(s.heads) {
		t.Errorf("%d actors have a follower, and one worker follows %d hot ones", len(before), most)
	}
	changeLeader(s)
	s.Run(5 * time.Second)
	if writes := s.Writes; !maps.Equal(followers(s), before) || s.Writes != writes {
		t.Error("a new leader has chosen other followers")
	}
}

// takeovers runs until end, and returns the lost actors by the worker on which each first ran. One that they fill moves some on.
func takeovers(s *Sim, lost []string, end time.Duration) map[string][]string {
	took := map[string][]string{}
	for lost = slices.Clone(lost); s.now < end; {
		s.Run(min(50*time.Millisecond, end-s.now))
		lost = slices.DeleteFunc(lost, func(id string) bool {
			on := s.Running(id)
			for _, name := range on {
				took[name] = append(took[name], id)
			}
			return len(on) > 0
		})
	}
	return took
}

// The leader is in that zone for every other seed.
func TestALostZoneFailsOverToItsFollowersAtOnce(t *testing.T) {
	for seed := range uint64(4) {
		s := zoned(seed, 90, 25)
		s.FetchTime = 2 * time.Second
		const room = 25
		leaveRoom(s, room)
		of, residents := followers(s), map[string][]string{}
		for _, w := range s.Workers {
			residents[w.Name] = w.Actors()
		}
		dead, ids := s.zone("z1")
		for _, w := range dead {
			w.Kill()
		}
		end := s.now + 13*time.Second
		if seed%2 == 1 {
			changeLeader(s)
		}
		took := takeovers(s, ids, end)
		checkSettled(t, s, seed)
		for _, id := range ids { // Only another actor with its device numbers keeps one from its follower, unless that is full of others that it has followed.
			had := slices.Concat(residents[of[id]], took[of[id]])
			followed := slices.DeleteFunc(slices.Clone(took[of[id]]), func(there string) bool { return of[there] != of[id] })
			if len(followed) < room && !slices.ContainsFunc(had, func(there string) bool { return spec.Slot(there) == spec.Slot(id) }) {
				t.Errorf("seed %d: %s runs on %v, and %s has followed it", seed, id, s.Running(id), of[id])
			}
		}
	}
}

func TestOnlyALostZonePassesTheLimitOnFailovers(t *testing.T) {
	for name, c := range map[string]struct {
		cut    func(i int) bool
		length time.Duration
	}{
		"a zone's blip":             {func(i int) bool { return i%3 == 0 }, 4500 * time.Millisecond},
		"half of a zone":            {func(i int) bool { return i%6 == 0 }, 9 * time.Second},
		"a zone and some of others": {func(i int) bool { return i%3 == 0 || i%5 == 0 }, 9 * time.Second},
		"two zones":                 {func(i int) bool { return i%3 != 0 }, 9 * time.Second},
	} {
		s := zoned(1, 120, 4)
		for i, w := range s.Workers {
			if c.cut(i) {
				w.ControllersCutUntil, w.StoreCutUntil = s.now+c.length, s.now+c.length
			}
		}
		s.Run(40 * time.Second)
		if checkSettled(t, s, 1); s.Failovers > 60 {
			t.Errorf("%s: %d actors failed over", name, s.Failovers)
		}
	}
}

// censusAfter runs for a time, and counts the actors by state. One that starts on the target of its move counts as moving, for a second.
func censusAfter(s *Sim, d time.Duration) map[placement.State]int {
	const step = 50 * time.Millisecond
	census, movingUntil := map[placement.State]int{}, map[string]time.Duration{}
	for range d / step {
		s.Run(step)
		clear(census)
		for id := range s.heads {
			v, _ := s.leader.sched.View(s.now, id)
			if v.State == placement.StateMoving {
				movingUntil[id] = s.now + time.Second
			} else if v.State == placement.StateStarting && s.now < movingUntil[id] {
				v.State = placement.StateMoving
			}
			census[v.State]++
		}
	}
	return census
}

// There is room for half of the lost actors, and two fifths were working. Without zones their leases end over half a minute.
func TestWorkingActorsGetTheLastRoom(t *testing.T) {
	for seed := range uint64(4) {
		s := zoned(seed, 30, 40)
		dead, ids := s.zone("z1")
		leaveRoom(s, 10)
		epochs := map[string]uint64{}
		for id, h := range s.heads {
			epochs[id] = h.Epoch
		}
		if missing := s.leader.sched.Shortage(s.now).Zones["z1"] >> 30; missing < int64(len(ids))-215 || missing > int64(len(ids))-200 {
			t.Errorf("seed %d: %d GiB are said to be missing for %d actors", seed, missing, len(ids))
		}
		if seed >= 2 {
			for _, w := range s.Workers {
				w.Zone = ""
			}
			s.Run(2 * time.Second)
		}
		for _, w := range dead {
			w.Kill()
		}
		if seed%2 == 1 {
			changeLeader(s)
		}
		s.Run(time.Minute)
		pending := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return len(s.Running(id)) > 0 })
		if len(pending) != len(ids)-200 || s.leader.sched.Shortage(s.now).Pending != int64(len(pending))*ActorMemory {
			t.Errorf("seed %d: %d of %d are pending, and the shortage is %+v", seed, len(pending), len(ids), s.leader.sched.Shortage(s.now))
		}
		if working := slices.DeleteFunc(pending, s.Idle); len(working) > 0 {
			t.Errorf("seed %d: %d working actors are pending", seed, len(working))
		}
		for range 3 {
			s.AddWorker()
		}
		census := censusAfter(s, 15*time.Second)
		if census[placement.StateRunning]+census[placement.StateMoving] != len(s.heads) || s.leader.sched.Shortage(s.now).Pending != 0 {
			t.Errorf("seed %d: memory is still missing, and the actors are %v", seed, census)
		}
		s.Run(2 * time.Minute) // The full workers are relieved.
		checkSettled(t, s, seed)
		moves := -len(ids)
		for id, h := range s.heads {
			if moves += int(h.Epoch - epochs[id]); h.Epoch-epochs[id] > 2 {
				t.Errorf("seed %d: %s has been moved more than once", seed, id)
			}
		}
		if survivors := 20; moves > 4*survivors { // Four actors are the 7% of its memory that a full worker frees.
			t.Errorf("seed %d: %d actors were moved", seed, moves)
		}
	}
}

func TestAWorkingActorThatFitsNowhereHoldsUpNoIdleOne(t *testing.T) {
	s := New(1)
	s.Idle = func(id string) bool { return id == "idle" }
	rich, poor, left := s.AddWorker(), s.AddWorker(), s.AddWorker()
	rich.Features, left.Memory = "avx512", ActorMemory*3/2
	s.Run(time.Second)
	s.Create("working", rich.Name)
	s.Create("idle", poor.Name)
	s.Run(3 * time.Second)
	saveAll(s)
	rich.Kill()
	poor.Kill()
	if s.Run(15 * time.Second); !slices.Equal(left.Actors(), []string{"idle"}) {
		t.Errorf("the last worker has %v", left.Actors())
	}
}

func TestAWorkerThatIsLateAfterAZonesLossKeepsItsActors(t *testing.T) {
	for seed := range uint64(4) {
		s := zoned(seed, 60, 4)
		lost, _ := s.zone("z1")
		for _, w := range lost {
			w.Kill()
		}
		s.Run(8 * time.Second)
		late, dead := s.Workers[1], s.Workers[2]
		own, others := late.Actors(), dead.Actors()
		late.Pause(6 * time.Second)
		dead.Kill()
		s.Run(10 * time.Second)
		if checkSettled(t, s, seed); away(s, own, late) > 0 || away(s, others, dead) != len(others) {
			t.Errorf("seed %d: %d actors have left the late worker, and %d of %d the dead one", seed, away(s, own, late), away(s, others, dead), len(others))
		}
	}
}

// The second seed has a new leader, which has only the actors' records.
func TestALostZonesBusyActorsGoFirst(t *testing.T) {
	for seed := range uint64(2) {
		s := New(seed)
		s.Zones, s.Working = 3, func(id string) bool { return crc32.ChecksumIEEE([]byte(id))%2 == 0 }
		saveAll(populate(s, 45, 45*150))
		leaveRoom(s, 150)
		followers(s)
		s.FetchTime = 2 * time.Second
		dead, ids := s.zone("z1")
		for _, w := range dead {
			w.Kill()
		}
		if seed == 1 {
			changeLeader(s)
		}
		ran := map[bool][]time.Duration{}
		for died := s.now; len(ids) > 0 && s.now < died+time.Minute; s.Run(100 * time.Millisecond) {
			ids = slices.DeleteFunc(ids, func(id string) bool {
				runs := len(s.Running(id)) > 0
				if runs {
					ran[s.Working(id)] = append(ran[s.Working(id)], s.now-died)
				}
				return runs
			})
		}
		checkSettled(t, s, seed)
		busy, quiet := ran[true], ran[false]
		if third, half := quiet[len(quiet)/3], busy[len(busy)/2]; third <= half {
			t.Errorf("seed %d: a third of the quiet ones ran after %v, and half of the busy after %v", seed, third, half)
		}
	}
}

// Actors that wait for room must not keep the others from being saved.
func TestOnlyAMassFailoverIsAStorm(t *testing.T) {
	s := zoned(1, 45, 50)
	leaveRoom(s, 15)
	stormsFor := func(span time.Duration) (length time.Duration) {
		const step = 100 * time.Millisecond
		for range span / step {
			if s.Run(step); s.leader.sched.Storm() {
				length += step
			}
		}
		return length
	}
	changeLeader(s)
	s.Workers[1].Kill()
	if length := stormsFor(15 * time.Second); length > 0 {
		t.Errorf("a new leader and a death make a storm of %v", length)
	}
	lost, _ := s.zone("z1")
	for _, w := range lost {
		w.Kill()
	}
	if length := stormsFor(30 * time.Second); length == 0 || length > 10*time.Second {
		t.Errorf("a lost zone makes one of %v", length)
	}
}

// Sleepers can wake at any steady rate, and a storm would hold up the others' checkpoints for as long.
func TestResumptionsAreNoStorm(t *testing.T) {
	s := zoned(1, 45, 50)
	_, ids := s.zone("z1")
	s.Do(func(sc *placement.Scheduler) {
		for _, id := range ids {
			sc.Suspend(id)
		}
	})
	s.Run(30 * time.Second)
	s.Do(func(sc *placement.Scheduler) {
		for _, id := range ids {
			sc.Resume(id)
		}
	})
	for range 1000 {
		if s.Run(10 * time.Millisecond); s.leader.sched.Storm() {
			t.Fatalf("%d resumptions make a storm", len(ids))
		}
	}
	checkSettled(t, s, 1)
}

func TestActorsThatCannotBeRestoredProlongNoStorm(t *testing.T) {
	for stuck, within := range map[int]time.Duration{60: 20 * time.Second, 600: 80 * time.Second} {
		s := zoned(1, 45, 50)
		leaveRoom(s, 30)
		lost, ids := s.zone("z1")
		for _, id := range ids[:stuck/2] {
			s.HeadDownUntil[id] = s.now + time.Hour
		}
		s.Fails = func(_ *Worker, step *life.Step) bool {
			return step.Kind == life.Rebuild && slices.Contains(ids[:stuck], step.ID)
		}
		for _, w := range lost {
			w.Kill()
		}
		if s.Run(4 * time.Second); !s.leader.sched.Storm() {
			t.Fatal("a lost zone makes no storm")
		}
		if s.Run(within); s.leader.sched.Storm() {
			t.Errorf("%d actors keep up a storm for %v", stuck, within)
		}
	}
}

// Some of the drained workers are in that zone, and so are some targets of their moves. The leader goes with it.
func TestADrainEndsAlthoughAZoneIsLost(t *testing.T) {
	for seed := range *seeds / 15 {
		s := zoned(seed, 30, 10)
		drained := s.Workers[:6]
		for _, w := range drained {
			s.Cordon(w, true)
		}
		s.Run(time.Duration(s.rand.IntN(2000)) * time.Millisecond)
		lost, _ := s.zone("z1")
		for _, w := range lost {
			if seed%2 == 0 {
				w.Kill()
			} else {
				w.Pause(time.Hour)
			}
		}
		changeLeader(s)
		s.Run(time.Minute)
		for _, w := range drained {
			if v, _ := s.leader.sched.Node(s.now, w.Name); !v.Empty || len(s.Violations) > 0 {
				t.Fatalf("seed %d: %s is %s with %d actors (%s), after %v", seed, w.Name, v.State, v.Remaining, v.Reason, s.Violations)
			}
		}
	}
}
