package engine

import (
	"testing"
	"time"
)

func TestSlowStopsDelayACutWithoutStarvingIt(t *testing.T) {
	const promise = 100 * time.Millisecond
	var stopped time.Duration
	slow := 0
	for ; stopLimit(slow) < lastLimit; slow++ {
		if stopped += stopLimit(slow); slow < shortAttempts && stopLimit(slow) >= promise {
			t.Errorf("attempt %d may take %v", slow+1, stopLimit(slow))
		}
	}
	// The actor runs for twice as long between attempts, and a worker tries for 10 s.
	if 3*stopped > 10*time.Second {
		t.Errorf("the longest limit comes only after %v", 3*stopped)
	}
	if got := stopLimit(1 << 40); got != lastLimit {
		t.Errorf("the limit has grown to %v", got)
	}
}
