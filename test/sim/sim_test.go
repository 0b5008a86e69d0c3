package sim

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

var (
	seeds     = flag.Uint64("seeds", 150, "how many seeds each test of the simulation runs")
	firstSeed = flag.Uint64("seed", 0, "the first seed for random faults; with -seeds 1, its run is traced")
)

// cluster returns workers that run their actors, at a random point between renewals.
func cluster(seed uint64, workers, actors int) *Sim { return populate(New(seed), workers, actors) }

func populate(s *Sim, workers, actors int) *Sim {
	s.Jitter = 2 * time.Millisecond
	for range workers {
		s.AddWorker()
	}
	s.Run(time.Second)
	for i := range actors {
		s.Create(fmt.Sprint("a", i), "")
		if i%5000 == 4999 {
			s.Run(500 * time.Millisecond)
		}
	}
	s.Run(3*time.Second + time.Duration(s.rand.Int64N(int64(time.Second))))
	return s
}

// checkSettled fails unless every actor is where its wish puts it, and the leader knows.
func checkSettled(t testing.TB, s *Sim, seed uint64) {
	t.Helper()
	if len(s.Violations) > 0 {
		t.Fatalf("seed %d: %s", seed, strings.Join(s.Violations, "\n"))
	}
	checkCensus(t, s, seed)
	for id, h := range s.heads {
		v, found := s.leader.sched.View(s.now, id)
		want := map[placement.Phase]placement.State{placement.Running: placement.StateRunning, placement.Suspended: placement.StateSuspended, placement.Exited: placement.StateExited}
		var nodes []string
		if h.Phase == placement.Running {
			nodes = []string{v.Node}
		}
		if v.State != want[h.Phase] || found && v.Phase != h.Phase || v.Busy || !slices.Equal(s.Running(id), nodes) || len(s.instances[id]) != len(nodes) {
			t.Fatalf("seed %d: %s has the head %+v and %d instances, runs on %v, and is seen as %+v", seed, id, h, len(s.instances[id]), s.Running(id), v)
		}
		if s.index.actors[id].Phase != v.Phase {
			t.Fatalf("seed %d: %s is %s, and %q in the index", seed, id, v.Phase, s.index.actors[id].Phase)
		}
	}
}

// checkCensus fails unless the counts that the leader keeps are those that a visit to every actor gives.
func checkCensus(t testing.TB, s *Sim, seed uint64) {
	t.Helper()
	s.Do(func(*placement.Scheduler) {})
	s.Do(func(sc *placement.Scheduler) {
		visited := map[placement.State]int{}
		for _, id := range sc.Page("", math.MaxInt) {
			v, _ := sc.View(s.now, id)
			visited[v.State]++
		}
		if kept := sc.Census(s.now); sc.Warm() && !maps.Equal(kept, visited) {
			t.Fatalf("seed %d: the census is %v, and a visit finds %v", seed, kept, visited)
		}
	})
}

func TestOneFaultStopsNoActor(t *testing.T) {
	const outage = time.Minute
	for name, fault := range map[string]func(s *Sim, w *Worker){
		"all controllers":                       func(s *Sim, _ *Worker) { s.KillLeader(); s.Run(outage); s.Elect(0) },
		"the store":                             func(s *Sim, _ *Worker) { s.StoreDownUntil = s.now + outage },
		"a change of leader":                    func(s *Sim, _ *Worker) { s.KillLeader(); s.Run(4 * time.Second); s.Elect(0) },
		"a leader that wakes":                   func(s *Sim, _ *Worker) { s.Elect(20 * time.Second) },
		"a leader that hangs":                   func(s *Sim, _ *Worker) { s.leader.pausedUntil = s.now + 20*time.Second },
		"the loss of etcd":                      func(s *Sim, _ *Worker) { s.LoseIndex(); s.Run(outage); s.Elect(0) },
		"a worker cut off from the controllers": func(s *Sim, w *Worker) { w.ControllersCutUntil = s.now + outage },
		"a worker cut off from the store":       func(s *Sim, w *Worker) { w.StoreCutUntil = s.now + outage },
		"a worker's restart":                    func(_ *Sim, w *Worker) { w.Restart() },
		"a restart without the store":           func(s *Sim, w *Worker) { s.StoreDownUntil = s.now + outage; w.Restart() },
		"a blip of 3 s": func(s *Sim, w *Worker) {
			w.ControllersCutUntil, w.StoreCutUntil = s.now+3*time.Second, s.now+3*time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds / 5 {
				s := cluster(seed, 3, 9)
				fault(s, s.Workers[0])
				s.Run(outage + 10*time.Second)
				checkSettled(t, s, seed)
				for id, h := range s.heads {
					if s.Freezes > 0 || h.Epoch != 1 {
						t.Fatalf("seed %d: %d freezes, and %s is in epoch %d", seed, s.Freezes, id, h.Epoch)
					}
				}
			}
		})
	}
}

func TestDeadNodeIsReassignedAsItsLeaseEnds(t *testing.T) {
	for seed := range *seeds / 5 {
		s := cluster(seed, 21, 21*80)
		if seed%2 == 1 { // Earlier renewals through the store must cost no time.
			s.Workers[0].ControllersCutUntil = s.now + 600*time.Millisecond
			s.Run(4 * time.Second)
		}
		w, writes, died := s.Workers[0], s.Writes, s.now
		actors := w.Actors()
		w.Kill()
		s.Run(10 * time.Second)
		checkSettled(t, s, seed)
		hosts := map[string]bool{}
		for _, id := range actors {
			hosts[s.Running(id)[0]] = true
		}
		if took := s.LastFailover - died; took > lease.TTL+100*time.Millisecond || len(hosts) < 15 || s.Writes != writes+1 {
			t.Fatalf("seed %d: %d actors went to %d hosts after %v, with %d writes to etcd", seed, len(actors), len(hosts), took, s.Writes-writes)
		}
	}
}

func TestFailoversAreLimitedWhenHalfTheFleetLooksDead(t *testing.T) {
	s := cluster(1, 100, 400)
	for _, w := range s.Workers[:50] {
		w.ControllersCutUntil, w.StoreCutUntil = s.now+8*time.Second, s.now+8*time.Second
	}
	s.Run(30 * time.Second)
	checkSettled(t, s, 1)
	if s.Failovers == 0 || s.Failovers > 60 {
		t.Fatalf("%d of about 200 actors failed over", s.Failovers)
	}
	for _, w := range s.Workers[:50] {
		w.Kill()
	}
	s.Run(90 * time.Second)
	checkSettled(t, s, 1)
}

// disturb does one thing at random, as a user or as a fault.
func disturb(s *Sim, r *rand.Rand, actors *int) {
	w, id := s.Workers[r.IntN(len(s.Workers))], fmt.Sprint("a", r.IntN(*actors))
	d := time.Duration(r.Int64N(int64(14 * time.Second)))
	user := func(f func(*placement.Scheduler), phases ...placement.Phase) func() {
		return func() {
			s.Do(func(sc *placement.Scheduler) {
				if v, _ := sc.View(s.now, id); !v.Busy && slices.Contains(phases, v.Phase) {
					f(sc)
				}
			})
		}
	}
	actions := []func(){
		w.Kill, w.Restart, w.Restart, w.Restart,
		func() { w.Pause(d) },
		func() { w.ControllersCutUntil = s.now + d },
		func() { w.StoreCutUntil = s.now + d },
		func() { w.DeafUntil = s.now + 2*d },
		func() { w.ControllersCutUntil, w.StoreCutUntil = s.now+d, s.now+d },
		func() { w.Break(id) },
		func() { w.Exit(id) },
		func() { w.Fetch(id); w.StoreCutUntil = s.now + 2*d },
		func() {
			for _, id := range w.Actors() {
				w.Checkpoint(id)
			}
		},
		func() { // A fault in the middle of a move.
			user(func(sc *placement.Scheduler) { sc.Move(id, "") }, placement.Running)()
			s.Run(time.Duration(r.Int64N(int64(restoreTime * 5 / 4))))
			if on := s.instances[id]; len(on) > 0 {
				w := on[r.IntN(len(on))].worker
				[]func(){w.Kill, w.Restart, func() { w.Break(id) }, func() { w.Exit(id) }, func() { w.Pause(d) }, func() { w.StoreCutUntil = s.now + d }}[r.IntN(6)]()
			}
		},
		user(func(sc *placement.Scheduler) { sc.Doze(id) }, placement.Running),
		func() { s.StoreDownUntil = s.now + d/2 },
		func() { s.Elect(d) },
		func() { s.Elect(0) },
		func() { s.KillLeader(); s.Run(d); s.Elect(0) },
		func() {
			if r.IntN(4) == 0 {
				s.Run(15 * time.Second) // No earlier leader outlives etcd.
				s.LoseIndex()
				s.Elect(0)
			}
		},
		func() { s.Create(fmt.Sprint("a", *actors), ""); *actors++ },
		func() { s.Do(func(sc *placement.Scheduler) { sc.Halt(r.IntN(5) == 0) }) },
		func() {
			s.Do(func(sc *placement.Scheduler) {
				if _, ok := sc.Node(s.now, w.Name); ok {
					s.Cordon(w, r.IntN(3) == 0)
				}
			})
		},
		user(func(sc *placement.Scheduler) { sc.Move(id, "") }, placement.Running),
		user(func(sc *placement.Scheduler) { sc.Move(id, w.Name) }, placement.Running),
		user(func(sc *placement.Scheduler) { sc.Suspend(id) }, placement.Running),
		user(func(sc *placement.Scheduler) { sc.Resume(id) }, placement.Suspended, placement.Suspending),
		user(func(sc *placement.Scheduler) { sc.Rollback(id, 1) }, placement.Running, placement.Suspended, placement.Exited),
		user(func(sc *placement.Scheduler) { sc.Remove(id) }, placement.Running, placement.Exited),
	}
	actions[r.IntN(len(actions))]()
}

func chaos(t testing.TB, seed uint64, s *Sim) { chaosWith(t, seed, s, disturb) }

func chaosWith(t testing.TB, seed uint64, s *Sim, disturb func(*Sim, *rand.Rand, *int)) {
	r, actors := rand.New(rand.NewPCG(seed, 2)), len(s.heads)
	s.Loss, s.Late, s.RestoreFailures = r.Float64()*0.1, r.Float64()*0.05, r.Float64()*0.3
	failures := r.Float64() * 0.05
	s.Fails, s.OneKernel = func(*Worker, *life.Step) bool { return r.Float64() < failures }, r.IntN(4) == 0
	s.Busy = func(string) bool { return r.IntN(2) == 0 }
	for range 200 {
		disturb(s, r, &actors)
		checkCensus(t, s, seed)
		s.Run(time.Duration(r.ExpFloat64() * r.ExpFloat64() * float64(time.Second)))
	}
	s.Loss, s.Late, s.RestoreFailures, s.Fails = 0, 0, 0, nil
	s.Run(30 * time.Second)
	for _, w := range s.Workers {
		if !w.Up() {
			w.Restart()
		}
	}
	s.Do(func(sc *placement.Scheduler) {
		sc.Halt(false)
		for _, name := range sc.Nodes() {
			sc.Cordon(name, false)
		}
	})
	s.Run(30 * time.Second)
}

func TestNeverTwoInstancesAndNeverStuck(t *testing.T) {
	failovers := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		s := cluster(seed, 5, 20)
		if *seeds == 1 {
			s.Trace = t.Output()
		}
		chaos(t, seed, s)
		checkSettled(t, s, seed)
		failovers += s.Failovers
	}
	if failovers == 0 {
		t.Fatal("the faults caused no failover")
	}
}

func TestASeedFixesTheRun(t *testing.T) {
	var traces [2]strings.Builder
	for i := range traces {
		s := cluster(7, 5, 20)
		s.Trace = &traces[i]
		chaos(t, 7, s)
	}
	if traces[0].String() != traces[1].String() {
		t.Fatal("two runs differ")
	}
}

// A worker whose clock runs far too slowly breaks the assumption behind leases, and the checks must notice.
func TestChecksCatchAGrantThatIsNotWaitedOut(t *testing.T) {
	s := cluster(1, 3, 9)
	w := s.Workers[0]
	now := w.clock()
	w.rate = 0.8
	w.offset += now - w.clock()
	w.Pause(time.Minute)
	if s.Run(time.Minute); len(s.Violations) == 0 {
		t.Fatal("no violation")
	}
}
