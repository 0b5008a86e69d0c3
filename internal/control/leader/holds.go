package leader

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/keylock"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// holdsKey keeps a copy of the index's [placement.Holds] in the store.
const holdsKey = "control/holds"

// holdsWait is for how long a call waits for that copy. Cordons must also work while the store is away.
const holdsWait = 3 * time.Second

// storedHolds is the copy. Token is unique to the write, which keeps the store's tags from repeating.
type storedHolds struct {
	placement.Holds
	Token string `json:"token"`
}

// A holdsCopy is what a term knows of it.
type holdsCopy struct {
	turn keylock.Map
	// stored is nil until the copy has been read, and after a failure. Unsure says that a write may yet land.
	stored *placement.Holds
	unsure bool
	// after is the last recovery before that. The next one may take the copy back.
	after *string
}

// readHolds takes a copy that is missing or damaged for an empty one.
func (t *Term) readHolds(ctx context.Context) (h storedHolds, etag string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	data, etag, err := t.config.Store.Get(ctx, holdsKey)
	if err == nil {
		err = format.DecodeRecord(data, &h)
	}
	if packstore.Lost(err) {
		return storedHolds{}, etag, nil
	}
	return h, etag, err
}

// restoreHolds gives an index that is being rebuilt the holds of the last.
func (t *Term) restoreHolds() error {
	h, _, err := t.readHolds(t.ctx)
	if err == nil && !h.Equal(placement.Holds{}) {
		t.do(func(time.Duration) { t.sched.RestoreHolds(h.Holds) })
	}
	return err
}

// keepHolds keeps the copy up to date until the term ends.
func (t *Term) keepHolds() {
	for chans.Await(t.ctx, t.usable) == nil && timers.Sleep(t.ctx, time.Second) == nil {
		ctx, cancel := context.WithTimeout(t.ctx, storeTimeout)
		_ = t.copyHolds(ctx) // The next round tries again.
		cancel()
	}
}

// SyncHolds is [Term.Sync], after which cordons and a halt also outlive the index. If the store is away, they do once it is back.
// Precondition: [Term.Usable] has succeeded.
func (t *Term) SyncHolds(ctx context.Context) error {
	if err := t.Sync(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, holdsWait)
	defer cancel()
	if err := errors.Join(t.copyHolds(ctx), t.serial.AwaitStore(ctx)); err != nil {
		slog.Warn("the store has yet to hear of a cordon or a halt", "error", err)
	}
	return nil
}

func (t *Term) copyHolds(ctx context.Context) error {
	c := &t.holds
	end, err := c.turn.Lock(ctx, holdsKey)
	if err != nil {
		return err
	}
	defer end()
	var holds placement.Holds
	t.look(func(time.Duration) { holds = t.sched.Holds() })
	recovery := t.Heads.followed.Load()
	if c.stored != nil && c.stored.Equal(holds) && c.after == recovery {
		return nil
	}
	c.stored, c.after = nil, recovery
	old, etag, err := t.readHolds(ctx)
	if err == nil && (c.unsure || !old.Equal(holds)) {
		err = t.writeHolds(ctx, holds, etag)
		c.unsure = err != nil
	}
	if err == nil {
		c.stored = &holds
	}
	return err
}

func (t *Term) writeHolds(ctx context.Context, holds placement.Holds, etag string) error {
	data, err := format.EncodeRecord(storedHolds{holds, format.NewID()})
	if err == nil {
		err = t.Sync(ctx) // The tag has been read, so a leader that has been replaced either fails here or loses the swap.
	}
	if err == nil {
		_, err = t.config.Store.Put(ctx, holdsKey, data, blob.Condition{Absent: etag == "", ETag: etag})
	}
	return err
}
