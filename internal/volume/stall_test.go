package volume

import (
	"testing"
	"time"
)

func TestOnlyAReaderThatMissesOftenOrMostlyWaitsIsStarved(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name        string
		every, wait time.Duration
		want        bool
	}{
		{"a few quick misses", 25 * ms, 2 * ms, false},
		{"many quick misses", 2 * ms, ms / 2, true},
		{"one miss after another", 2 * ms, 2 * ms, true},
		{"the same on a slow link", 20 * ms, 19 * ms, true},
		{"a store that hardly answers", stallPeriod, stallPeriod, false},
	} {
		var s stalls
		now := time.Unix(0, 0)
		for period := 1; period <= starvedPeriods+1; period++ {
			for range stallPeriod / c.every {
				s.count(now, 1)
				s.count(now.Add(c.wait), -1)
				now = now.Add(c.every)
			}
			if got := s.starved(now); got != (c.want && period >= starvedPeriods) {
				t.Errorf("%s: starved is %v after %d periods", c.name, got, period)
			}
		}
	}
}
