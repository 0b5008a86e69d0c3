package engine_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func noNote(bool) error { return nil }

// A worker that leaves its actor ends its watch on each command, which is not the command's end.
func TestASignalIsSentThoughTheWatchOnItsCommandHasEnded(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	sleeper := a.Start("sleep", "1000")
	sleeper.Session().EndWatch()
	sent := false
	must(t, sleeper.Session().SignalGroup(unix.SIGTERM, func(done bool) error { sent = done; return nil }))
	if !sent {
		t.Fatal("it succeeded, and sent nothing")
	}
	a.Detach()
	a.Attach()
	if code := sleeper.Wait(); code != 128+int(unix.SIGTERM) {
		t.Errorf("code %d", code)
	}
}
