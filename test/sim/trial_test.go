package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

var otherProgram = []string{"other"}

// restartActor returns once the wish is in the index, as it is when the call has its mark.
func restartActor(s *Sim, args []string) {
	s.Do(func(sc *placement.Scheduler) { sc.Restart("a0", args, 1) })
	for s.index.actors["a0"].Restart == nil {
		s.Run(100 * time.Microsecond)
	}
}

// runSteps lets a0 take n steps, each a write of its head or record or a task on a worker. It reports whether there were so many.
func runSteps(s *Sim, n int) bool {
	progress := func() string {
		at := fmt.Sprint(s.heads["a0"].version, s.Writes)
		for _, w := range s.Workers {
			for step := range w.run.tasks {
				at += string(step.Kind)
			}
		}
		return at
	}
	for last, end := progress(), s.now+3*time.Second; n > 0 && s.now < end; {
		s.Run(max(s.events.Next()-s.now, 0))
		if now := progress(); now != last {
			last, n = now, n-1
		}
	}
	return n == 0
}

// A restartFault befalls the cluster, or the worker that last had the actor. Unless it is deadly, it must cost no work.
type restartFault struct {
	deadly bool
	strike func(*Sim, *Worker)
}

var restartFaults = map[string]restartFault{
	"none":                  {false, func(*Sim, *Worker) {}},
	"the leader dies":       {false, func(s *Sim, _ *Worker) { s.KillLeader(); s.Run(2 * time.Second); s.Elect(0) }},
	"the leader wakes late": {false, func(s *Sim, _ *Worker) { s.Elect(4 * time.Second) }},
	"the store is away":     {false, func(s *Sim, _ *Worker) { s.StoreDownUntil = s.now + 7*time.Second }},
	"the worker is cut off": {false, func(s *Sim, w *Worker) { w.ControllersCutUntil = s.now + 20*time.Second }},
	"the worker restarts":   {true, func(_ *Sim, w *Worker) { w.Restart() }},
	"the worker dies":       {true, func(_ *Sim, w *Worker) { w.Kill() }},
	"the cluster is halted": {true, func(s *Sim, _ *Worker) {
		s.Do(func(sc *placement.Scheduler) { sc.Halt(true) })
		s.Run(5 * time.Second)
		s.Elect(0)
		s.Do(func(sc *placement.Scheduler) { sc.Halt(false) })
	}},
}

var restartOrigins = map[string]func(*Sim, *Worker){
	"running":   func(*Sim, *Worker) {},
	"unsavable": func(s *Sim, _ *Worker) { s.Unsavable = func(id string) bool { return len(s.heads[id].restarts) == 0 } },
	"suspended": func(s *Sim, _ *Worker) { s.Do(func(sc *placement.Scheduler) { sc.Suspend("a0") }) },
	"exited":    func(_ *Sim, w *Worker) { w.Exit("a0") },
}

func TestAFaultAtEachStepOfARestart(t *testing.T) {
	for origin := range restartOrigins {
		for name, fault := range restartFaults {
			for _, args := range [][]string{otherProgram, missingProgram} {
				t.Run(fmt.Sprint(origin, " ", args, " ", name), func(t *testing.T) {
					step := 0
					for restartWithFault(t, origin, args, fault, step) {
						step++
					}
					if step < 6 {
						t.Errorf("it took only %d steps", step)
					}
				})
			}
		}
	}
}

// restartWithFault reports whether the restart had that step.
func restartWithFault(t *testing.T, origin string, args []string, fault restartFault, step int) bool {
	s := cluster(uint64(step), 3, 1)
	w := s.byName[s.Running("a0")[0]]
	w.Checkpoint("a0")
	s.Run(time.Second)
	restartOrigins[origin](s, w)
	s.Run(time.Second)
	before := s.index.actors["a0"]
	if restartActor(s, args); !runSteps(s, step) {
		return false
	}
	if owner := s.heads["a0"].Owner.Node; owner != "" {
		w = s.byName[owner]
	}
	fault.strike(s, w)
	s.Run(time.Minute)
	checkSettled(t, s, uint64(step))

	h, after := s.heads["a0"], s.index.actors["a0"]
	want, saved := before, len(h.restarts) > 0 || s.StoreDownUntil == 0
	if slices.Equal(args, otherProgram) && saved {
		want.Phase, want.Spec.Args = placement.Running, args
	} else if origin == "unsavable" && h.before != nil && h.before.Phase == placement.Exited {
		want.Phase = placement.Exited
	}
	if after.Phase != want.Phase || !slices.Equal(after.Spec.Args, want.Spec.Args) || !slices.Equal(h.Spec.Args, want.Spec.Args) {
		t.Fatalf("step %d: it is %s with %q, and %q in its head; want %s with %q", step, after.Phase, after.Spec.Args, h.Spec.Args, want.Phase, want.Spec.Args)
	}
	if len(h.restarts) > 1 || h.losses > 0 && !fault.deadly {
		t.Fatalf("step %d: it has had %d restarts and %d losses", step, len(h.restarts), h.losses)
	}
	return true
}

func TestARestartThatCannotSucceedLeavesAnUnsavableActorRunning(t *testing.T) {
	for name, prepare := range map[string]func(*Sim) []string{
		"its program is missing": func(s *Sim) []string { s.Foresees = true; return missingProgram },
		"its files are refused": func(s *Sim) []string {
			s.Fails = func(_ *Worker, step *life.Step) bool { return step.Kind == life.Terminate }
			return otherProgram
		},
	} {
		s := cluster(1, 3, 1)
		s.Unsavable = func(string) bool { return true }
		restartActor(s, prepare(s))
		s.Run(10 * time.Second)
		v, _ := s.leader.sched.View(s.now, "a0")
		if checkSettled(t, s, 1); v.State != placement.StateRunning || v.Epoch != 1 || v.FailedRestart.Error == "" {
			t.Errorf("%s: it is %+v", name, v)
		}
	}
}

func TestRestartsUnderRandomFaultsStrandNoActor(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/3, 1); seed++ {
		s, wish := cluster(seed, 5, 20), uint64(0)
		if s.Foresees = seed%3 == 0; *seeds == 1 {
			s.Trace = t.Output()
		}
		chaosWith(t, seed, s, func(s *Sim, r *rand.Rand, actors *int) {
			id, args := fmt.Sprint("a", r.IntN(*actors)), [][]string{otherProgram, missingProgram}[r.IntN(2)]
			s.Do(func(sc *placement.Scheduler) {
				if v, _ := sc.View(s.now, id); !v.Busy && slices.Contains([]placement.Phase{placement.Running, placement.Suspended, placement.Exited}, v.Phase) {
					wish++
					sc.Restart(id, args, wish)
				}
			})
			disturb(s, r, actors)
		})
		checkSettled(t, s, seed)
		for id, r := range s.index.actors {
			if !slices.Equal(r.Spec.Args, s.heads[id].Spec.Args) {
				t.Fatalf("seed %d: %s has the command %q, and its head %q", seed, id, r.Spec.Args, s.heads[id].Spec.Args)
			}
		}
	}
}
