//go:build known

package engine_test

import (
	"context"
	"runtime"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

// A stock program under strace keeps two users' ids, and has no right to set them again.
func TestKnownSomeOrdinaryStatesAreNotSaved(t *testing.T) {
	needProgram(t, "strace")
	a := enginetest.New(t)
	a.Start("strace", "-o", "/dev/null", "setpriv", "--ruid", "1", "--euid", "2", "sh", "-pc", "echo ready; read -r _").Expect("ready\n")
	a.Cut()
}

// A pause's work grows with the crowd, so some size passes 100 ms on any host. Allocations count that work without a clock.
func TestKnownAPauseVisitsEachOfACrowd(t *testing.T) {
	const ample = 20_000
	for name, command := range map[string][]string{
		"threads": {"crowd.c", "1", "2000", "fidget"},
		"sockets": {"known.c", "sockets"},
	} {
		t.Run(name, func(t *testing.T) {
			a := enginetest.New(t)
			a.StartC("testdata/"+command[0], command[1:]...).Expect("ready\n")
			a.Cut()
			var before, after runtime.MemStats
			cut, err := a.TryCut(engine.CutOptions{Before: func(context.Context) error { runtime.ReadMemStats(&before); return nil }}, false)
			if runtime.ReadMemStats(&after); err != nil {
				t.Skip(err)
			} else if count := after.Mallocs - before.Mallocs; count > ample {
				t.Errorf("a cut allocates %d times, and pauses it for %v", count, cut.Pause)
			}
		})
	}
}

func TestKnownANewLimitOnProcessorTimeComesLate(t *testing.T) {
	enginetest.RunC(t, "testdata/known.c", "late_limit")
}
