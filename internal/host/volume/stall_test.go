package volume

import (
	"testing"
	"time"
)

func TestOnlyAReaderThatMissesOftenOrMostlyWaitsIsStarved(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name         string
		every, wait  time.Duration
		want, slowed bool
	}{
		{"a few quick misses", 25 * ms, 2 * ms, false, false},
		{"a few misses on a distant store", 25 * ms, 5 * ms, false, true},
		{"many quick misses", 2 * ms, ms / 2, true, true},
		{"one miss after another", 2 * ms, 2 * ms, true, true},
		{"the same on a slow link", 20 * ms, 19 * ms, true, true},
		{"a store that hardly answers", stallPeriod, stallPeriod, false, true},
	} {
		var s stalls
		now := time.Unix(0, 0)
		for period := 1; period <= slowedPeriods; period++ {
			for range stallPeriod / c.every {
				s.count(now, 1)
				s.count(now.Add(c.wait), -1)
				now = now.Add(c.every)
			}
			if got := s.starved(now); got != (c.want && period >= starvedPeriods) {
				t.Errorf("%s: starved is %v after %d periods", c.name, got, period)
			}
		}
		if s.slowed() != c.slowed {
			t.Errorf("%s: slowed is %v", c.name, !c.slowed)
		}
	}
}
