package engine_test

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/task"
)

var cuts = flag.Int("cuts", 100, "cuts to take of each tree that never rests")

// churn cuts the actor until done, and after every tenth cut has it carry on from there elsewhere.
func churn(t *testing.T, a *enginetest.Actor, done func(cuts int) bool) {
	t.Helper()
	var pauses []time.Duration
	for n := 1; !done(n); n++ {
		time.Sleep(time.Duration(n%7) * time.Millisecond)
		if pauses = append(pauses, a.Cut().Pause); n%10 == 0 {
			a.Failover()
		}
	}
	if slices.Sort(pauses); len(pauses) > 0 {
		t.Logf("%d cuts; pauses: median %v, p99 %v", len(pauses), pauses[len(pauses)/2], pauses[len(pauses)*99/100])
	}
}

func TestTreeThatNeverRests(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/restless.c")
	out.Expect("running\n")
	churn(t, a, func(n int) bool { return n > *cuts || strings.Contains(out.String(), "FAIL") })
	finishRestless(t, out)
}

func finishRestless(t *testing.T, out *enginetest.Output) {
	t.Helper()
	out.Send("\n")
	out.Succeed()
	out.Expect("rounds\n")
	if strings.Contains(out.String(), "FAIL") {
		t.Error(out)
	}
}

// build compiles 24 small files in parallel and prints a sum over everything it made.
const build = `set -e; rm -rf "$0"; mkdir "$0"; cd "$0"
for i in $(seq 24); do printf '#include <stdio.h>\nint f%d(int x) { return printf("%%d", x * %d); }\n' $i $i >f$i.c; done
printf 'all.so: $(patsubst %%.c,%%.o,$(sort $(wildcard *.c)))\n\tcc -shared -o $@ $^\n%%.o: %%.c\n\tcc -fPIC -O2 -pipe -c $< && echo $< | sort >>log\n' >Makefile
make -s -j4; sort log | cat - *.o all.so | sha256sum; echo done`

func TestBuildGivesTheSameOutput(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	want := a.Run("sh", "-c", build, "plain")
	// One command builds again and again, so that restores land all over a build.
	out := a.Start("sh", "-c", `until [ -e stop ]; do sh -c "$0" cut || exit; done; echo end`, build)
	churn(t, a, func(n int) bool { return n > *cuts/4 || out.Exited() })
	a.Run("touch", "stop")
	out.Succeed()
	out.Expect("end\n")
	builds := strings.Count(out.String(), "done\n")
	if builds == 0 || out.String() != strings.Repeat(want, builds)+"end\n" {
		t.Fatalf("the builds printed %q, and one without cuts %q", out, want)
	}
	t.Logf("%d builds", builds)
}

// A process can move to another parent between the readings of their lists of children.
func TestACutMissesNoOrphan(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.StartC("testdata/heirs.c").Expect("running\n")
	missed := 0
	for range *cuts {
		cut, err := a.TryCut(engine.CutOptions{}, false)
		must(t, err)
		var s struct{ Tasks task.State }
		must(t, cbor.Unmarshal(cut.State, &s))
		if !slices.ContainsFunc(s.Tasks.Processes[1:], func(p *task.Process) bool { return len(p.Threads) > 0 }) {
			missed++
		}
	}
	if missed > 0 {
		t.Errorf("%d of %d cuts lack the living descendant", missed, *cuts)
	}
}
