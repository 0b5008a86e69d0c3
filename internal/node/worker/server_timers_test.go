package worker

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/spec"
)

// napUntil has a server sleep whenever it may, until it runs at or after end. It returns when that is, and how often it was woken.
func napUntil(end, after time.Duration, loops ...func(now time.Duration) time.Duration) (now time.Duration, wakes int) {
	start, a := time.Unix(1e9, 0), spec.Actor{}
	for ; now < end; wakes++ {
		var timers serverTimers
		var s sign
		var next time.Duration
		timers.begin(start.Add(now), a.WakeAt.Sub(start.Add(now)), a)
		for busy := now; ; now += min(after/idleLooks, end-now) {
			if now == end {
				return now, wakes
			}
			s.Timers = nil
			for _, earliest := range loops {
				if left := earliest(now); left > 0 {
					s.Timers = append(s.Timers, left)
				}
			}
			if next, _ = timers.next(start.Add(now), s, after); next < 2*wakeAhead {
				busy = now
			} else if now-busy >= after {
				break
			}
		}
		now += next - wakeAhead
		a.WakeAt = start.Add(now)
		a.Quiet, a.Punctual = timers.at(a.WakeAt)
	}
	return now, wakes
}

func TestTheTimerOfEachServerEndsOnTime(t *testing.T) {
	var loops []func(time.Duration) time.Duration
	for _, end := range []time.Duration{45 * time.Second, 48 * time.Second, time.Minute, 200 * time.Second, 230 * time.Second} {
		loops = append(loops, func(now time.Duration) time.Duration { return end - now })
		if at, _ := napUntil(end, 2*time.Second, loops...); at != end {
			t.Errorf("a timer of %v ended after %v", end, at)
		}
	}
}

func TestMoreTimersThanAHeadCarriesEndOnTime(t *testing.T) {
	var loops []func(time.Duration) time.Duration
	end := time.Minute
	for range 3 * maxPunctual {
		end += 47 * time.Second
		own := end
		loops = append(loops, func(now time.Duration) time.Duration { return own - now })
	}
	for ; end > time.Minute; end -= 21 * 47 * time.Second {
		if at, _ := napUntil(end, 2*time.Second, loops...); at != end {
			t.Errorf("a timer of %v ended after %v", end, at)
		}
	}
}

func TestAnEarlyWakeKeepsATimerPunctual(t *testing.T) {
	const early = 20 * time.Second
	var timers serverTimers
	var s sign
	start := time.Unix(1e9, 0)
	timers.begin(start, early, spec.Actor{Quiet: 55 * time.Second})
	s.Timers = []time.Duration{early - time.Second}
	if next, _ := timers.next(start.Add(wakeAhead+time.Second), s, 2*time.Second); next != s.Timers[0] {
		t.Errorf("it runs in %v for a timer in %v", next, s.Timers[0])
	}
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

// A thread shows no timer until it is back in its wait, as just after a restore.
func TestATimerStaysPunctualThroughLooksThatMissIt(t *testing.T) {
	const end = 23 * time.Second
	for missedFor, punctual := range map[time.Duration]bool{time.Second: true, 6 * time.Second: false} {
		var timers serverTimers
		var s sign
		start := time.Unix(1e9, 0)
		timers.begin(start, 0, spec.Actor{Quiet: time.Minute, Punctual: []time.Duration{6 * time.Second, end}})
		timers.next(start, s, time.Second)
		timers.next(start.Add(missedFor), s, time.Second)
		s.Timers = []time.Duration{end - 7*time.Second}
		if next, _ := timers.next(start.Add(7*time.Second), s, time.Second); (next == s.Timers[0]) != punctual {
			t.Errorf("after it was missed for %v, the actor runs in %v for a timer in %v", missedFor, next, s.Timers[0])
		}
	}
}
