package leader

import (
	"fmt"
	"testing"
	"time"
)

func TestNoSingleClockShortensALifetime(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		others      []time.Duration
		least, most time.Duration
	}{
		"all agree":                  {others: []time.Duration{time.Second, 0, -time.Second}},
		"the leader is ahead":        {[]time.Duration{-day, -day, -day}, -day, -day},
		"so is its machine's worker": {[]time.Duration{0, -day}, -day, 0},
		"the leader is behind":       {[]time.Duration{day, day}, day, day},
		"one of three is ahead":      {others: []time.Duration{0, day, 0}},
		"the only other is ahead":    {[]time.Duration{day}, 0, day},
		"the only other is behind":   {[]time.Duration{-day}, -day, 0},
	} {
		var all Clocks
		all.Hear("of an earlier release", 0)
		if _, _, known := all.skews(); known {
			t.Fatal("the time is known from the leader's clock alone")
		}
		for i, ahead := range c.others {
			all.Hear(fmt.Sprint(i), time.Now().Add(ahead).UnixMilli())
		}
		if least, most, known := all.skews(); !known || least.Round(time.Hour) != c.least || most.Round(time.Hour) != c.most {
			t.Errorf("%s: the present is from %v to %v ahead", name, least, most)
		}
	}
}

func TestThePresentIsThatOfMostClocks(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		others []time.Duration
		want   time.Duration
	}{
		"no other":               {},
		"one of two is behind":   {others: []time.Duration{0, -day}},
		"one of two is ahead":    {others: []time.Duration{day, 0}},
		"the only other differs": {others: []time.Duration{day}},
		"the leader is ahead":    {[]time.Duration{-day, -day}, -day},
		"the leader is behind":   {[]time.Duration{day, day, 0}, day},
	} {
		var all Clocks
		for i, ahead := range c.others {
			all.Hear(fmt.Sprint(i), time.Now().Add(ahead).UnixMilli())
		}
		for range 2 {
			now, sure := all.present()
			if got := time.Until(now).Round(time.Hour); got != c.want || sure == (len(c.others) == 1) {
				t.Errorf("%s: the present is %v ahead, want %v; sure: %v", name, got, c.want, sure)
			}
		}
	}
}

func TestLateRenewalsSetNoClockBack(t *testing.T) {
	var all Clocks
	start := time.Now()
	hear := func(sent, heard time.Duration) time.Duration {
		all.hear("w", clockReading{showed: start.Add(sent * time.Second), heard: start.Add(heard * time.Second)})
		return all.readings["w"].showed.Sub(all.readings["w"].heard)
	}
	for _, r := range [][2]time.Duration{{0, 0}, {1, 13}, {2, 13}, {14, 14}, {3, 16}, {4, 30}} {
		if ahead := hear(r[0], r[1]); ahead != 0 {
			t.Errorf("after the renewal of second %d the clock is %v ahead", r[0], ahead)
		}
	}
	hear(11, 31)
	if ahead := hear(14, 34); ahead != -20*time.Second {
		t.Errorf("a clock that was set back by 20 s is %v ahead", ahead)
	}
}
