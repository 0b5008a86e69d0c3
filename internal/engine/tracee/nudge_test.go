package tracee_test

import (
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
