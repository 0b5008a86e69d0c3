package actor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/snapshot"
)

// This file has the steps that make generations of provisional cuts, apart from the commit itself.

// earlyPatience is how long a commit waits for the follower to take an early offer.
const earlyPatience = 3 * time.Second

// beginPromotion fixes the cut that is promoted, and returns its upload, which may run beside further cuts.
func (in *saver) beginPromotion(s *save.Step) func() save.Result {
	how := snapshot.Promotion{Name: s.Label, Beside: in.callerOf(s.Job).target, Hasty: s.Job != nil}
	if how.Beside == nil {
		how.Beside = in.feed.ToFollower()
	}
	store := in.writer.Load().Promote(how)
	in.promotedAt = time.Now()
	in.promoting.Store(true)
	return func() save.Result {
		defer in.promoting.Store(false)
		ctx, cancel := context.WithCancel(in.ctx)
		defer cancel()
		unsaved := in.saveHostFiles(ctx, s.Cut.HostFiles)
		if unsaved != nil {
			cancel() // The upload then only lets go of its cut.
		}
		upload, err := store(ctx)
		if err = cmp.Or(unsaved, err); err != nil {
			in.endIfFenced(err)
			in.notePromotionFailure(err)
		}
		return save.Result{Upload: upload, Err: err}
	}
}

func (in *saver) notePromotionFailure(err error) {
	if in.ctx.Err() == nil {
		in.updateStatus(func(*Status) { in.spool.failure = err.Error() })
		in.noteFailure(err)
	}
}

func (in *saver) offerEarly(s *save.Step) {
	ctx, cancel := context.WithTimeout(in.ctx, earlyPatience)
	defer cancel()
	d := in.feed.BeginBeside(ctx, s.Cut.HostFiles)
	offer, err := in.writer.Load().OfferEarly(d.Context(), s.Upload, d.Add)
	if offer != nil {
		err = d.Offer(offer)
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		slog.Info("a follower lacks its cut for the moment after a commit", "actor", in.record.Spec.Name, "reason", err)
	}
}

func (in *saver) respool(c save.Cut) {
	d := in.feed.Begin(in.ctx, c.HostFiles)
	offer, err := in.writer.Load().Respool(in.ctx, d.Add)
	if err != nil { // The next cut meets the same, and reports it.
		d.Stop()
		return
	}
	in.deliver(d, c.At, offer)
}
