package worker

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/spec"
)

// napUntil has a server sleep whenever it may, until it runs at or after end. It returns when that is, and how often it was woken.
func napUntil(end, after time.Duration, earliest func(now time.Duration) time.Duration) (now time.Duration, wakes int) {
	start, a := time.Unix(1e9, 0), spec.Actor{}
	for ; now < end; wakes++ {
		var timers serverTimers
		var s sign
		var next time.Duration
		timers.begin(start.Add(now), a)
		for busy := now; ; now += min(after/idleLooks, end-now) {
			if now == end {
				return now, wakes
			}
			s.Timers = []time.Duration{earliest(now)}
			if next, _ = timers.next(start.Add(now), s, after); next < 2*wakeAhead {
				busy = now
			} else if now-busy >= after {
				break
			}
		}
		now += next - wakeAhead
		a.WakeAt, a.Quiet = start.Add(now), timers.quietAt(start.Add(now))
	}
	return now, wakes
}

func TestAServersJobGoesOnAndItsHousekeepingSeldomWakesIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(name string, least, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(least.Milliseconds(), most.Milliseconds()).Draw(t, name)) * time.Millisecond
		}
		after, job, period := draw("idle time", time.Second, time.Hour), draw("job", time.Second, 100*time.Hour), draw("period", time.Millisecond, time.Hour)
		tick := func(now time.Duration) time.Duration { return period - now%period }
		if at, _ := napUntil(job, after, func(now time.Duration) time.Duration { return job - now }); at != job {
			t.Fatalf("its only timer ended after %v", at)
		}
		if at, _ := napUntil(job, after, func(now time.Duration) time.Duration { return min(job-now, tick(now)) }); at-job > max(job, leastNap(after)) {
			t.Fatalf("a timer behind its ticks ended after %v", at)
		}
		if _, wakes := napUntil(365*24*time.Hour, after, tick); wakes > 25 {
			t.Fatalf("it was woken %d times in a year", wakes)
		}
	})
}
