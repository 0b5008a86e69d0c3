package engine

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Routine cuts that keep failing may stop an actor for wasteAtOnce, and then for one part in wasteShare of its time.
const wasteAtOnce, wasteShare = 250 * time.Millisecond, 100

// ErrAdapting is for a [CutOptions.Stopped] that has failed and will allow more next time. It wraps [tracee.ErrBusy].
// Later attempts do not wait to make up for its pause, so only a few in a row may return it.
var ErrAdapting = fmt.Errorf("%w", tracee.ErrBusy)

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
	if errors.Is(err, ErrAdapting) || errors.Is(err, tracee.ErrWoken) {
		return // Only a few in a row end so, and each makes the next more likely to work.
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

// probes reports whether a stop with the shortest limit may be tried now, to shorten a long wait. It costs
// little, and works once a thread that was late has come back. If it is slow too, it is not to be noted.
func (w *waste) probes(now time.Time) bool {
	if !errors.Is(w.last, tracee.ErrSlow) || w.wait(now) <= checkpointTime || now.Sub(w.seen) < checkpointTime {
		return false
	}
	w.seen = now
	return true
}

// wait returns how long the next attempt must wait.
func (w *waste) wait(now time.Time) time.Duration {
	return max(w.paid.Sub(now), wasteShare*wasteAtOnce) - wasteShare*wasteAtOnce
}

// await waits until another attempt may begin, or repeats the last one's error if that is far off.
// A cut that someone has asked for waits for nothing.
func (w *waste) await(ctx context.Context, routine bool) error {
	wait := w.wait(time.Now())
	if wait == 0 || !routine {
		return nil
	}
	if wait > checkpointTime {
		return fmt.Errorf("%w (the next attempt is in %v)", w.last, wait.Round(time.Second))
	}
	return timers.Sleep(ctx, wait)
}
