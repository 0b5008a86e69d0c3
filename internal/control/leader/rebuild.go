package leader

import (
	"log/slog"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/index"
)

// A reconciler makes the index agree with the store: after the index was lost, after the store went back, and where removals have left something.
type reconciler struct{ t *Term }

// completeIndex rebuilds the index if need be, once that is known not to be an old copy.
func (r reconciler) completeIndex() {
	switch {
	case chans.Await(r.t.ctx, r.t.serial.Trusted()) != nil:
	case r.t.complete:
		close(r.t.usable)
		close(r.t.indexed)
	default:
		r.rebuild()
	}
}

// rebuild makes a record for each head in the store.
func (r reconciler) rebuild() {
	err := retry.Do(r.t.ctx, 200*time.Millisecond, 200*time.Millisecond, func() error {
		if err := r.t.restoreHolds(); err != nil {
			slog.Warn("cannot read the cordons in the store", "error", err)
			return err
		}
		for id, err := range r.t.config.Repo.Heads.IDs(r.t.ctx) {
			if err != nil {
				slog.Warn("cannot list the actors in the store", "error", err)
				return err
			}
			r.t.do(func(time.Duration) { r.t.sched.Discover(id) })
		}
		return nil
	})
	if err != nil {
		return
	}
	for done := false; !done && timers.Sleep(r.t.ctx, 20*time.Millisecond) == nil; {
		r.t.do(func(time.Duration) {
			all, undamaged, hopeful := r.t.sched.Unindexed()
			if hopeful == 0 && !chans.IsClosed(r.t.usable) {
				close(r.t.usable)
			}
			if undamaged == 0 && !chans.IsClosed(r.t.indexed) {
				close(r.t.indexed)
				for w := range r.t.watchers {
					chans.Signal(w.wake)
				}
			}
			if done = all == 0 && chans.IsClosed(r.t.Keys.known); done { // The store then says that their keys are to be checked.
				r.t.queueLocked(index.PutComplete())
			}
		})
	}
}
