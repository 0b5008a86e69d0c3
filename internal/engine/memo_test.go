package engine_test

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/task"
)

// settingsIn returns the tasks of a cut, less what changes by itself.
func settingsIn(t *testing.T, cut *engine.Cut) []*task.Process {
	t.Helper()
	var s struct{ Tasks task.State }
	must(t, cbor.Unmarshal(cut.State, &s))
	for _, p := range s.Tasks.Processes {
		for which := range p.Intervals {
			p.Intervals[which] = nil
		}
		for _, thread := range p.Threads {
			thread.Regs, thread.Extended, thread.Pending = unix.PtraceRegs{}, task.Extended{}, nil
			thread.Directories = nil // Its files are numbered in any order.
		}
		p.Pending, p.Past = nil, nil
	}
	return s.Tasks.Processes
}

func TestACutThatRecallsAnswersEqualsOneThatAsks(t *testing.T) {
	t.Parallel()
	source, err := os.ReadFile("testdata/fickle.c")
	must(t, err)
	a := enginetest.New(t)
	out := a.StartC("testdata/fickle.c")
	out.Expect("next\n")
	before := settingsIn(t, a.Cut())
	for step := 1; step < strings.Count(string(source), "\tSTEP("); step++ {
		out.Send("\n")
		out.ExpectCount("next\n", step+1)
		recalled := settingsIn(t, a.Cut())
		a.Detach()
		a.Attach()
		asked := settingsIn(t, a.Cut())
		if !reflect.DeepEqual(recalled, asked) || reflect.DeepEqual(before, asked) {
			t.Errorf("after step %d, a cut that recalls is right: %v; the step shows: %v", step, reflect.DeepEqual(recalled, asked), !reflect.DeepEqual(before, asked))
		}
		before = asked
	}
}
