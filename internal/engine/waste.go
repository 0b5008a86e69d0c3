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
	paid time.Time // When the actor will have run for long enough to make up for them.
	last error
}

// note counts an attempt that has just ended with err.
func (w *waste) note(now time.Time, paused time.Duration, err error) {
	if w.last = err; err == nil {
		w.paid = time.Time{}
		return
	}
	if errors.Is(err, ErrAdapting) || errors.Is(err, tracee.ErrWoken) {
		return // Only a few in a row end so, and each makes the next more likely to work.
	}
	if w.paid.Before(now) {
		w.paid = now
	}
	w.paid = w.paid.Add(wasteShare * paused)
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
