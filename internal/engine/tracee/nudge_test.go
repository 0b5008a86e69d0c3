package tracee_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// On a busy host each step of a nudge waits for a processor. Here each request does.
func TestSlowNudgesDoNotUseUpTheLimitOfAStop(t *testing.T) {
	v := startVictim(t, "testdata/clocks.c")
	tracee.SetAfterRequest(func() { time.Sleep(25 * time.Millisecond) })
	defer tracee.SetAfterRequest(nil)
	g, err := tracee.Stop(t.Context(), v.pid, tracee.Options{Limit: 10 * time.Second, Nudging: time.Second})
	must(t, err)
	_, err = g.Release()
	must(t, err)
}

func TestALeadLeavesTheVDSOWithoutNudgesInThePause(t *testing.T) {
	v := startVictim(t, "testdata/clocks.c")
	_, tids := tracee.Walk(v.pid)
	options := patient
	options.Lead, options.Leading = slices.Max(tids), patient.Limit
	for range 3 {
		g, err := tracee.Stop(t.Context(), v.pid, options)
		must(t, err)
		if slices.ContainsFunc(g.Procs[0].Threads, func(t *tracee.Thread) bool { return t.Tid == options.Lead && t.InVDSO }) {
			t.Error("the lead has stopped inside the vDSO")
		}
		_, err = g.Release()
		must(t, err)
	}
}

func TestAThreadThatLeavesTheVDSOMeetsItsBrake(t *testing.T) {
	v := startVictim(t, "testdata/clocks.c")
	// A thread at the very start or end of a function gets its brake in the wrong place.
	for began, met := time.Now(), false; !met; {
		if time.Since(began) > patient.Limit {
			t.Fatal("no thread has met its brake")
		}
		g, err := tracee.Stop(t.Context(), v.pid, patient)
		must(t, err)
		hits, undo := g.Procs[0].Threads[len(g.Procs[0].Threads)-1].Brake()
		_, err = g.Release()
		time.Sleep(time.Since(began) / 4)
		met = hits() > 0
		undo()
		must(t, err)
	}
}

func TestBrakesLeadEveryThreadOutOfTheVDSOAndEndWithTheStop(t *testing.T) {
	v := startVictim(t, "testdata/clocks.c")
	options := patient
	options.Nudging, options.Braking = patient.Limit, true
	g, err := tracee.Stop(t.Context(), v.pid, options)
	must(t, err)
	if slices.ContainsFunc(g.Procs[0].Threads, func(t *tracee.Thread) bool { return t.InVDSO }) {
		t.Error("a thread has stopped inside the vDSO")
	}
	files, err := filepath.Glob("/proc/self/fd/*")
	must(t, err)
	for _, file := range files {
		if name, _ := os.Readlink(file); name == "anon_inode:[perf_event]" {
			t.Error("a brake is left")
		}
	}
	_, err = g.Release()
	must(t, err)
}
