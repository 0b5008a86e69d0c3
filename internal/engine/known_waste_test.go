//go:build known

package engine

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// The obstacle may have passed long before.
func TestKnownOneSlowStopPutsOffRoutineCutsForAMinute(t *testing.T) {
	var w waste
	now := time.Now()
	if w.note(now, time.Second, tracee.ErrSlow); w.wait(now) > checkpointTime {
		t.Errorf("the next attempt is in %v", w.wait(now))
	}
}
