package worker

import (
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
)

// serverTimers decides when an actor must run for those timers. The zero value is ready.
type serverTimers struct {
	mu sync.Mutex
	// deed is when the actor or a user last did something that shows, perhaps in an earlier instance.
	deed time.Time
	// last is the sign at that deed, or this instance's first. seen is its time.
	last sign
	seen time.Time
	// due is the end of the earliest timer that is kept punctually.
	due time.Time
}

// begin carries the quiet time over a sleep. An actor that was woken for a timer stays until that has ended.
func (t *serverTimers) begin(now time.Time, a spec.Actor) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.deed = now; now.Sub(a.WakeAt).Abs() < wakeSlack {
		t.deed, t.due = now.Add(-a.Quiet), now.Add(wakeAhead)
	}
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
	for _, left := range s.Timers {
		if end := now.Add(left); left > after && quiet/punctualFactor < after && (end.Before(t.due) || t.due.Before(now)) {
			t.due = end
		}
	}
	if pending = len(s.Timers) > 0; pending {
		next = max(slices.Min(s.Timers), quiet, leastNap(after))
	}
	if left := t.due.Sub(now); left >= 0 && (!pending || left < next) {
		return left, true
	}
	return next, pending
}

func (t *serverTimers) quietAt(at time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return at.Sub(t.deed)
}
