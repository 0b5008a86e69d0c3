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
		took  []time.Duration
		want  []sequel
	}{
		{"idle", true, []time.Duration{50 * ms}, []sequel{stop}},
		{"typical", true, []time.Duration{900 * ms, 300 * ms, 100 * ms}, []sequel{again, again, stop}},
		{"hot on a quick link", true, []time.Duration{1200 * ms, 1100 * ms}, []sequel{again, stop}},
		{"hot on a slow link", true, []time.Duration{7000 * ms, 6500 * ms, 6500 * ms, 1500 * ms, 400 * ms}, []sequel{again, againSlowed, againSlowed, againSlowed, stop}},
		{"a slow store", true, []time.Duration{2000 * ms, 2000 * ms, 2000 * ms, 2000 * ms}, []sequel{again, againSlowed, againSlowed, stop}},
		{"the same, suspended", false, []time.Duration{7000 * ms, 6500 * ms}, []sequel{again, stop}},
		{"out of time", true, []time.Duration{time.Minute, time.Minute, time.Second}, []sequel{againSlowed, againSlowed, stop}},
	} {
		var got []sequel
		var now time.Duration
		r := rounds{began: now}
		for _, took := range c.took {
			now += took
			got = append(got, r.next(now, took, c.moves))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, got, c.want)
		}
	}
}
