package worker

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
)

// Nothing shows whether a timer of a server or prompt is a job or housekeeping, so the actor is woken for each, and
// ever more seldom while they lead to nothing that shows. See journal/idle-actors.md.
const (
	// A timer of over an idle time is kept punctually if it is set within so many idle times of the last deed.
	punctualFactor = 10
	// deedCPU is how much processor time beyond an idle actor's share is a deed. Waking takes some.
	deedCPU = time.Second
	// An instance that begins within wakeSlack of its WakeAt has been woken for that.
	wakeSlack = 30 * time.Second
	// A head carries up to maxPunctual punctual timers. So many stand for all that end by the last. Those that end within sameEnd count as one.
	maxPunctual, sameEnd = 64, 100 * time.Millisecond
)

// serverTimers decides when an actor must run for those timers. The zero value is ready.
type serverTimers struct {
	mu sync.Mutex
	// deed is when the actor or a user last did something that shows, perhaps in an earlier instance.
	deed time.Time
	// last is the sign at that deed, or this instance's first. seen is its time.
	last sign
	seen time.Time
	// dues has the ends of the timers that are kept punctually, in order.
	dues []time.Time
	// missed has, for each due that the last look did not find, since when none has.
	missed map[time.Time]time.Time
	// horizon is the last due of a head that may have left some out. Those that show by gathered are punctual again.
	horizon, gathered time.Time
}

// begin carries the quiet time and the punctual timers over a sleep, which has ended early by so much.
// An actor that was woken for a timer stays until that has ended.
func (t *serverTimers) begin(now time.Time, early time.Duration, a spec.Actor) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.deed = now; early.Abs() >= wakeSlack {
		return
	}
	woken := now.Add(max(early, 0))
	t.deed, t.dues = woken.Add(-a.Quiet), []time.Time{woken.Add(wakeAhead)}
	for _, left := range a.Punctual {
		t.dues = append(t.dues, now.Add(early+left))
	}
	if slices.SortFunc(t.dues, time.Time.Compare); len(a.Punctual) >= maxPunctual {
		t.horizon, t.gathered = t.dues[len(t.dues)-1], now.Add(2*wakeAhead)
	}
}

// followLocked brings the dues up to date with the timers that show. A due that no longer shows stays if it is the first or near,
// and otherwise for wakeAhead: a thread shows its timer only while it waits.
// A timer takes the place of a due only if it is far, so that one tick cannot pass its punctuality on to the next.
func (t *serverTimers) followLocked(now time.Time, showing []time.Duration, punctual func(left time.Duration) bool) {
	const near = 2 * wakeAhead
	same := func(due time.Time, left time.Duration) bool { return (due.Sub(now) - left).Abs() < wakeAhead } // A restore delays a timer.
	var dues []time.Time
	missed := map[time.Time]time.Time{}
	for _, due := range t.dues {
		if !slices.ContainsFunc(showing, func(left time.Duration) bool { return same(due, left) }) {
			missed[due] = cmp.Or(t.missed[due], now)
		}
		since, missing := missed[due]
		if left := due.Sub(now); left >= 0 && (dues == nil || left <= near || missing && now.Sub(since) < wakeAhead) {
			dues = append(dues, due)
		}
	}
	t.missed = missed
	for _, left := range showing {
		leftOut := now.Before(t.gathered) && now.Add(left).Before(t.horizon)
		if punctual(left) || leftOut || left > near && slices.ContainsFunc(t.dues, func(due time.Time) bool { return same(due, left) }) {
			dues = append(dues, now.Add(left))
		}
	}
	slices.SortFunc(dues, time.Time.Compare)
	t.dues = slices.CompactFunc(dues, func(a, b time.Time) bool { return a.Sub(b).Abs() < sameEnd })
}

// next returns how soon the actor must run, or false if it has no such timer. After is its idle time.
func (t *serverTimers) next(now time.Time, s sign, after time.Duration) (next time.Duration, pending bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.seen.IsZero() {
		t.last, t.seen = sign{Activity: s.Activity}, now
	}
	if s.used || s.Connected || s.writes != t.last.writes || s.Packets != t.last.Packets ||
		s.CPUTime-t.last.CPUTime > now.Sub(t.seen)/idleShare+deedCPU {
		t.deed, t.last, t.seen = now, s, now
	}
	quiet := now.Sub(t.deed)
	t.followLocked(now, s.Timers, func(left time.Duration) bool { return left > after && quiet/punctualFactor < after })
	if pending = len(s.Timers) > 0; pending {
		next = max(slices.Min(s.Timers), quiet, leastNap(after))
	}
	if len(t.dues) > 0 && (!pending || t.dues[0].Sub(now) < next) {
		return t.dues[0].Sub(now), true
	}
	return next, pending
}

// at returns the Quiet and Punctual of [spec.Actor] for a time to wake.
func (t *serverTimers) at(wake time.Time) (quiet time.Duration, punctual []time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, due := range t.dues {
		punctual = append(punctual, due.Sub(wake))
	}
	if n := len(punctual); n > maxPunctual {
		punctual = slices.Delete(punctual, maxPunctual-1, n-1)
	}
	return wake.Sub(t.deed), punctual
}
