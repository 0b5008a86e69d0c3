package leader

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/recovery"
)

// This file makes the index and the workers witnesses of how far the store has got. See [recovery.Pulse].

const (
	pulseRest, pulseRetry = 500 * time.Millisecond, 200 * time.Millisecond
	pulseTimeout          = 4 * time.Second
	// receiptTimeout is how long a renewal may wait for the store. The next one asks again.
	receiptTimeout = 300 * time.Millisecond
	// closeTries is how often a store may answer after it was asked to close.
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
		next, err := recovery.Pulse(ctx, t.config.Store, *t.pulse.Load(), func() {
			mirror()
			_ = chans.Await(ctx, t.serial.Trusted()) // An old index is emptied, and would forget this step. The pulse fails if ctx has ended.
		}, func(beat recovery.Beat) error {
			t.pulse.Store(&beat)
			return t.config.Index.Commit(t.ctx, []index.Write{index.PutPulse(beat)})
		})
		switch rest = pulseRetry; {
		case err == nil:
			t.pulse.Store(&next)
			rest, unheeded = pulseRest, 0
			t.notePulse(next)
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

// notePulse tells the witnesses.
func (t *Term) notePulse(beat recovery.Beat) {
	// It is not counted, as an index that lacks only this is no old copy. A failure leaves a pulse that was confirmed too.
	_ = t.config.Index.Commit(t.ctx, []index.Write{index.PutPulse(beat)})
	t.receipt.Store(&receipt{beat: beat, own: true, text: beat.Receipt(t.config.StoreKey.Secret)}) // Only now, so that the next leader doubts none.
}

// A receipt is what workers are given for a pulse.
type receipt struct {
	beat recovery.Beat
	text string
	// own says that this term has made the pulse.
	own bool
}

// lastReceipt has no text before the term's first pulse.
func (t *Term) lastReceipt() *receipt {
	return cmp.Or(t.receipt.Load(), &receipt{beat: *t.pulse.Load()})
}

// exchangeReceipt returns what a worker is to keep in place of the receipt that it has shown, or else the beat that the store must be asked about.
func (t *Term) exchangeReceipt(shown string) (next string, doubted *recovery.Beat) {
	last := t.lastReceipt()
	if seen, genuine := recovery.ParseReceipt(shown, t.config.StoreKey.Secret); genuine && t.config.OwnStore && last.beat.MayLack(seen) {
		return "", &seen
	}
	return last.text, nil
}

// heedReceipt is exchangeReceipt, but asks the store.
func (t *Term) heedReceipt(ctx context.Context, shown string) (next string, _ error) {
	next, doubted := t.exchangeReceipt(shown)
	if doubted == nil {
		return next, nil
	}
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	last := t.lastReceipt()
	if err := last.beat.Heed(ctx, t.config.Store, *doubted); err != nil {
		if errors.Is(err, recovery.ErrWentBack) {
			t.misledAt.Store(t.pulse.Load())
		}
		return "", connect.NewError(connect.CodeUnavailable, err)
	} else if !last.own { // The store may have shown the term's first pulse, whose gap is not known yet.
		return "", connect.NewError(connect.CodeUnavailable, errors.New("the leader has yet to raise the store's pulse"))
	}
	return last.text, nil
}

// Misled reports whether the term may have read the store after that went back, and has not read it again since a recovery.
func (t *Term) Misled() bool {
	at, last := t.misledAt.Load(), t.pulse.Load().Recovery
	return at != nil && (at.Recovery == last || *t.Heads.followed.Load() != last)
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
