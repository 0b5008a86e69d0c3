package policy

import (
	"time"

	"github.com/stet-run/stet/internal/engine/obstacle"
)

// Routine cuts that keep failing may stop an actor for wasteAtOnce, and then for one part in wasteShare of its time.
const wasteAtOnce, wasteShare = 250 * time.Millisecond, 100

// waste accounts for the pauses of the attempts that have failed since the last cut.
type waste struct {
	paid        time.Time // When the actor will have run for long enough to make up for them.
	first, seen time.Time // The start of the first that counts, and the end of the last attempt or probe.
	last        error
}

// note counts an attempt that has just ended with err.
func (w *waste) note(now time.Time, paused time.Duration, err error) {
	if w.last, w.seen = err, now; err == nil {
		*w = waste{}
		return
	}
	if w.paid.Before(now) {
		w.paid = now
	}
	if w.first.IsZero() {
		w.first = now.Add(-paused)
	}
	// An obstacle that is new may soon pass, however long a pause it has cost. The rest is forgiven.
	longestWait := max(checkpointTime, 2*now.Sub(w.first))
	w.paid = now.Add(min(w.paid.Sub(now)+wasteShare*paused, longestWait+wasteShare*wasteAtOnce))
}

// forgive takes a failed attempt whose pause the actor need not make up for.
func (w *waste) forgive(now time.Time, err error) { w.last, w.seen = err, now }

// probes reports whether an attempt with the shortest limits may be made now, to shorten a long wait. It costs
// little, and works once a thread that was late has come back, or the disk. If it is slow too, it is not to be noted.
func (w *waste) probes(now time.Time) bool {
	if !obstacle.In(w.last, obstacle.SlowStop, obstacle.SlowFlush) || w.wait(now) <= checkpointTime || now.Sub(w.seen) < checkpointTime {
		return false
	}
	w.seen = now
	return true
}

// wait returns how long the next attempt must wait.
func (w *waste) wait(now time.Time) time.Duration {
	return max(w.paid.Sub(now), wasteShare*wasteAtOnce) - wasteShare*wasteAtOnce
}
