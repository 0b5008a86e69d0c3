package leader

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/recovery"
)

// This file makes the index a witness of how far the store has got. See [recovery.Pulse].

const (
	pulseRest, pulseRetry = 500 * time.Millisecond, 200 * time.Millisecond
	pulseTimeout          = 4 * time.Second
	// closeTries is how often a store may answer after it was asked to close. One with nodes of version 5 never closes.
	closeTries = 75
)

// witnessStore keeps the store's pulse, and the count of the index's writes there. The store vouches for the index only once
// it is known not to have gone back, so a term that needs its word starts no actor from an old head.
func (t *Term) witnessStore() {
	mirror := sync.OnceFunc(func() { go t.serial.Mirror(t.ctx, t.config.Store) })
	if !t.config.OwnStore {
		mirror()
		return
	}
	for rest, unheeded := time.Duration(0), 0; timers.Sleep(t.ctx, rest) == nil; {
		ctx, cancel := context.WithTimeout(t.ctx, pulseTimeout)
		next, err := recovery.Pulse(ctx, t.config.Store, *t.pulse.Load(), mirror)
		switch rest = pulseRetry; {
		case err == nil:
			t.pulse.Store(&next)
			rest, unheeded = pulseRest, 0
			// It is not counted, as an index that lacks only this is no old copy. A failure leaves a pulse that was confirmed too.
			_ = t.config.Index.Commit(t.ctx, []index.Write{index.PutPulse(next)})
		case !errors.Is(err, recovery.ErrWentBack):
		case unheeded < closeTries:
			if unheeded++; unheeded == 1 {
				slog.Error("asking the store to close", "error", err)
			}
		default:
			slog.Error("the store has lost writes, and does not close: only actors whose numbers are remembered are fenced")
			_, _ = t.config.Store.Put(ctx, recovery.PulseKey, []byte(recovery.Recovered), blob.Condition{}) // The next round tries again.
		}
		cancel()
	}
}

// Witnessed returns a view of the store for what the leader vouches for in a recovery. Its Get fails while the store has gone back.
func (t *Term) Witnessed(store blob.Store) blob.Store { return witnessed{store, &t.pulse} }

type witnessed struct {
	blob.Store
	pulse *atomic.Pointer[recovery.Beat]
}

func (w witnessed) Get(ctx context.Context, key string) ([]byte, string, error) {
	data, etag, err := w.Store.Get(ctx, key)
	if confirmed := w.pulse.Load(); confirmed.Count > 0 && (err == nil || errors.Is(err, blob.ErrNotFound)) {
		if err := confirmed.Check(ctx, w.Store); err != nil {
			return nil, "", err
		}
	}
	return data, etag, err
}
