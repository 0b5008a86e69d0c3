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
