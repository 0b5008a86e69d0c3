package life

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAMoveThatWouldBeSilentForLongIsSlowed(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name  string
		moves bool
		took  []time.Duration // Each round spends two thirds on saving.
		want  []sequel
	}{
		{"idle", true, []time.Duration{50 * ms}, []sequel{stop}},
		{"typical", true, []time.Duration{900 * ms, 300 * ms, 100 * ms}, []sequel{again, again, stop}},
		{"hot on a quick link", true, []time.Duration{2000 * ms, 1800 * ms}, []sequel{again, stop}},
		{"hot on a slow link", true, []time.Duration{7000 * ms, 6500 * ms, 6500 * ms}, []sequel{again, againSlowed, stop}},
		{"the same, suspended", false, []time.Duration{7000 * ms, 6500 * ms}, []sequel{again, stop}},
		{"out of time", true, []time.Duration{time.Minute, time.Minute}, []sequel{againSlowed, stop}},
	} {
		var got []sequel
		var now time.Duration
		r := rounds{began: now}
		for _, took := range c.took {
			now += took
			got = append(got, r.next(now, took*2/3, took, c.moves))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, got, c.want)
		}
	}
}
