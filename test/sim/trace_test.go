package sim

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
)

// TestTraces plays the stories in testdata. Each line of a script is a verb and its words.
func TestTraces(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := New(1)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			s.Trace = &out
			for line := range strings.Lines(d.Input) {
				play(t, s, append(strings.Fields(line), "", ""))
			}
			return out.String() + strings.Join(s.Violations, "\n")
		})
	})
}

func play(t *testing.T, s *Sim, words []string) {
	verb, name, arg := words[0], words[1], words[2]
	w := s.byName[name]
	d, _ := time.ParseDuration(arg)
	switch verb {
	case "wait":
		d, _ = time.ParseDuration(name)
		s.Run(d)
	case "worker":
		s.AddWorker().Features = name
	case "memory":
		n, _ := strconv.Atoi(arg)
		w.Memory = int64(n) * ActorMemory
	case "run":
		s.Create(name, arg)
	case "kill":
		w.Kill()
	case "restart":
		w.Restart()
	case "isolate":
		w.ControllersCutUntil, w.StoreCutUntil = s.now+d, s.now+d
	case "cut-controllers":
		w.ControllersCutUntil = s.now + d
	case "cut-store":
		w.StoreCutUntil = s.now + d
	case "restores":
		s.RestoreFailures = map[string]float64{"fail": 1}[name]
	case "lose-index":
		s.LoseIndex()
	case "elect":
		s.Elect(0)
	case "move":
		s.Do(func(sc *placement.Scheduler) { sc.Move(name, arg) })
	case "hand": // A move whose source cannot tell the target of the swap.
		s.Fails = func(_ *Worker, step *life.Step) bool { return step.Kind == life.Send && step.Order.Kind == life.Start }
		s.Do(func(sc *placement.Scheduler) { sc.Move(name, arg) })
	case "fetch":
		w.Fetch(arg)
	case "store-down":
		d, _ = time.ParseDuration(name)
		s.StoreDownUntil = s.now + d
	case "checkpoint":
		w.Checkpoint(arg)
	case "suspend":
		s.Do(func(sc *placement.Scheduler) { sc.Suspend(name) })
	case "resume":
		s.Do(func(sc *placement.Scheduler) { sc.Resume(name) })
	case "pause":
		w.Pause(d)
	case "drain":
		s.Cordon(w, true)
	case "show":
		if v, ok := s.leader.sched.Node(s.now, name); ok {
			s.tracef("%s", strings.TrimSpace(fmt.Sprintf("%s is %s with %v %s", name, v.State, w.Actors(), v.Reason)))
			return
		}
		v, ok := s.leader.sched.View(s.now, name)
		if !ok {
			s.tracef("%s is unknown", name)
			return
		}
		s.tracef("%s", strings.TrimSpace(fmt.Sprintf("%s is %s and runs on %v %s", name, v.State, s.Running(name), v.Reason)))
	default:
		t.Fatalf("unknown verb %q", verb)
	}
}
