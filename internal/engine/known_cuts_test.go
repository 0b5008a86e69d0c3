//go:build known

package engine_test

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// A stock program under strace keeps two users' ids, and has no right to set them again.
func TestKnownSomeOrdinaryStatesAreNotSaved(t *testing.T) {
	needProgram(t, "strace")
	a := enginetest.New(t)
	a.Start("strace", "-o", "/dev/null", "setpriv", "--ruid", "1", "--euid", "2", "sh", "-pc", "echo ready; read -r _").Expect("ready\n")
	a.Cut()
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
