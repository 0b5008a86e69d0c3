package actor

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
		want  []step
	}{
		{"idle", true, []time.Duration{50 * ms}, []step{stop}},
		{"typical", true, []time.Duration{900 * ms, 300 * ms, 100 * ms}, []step{again, again, stop}},
		{"hot on a quick link", true, []time.Duration{2000 * ms, 1800 * ms}, []step{again, stop}},
		{"hot on a slow link", true, []time.Duration{7000 * ms, 6500 * ms, 6500 * ms}, []step{again, againSlowed, stop}},
		{"the same, suspended", false, []time.Duration{7000 * ms, 6500 * ms}, []step{again, stop}},
		{"out of time", true, []time.Duration{time.Minute, time.Minute}, []step{againSlowed, stop}},
	} {
		var got []step
		var now time.Time
		r := rounds{began: now}
		for _, took := range c.took {
			now = now.Add(took)
			got = append(got, r.next(now, took*2/3, took, c.moves))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, got, c.want)
		}
	}
}
