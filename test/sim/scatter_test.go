package sim

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
)

// A deathRun has the shape of test/fleet/deaths.sh. Of its actors a tenth are hot, and a further third typical.
type deathRun struct {
	*Sim
	// follower has each actor's, since the time in since.
	follower map[string]string
	since    map[string]time.Duration
	// These count the changes of busy actors' followers: for one that is gone or runs the actor, back into the owner's zone on S3, and the rest.
	forced, homeward, needless int
	// idle counts all changes of the other actors' followers.
	idle int
}

func newDeathRun(seed uint64, workers int, asS3 bool) *deathRun {
	s := New(seed)
	s.Zones, s.AsS3 = 3, asS3
	changeLeader(s)
	kind := func(id string) int {
		number, _ := strconv.Atoi(id[1:])
		return number % 21
	}
	s.Hot = func(id string) bool { return kind(id) < 2 }
	s.Working = func(id string) bool { return kind(id) < 9 }
	s.Idle = func(id string) bool { return !s.Working(id) }
	s.Load = func(w *Worker) float64 {
		tenths := 10
		for id := range w.instances {
			tenths += 4*count(s.Working(id)) + 10*count(s.Hot(id))
		}
		return min(1, float64(tenths)/80)
	}
	s.Run(5 * time.Second)
	r := &deathRun{Sim: saveAll(populate(s, workers, workers*42/5)), since: map[string]time.Duration{}}
	for _, w := range s.Workers {
		w.Memory = 32 * ActorMemory
	}
	r.follow(time.Minute)
	r.needless, r.forced, r.homeward, r.idle = 0, 0, 0, 0
	return r
}

func count(set bool) int {
	if set {
		return 1
	}
	return 0
}

// follow lets time pass, in which the leader names followers and those are sent cuts.
func (r *deathRun) follow(d time.Duration) {
	for end := r.now + d; r.now < end; r.Run(min(2*time.Second, end-r.now)) {
		named := map[string]string{}
		r.Do(func(sc *placement.Scheduler) {
			for _, list := range sc.Followers().Lists() {
				maps.Copy(named, list.Followers)
			}
		})
		for _, id := range slices.Sorted(maps.Keys(named)) {
			on, was := r.Running(id), r.byName[r.follower[id]]
			if named[id] != r.follower[id] {
				r.since[id] = r.now
				switch {
				case !r.Working(id):
					r.idle++
				case was == nil || !was.Up() || len(on) != 1 || on[0] == was.Name:
					r.forced++
				case r.AsS3 && was.Zone != r.byName[on[0]].Zone && r.byName[named[id]].Zone == r.byName[on[0]].Zone:
					r.homeward++
				default:
					r.needless++
				}
			}
			if len(on) == 1 && (r.AsS3 || r.Hot(id)) {
				r.byName[on[0]].Stream(id, r.byName[named[id]])
			}
		}
		r.follower = named
	}
}

func TestADeathScattersAndChangesFewFollowers(t *testing.T) {
	for _, workers := range []int{5, 9, 18} {
		for _, asS3 := range []bool{false, true} {
			t.Run(fmt.Sprint(workers, " workers, as S3: ", asS3), func(t *testing.T) {
				var lost, busy, cold, far, needless, homeward, forced, idle, returned, evenly, largest, most, saturated int
				for seed := range uint64(5) {
					r := newDeathRun(seed, workers, asS3)
					for i, dead := range r.Workers {
						ids, others := dead.Actors(), workers-1
						hot := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !r.Hot(id) })
						for _, id := range ids {
							busy += count(r.Working(id))
							cold += count(r.Working(id) && r.now-r.since[id] < 10*time.Second)
							far += count(r.Working(id) && (r.byName[r.follower[id]].Zone == dead.Zone) != asS3)
						}
						dead.Kill()
						took := takeovers(r.Sim, ids, r.now+10*time.Second)
						checkSettled(t, r.Sim, seed)
						for name, got := range took {
							gotHot := slices.DeleteFunc(slices.Clone(got), func(id string) bool { return !r.Hot(id) })
							if len(got) > (2*len(ids)+others-1)/others || len(gotHot) > 1 && 2*len(hot) <= others {
								t.Errorf("seed %d: %s takes %d of the %d actors of %s, and %d of %d hot ones", seed, name, len(got), len(ids), dead.Name, len(gotHot), len(hot))
							}
							most = max(most, len(got))
							for _, id := range got {
								saturated += count(r.Working(id) && r.Load(r.byName[name]) > 0.85)
							}
						}
						if i > 0 {
							returned, evenly = returned+others*len(took[r.Workers[i-1].Name]), evenly+len(ids)
						}
						lost, largest = lost+len(ids), max(largest, len(ids))
						r.follow(8 * time.Second)
						dead.Reboot()
						r.follow(7 * time.Second)
					}
					checkSettled(t, r.Sim, seed)
					needless, homeward, forced, idle = needless+r.needless, homeward+r.homeward, forced+r.forced, idle+r.idle
				}
				t.Logf("of %d failovers, %d are busy: %d to a new follower, %d in the wrong zone, %d to a saturated worker. %d changes are needless, %d homeward, %d forced, and %d of idle actors. "+
					"The largest death has %d, and one successor %d. The last to return gets %d%% of an even share",
					lost, busy, cold, far, saturated, needless, homeward, forced, idle, largest, most, 100*returned/evenly)
				if 2*returned < evenly || 2*needless > forced || homeward > forced || largest >= 20 || 20*saturated > busy || 20*cold > busy {
					t.Error("a worker that returns stays empty, actors pile up, followers keep changing, or successors are saturated")
				}
			})
		}
	}
}
