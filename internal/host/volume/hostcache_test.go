package volume

import (
	"testing"
	"time"
)

func TestTheHostKeepsOnlyBlocksThatTheActorMisses(t *testing.T) {
	now := time.Now()
	policy := cachePolicy{since: now}
	// run returns how often each step is taken in half a minute of such traffic.
	run := func(eachSecond traffic) (steps [evict + 1]int) {
		for range 30 {
			now = now.Add(time.Second)
			steps[policy.next(now, eachSecond)]++
		}
		return steps
	}
	if steps := run(traffic{written: 100 << 20}); steps[writeBack] != 30 {
		t.Errorf("an actor that writes in bulk gets the steps %v", steps)
	}
	if steps := run(traffic{reads: 10}); steps[leave] != 30 {
		t.Errorf("an actor that misses gets the steps %v", steps)
	}
	if steps := run(traffic{reads: 1, written: 1 << 20}); steps[evict] < 2 {
		t.Errorf("an actor that fits its own cache gets the steps %v", steps)
	}
	if steps := run(traffic{}); steps[evict] == 0 {
		t.Errorf("an actor that has gone quiet gets the steps %v", steps)
	}
	if steps := run(traffic{}); steps[leave] != 30 {
		t.Errorf("an idle actor gets the steps %v", steps)
	}
}
