package tracee_test

import (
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
