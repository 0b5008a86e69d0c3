//go:build known

package engine_test

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestKnownSomeOrdinaryStatesAreNotSaved(t *testing.T) {
	enginetest.RunC(t, "testdata/known.c", "stranger")
}

// The shortest of three pauses counts, so that a busy host alone does not show it.
func TestKnownACrowdIsPausedForLong(t *testing.T) {
	for name, command := range map[string][]string{
		"threads": {"crowd.c", "1", "2000", "fidget"},
		"sockets": {"known.c", "sockets"},
	} {
		t.Run(name, func(t *testing.T) {
			a := enginetest.New(t)
			a.StartC("testdata/"+command[0], command[1:]...).Expect("ready\n")
			if pause := min(a.Cut().Pause, a.Cut().Pause, a.Cut().Pause); pause > 100*time.Millisecond {
				t.Errorf("it is paused for %v", pause)
			}
		})
	}
}

func TestKnownAChildOfAConfinedParentWithSeveralIdsForgetsItsExec(t *testing.T) {
	enginetest.RunC(t, "testdata/executed.c", "confined_ids")
}
