package replica

import (
	"context"
	"log/slog"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/restore"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/gc"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// An earlyUpload runs beside the rebuild of a standby. Whoever takes it out of [Copy.early] has it taken or discarded.
type earlyUpload struct {
	*snapshot.EarlyUpload
	place  *restore.Takeover
	cancel context.CancelFunc
	// ended is closed once its Run has returned.
	ended chan struct{}
}

// StoreEarly begins to upload the cut that a node would commit if it claimed seen, whose owner is silent. It does not wait.
// If [Set.StoreCut] has not asked for the upload when standby ends, the upload is given up and deleted.
func (s *Set) StoreEarly(standby context.Context, seen heads.Head, node string) {
	c := s.copyOf(seen.ID)
	upload := c.cache.NewEarlyUpload(seen, node)
	if upload == nil {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	e := &earlyUpload{EarlyUpload: upload, place: s.Wave.NewTakeover(s.Scheduler.Takeovers, c.cache.Spooled()), cancel: cancel, ended: make(chan struct{})}
	go func() {
		defer close(e.ended)
		defer e.place.Done()
		err := e.Run(e.place.Ranked(ctx), e.place)
		if err != nil && ctx.Err() == nil {
			slog.Info("a provisional cut is uploaded only after its claim", "id", c.id, "reason", err)
		}
	}()
	s.discard(c.early.Swap(e))
	context.AfterFunc(standby, func() {
		if c.early.CompareAndSwap(e, nil) {
			s.discard(e)
		}
	})
}

// awaitEarly returns the copy's early upload once that has ended, or nil if it has none.
// The upload is cut short if ctx ends, or if it would not be that of cut for claimed.
func (c *Copy) awaitEarly(ctx context.Context, claimed heads.Head, cut heads.Provisional) *earlyUpload {
	e := c.early.Swap(nil)
	if e == nil {
		return nil
	}
	if e.Serves(claimed, cut) {
		select {
		case <-e.ended:
		case <-ctx.Done():
		}
	}
	e.cancel()
	<-e.ended
	return e
}

// discard ends an upload, which may be nil, and deletes its packs once the last has landed. It does not wait.
func (s *Set) discard(e *earlyUpload) {
	if e == nil {
		return
	}
	e.cancel()
	go func() {
		<-e.ended
		if timers.Sleep(s.ctx, gc.StrayTime) != nil {
			return
		}
		ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
		defer cancel()
		if err := e.Discard(ctx); err != nil {
			slog.Debug("a needless upload is left to its actor's sweeps", "reason", err)
		}
	}()
}
