//go:build known

package snapshot

import (
	"testing"
	"time"
)

// The clock has jumped by a day while the worker restarted, and no leader has said so.
func TestKnownAWorkerThatWasNeverToldTheTimeEndsHistoryEarly(t *testing.T) {
	_, repo, a := newActor(t)
	for i, step := range []time.Duration{0, time.Second, time.Second, 24 * time.Hour} {
		a.clock = a.clock.Add(step)
		a.write("m", 0, 8, uint64(i+1))
		a.save(t)
	}
	if got := kept(t, repo); len(got) != 4 {
		t.Errorf("it keeps %v of four generations in a few seconds", got)
	}
}
