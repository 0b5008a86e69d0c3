package policy

import (
	"testing"
	"time"
)

func TestSlowStopsDelayACutWithoutStarvingIt(t *testing.T) {
	const promise = 100 * time.Millisecond
	var stopped time.Duration
	slow := 0
	for ; StopLimit(slow) < lastLimit; slow++ {
		if stopped += StopLimit(slow); slow < shortStops && StopLimit(slow) >= promise {
			t.Errorf("attempt %d may take %v", slow+1, StopLimit(slow))
		}
	}
	// The actor runs for twice as long between attempts, and a worker tries for 10 s.
	if 3*stopped > 10*time.Second {
		t.Errorf("the longest limit comes only after %v", 3*stopped)
	}
	if got := StopLimit(1 << 40); got != lastLimit {
		t.Errorf("the limit has grown to %v", got)
	}
}

func TestStopLimitGrowsSoonHoweverLongAttemptsTake(t *testing.T) {
	for took := 10 * time.Millisecond; took < 4*time.Second; took += 10 * time.Millisecond {
		var spent time.Duration
		slow := 0
		for ; StopLimit(slow) == FirstLimit; spent += took {
			slow = weigh(slow+1, took)
		}
		if spent > 4*time.Second+took || StopLimit(slow) != 2*FirstLimit {
			t.Errorf("with attempts of %v the limit grows after %v, to %v", took, spent, StopLimit(slow))
		}
	}
}
