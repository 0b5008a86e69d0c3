package actor

import (
	"context"
	"math"
	"sync"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/save"
)

// A Moment is a point in an instance's life, as fine as its cuts can tell.
type Moment = save.Moment

// lastMoment is saved by a commit after which the instance never runs again.
const lastMoment Moment = math.MaxUint64

// A watermark separates the moments that are saved from those that a failover would undo.
// It counts cuts and reads no clock. The zero value is ready.
type watermark struct {
	mu sync.Mutex
	// Every moment before saved is in a committed generation.
	now, saved Moment
	advanced   chan struct{}
}

// stop begins a new moment, and returns it. Precondition: the actor is stopped for a cut.
func (h *watermark) stop() Moment {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.now++
	return h.now
}

// commit says that all before m is saved, and wakes those who wait.
func (h *watermark) commit(m Moment) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.saved = max(h.saved, m); h.advanced != nil {
		close(h.advanced)
		h.advanced = nil
	}
}

// pending returns nil if m is saved, and otherwise a channel that the next commit closes.
func (h *watermark) pending(m Moment) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	if m < h.saved {
		return nil
	}
	if h.advanced == nil {
		h.advanced = make(chan struct{})
	}
	return h.advanced
}

// Now returns the present moment. Whatever the actor was seen to do before the call belongs to it.
func (in *saver) Now() Moment {
	in.watermark.mu.Lock()
	defer in.watermark.mu.Unlock()
	return in.watermark.now
}

// AwaitSaved returns, once that lies past m, the moment before which all are saved. It asks for no checkpoint.
func (in *saver) AwaitSaved(ctx context.Context, m Moment) (Moment, error) {
	return in.watermark.await(ctx, m)
}

func (h *watermark) await(ctx context.Context, m Moment) (Moment, error) {
	for advanced := h.pending(m); advanced != nil; advanced = h.pending(m) {
		select {
		case <-advanced:
		case <-ctx.Done():
			return m, context.Cause(ctx)
		}
	}
	return h.reached(), nil
}

func (h *watermark) reached() Moment {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.saved
}

// Save returns nil once a committed generation holds the moment m, taking a checkpoint unless
// one under way does. It repeats a checkpoint that fails, until ctx or the instance ends.
func (in *saver) Save(ctx context.Context, m Moment) error {
	for {
		advanced := in.watermark.pending(m)
		if advanced == nil {
			return nil
		}
		reply, withdraw := in.ask("")
		var err error
		select {
		case <-advanced:
		case outcome := <-reply:
			if outcome.Err != nil {
				_ = timers.Sleep(ctx, retryAfter)
			}
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-in.ctx.Done():
			err = context.Cause(in.ctx)
		}
		withdraw()
		if err != nil && in.watermark.pending(m) != nil {
			return err
		}
	}
}
