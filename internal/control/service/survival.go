package service

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/snapshot/fsck"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file keeps a call from naming a generation as saved that the store has lost. Only a commit finds that out by itself.

// checkSurvived fails if the store has lost part of what an actor rests in.
func (svc describeService) checkSurvived(ctx context.Context, h heads.Head) error {
	return svc.checkGeneration(ctx, h, h.Generation)
}

// checkAcknowledged is for a generation that an epoch has committed. It also fails if a recovery has taken the head back to before that.
func (svc describeService) checkAcknowledged(ctx context.Context, name string, generation, epoch uint64) error {
	h, err := svc.term.Heads.Named(ctx, name)
	if connect.CodeOf(err) == connect.CodeNotFound || errors.Is(err, heads.ErrNotFound) { // It has been removed since.
		return nil
	} else if err != nil {
		return err
	}
	if h.Recovery != "" && slices.ContainsFunc(h.Losses, func(l heads.Loss) bool { return !l.Requested() && l.Epoch >= epoch && l.Generation < generation }) {
		return rpc.Errorf(connect.CodeAborted, "a recovery of the store has lost generation %d of %s", generation, h.Spec.Name)
	}
	return svc.checkGeneration(ctx, h, generation)
}

// checkGeneration fails if a generation is kept, and the store has lost part of it.
func (svc describeService) checkGeneration(ctx context.Context, h heads.Head, generation uint64) error {
	if !svc.repo.Heads.InDoubt(ctx, h) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	report, err := fsck.New(svc.repo.Packs, svc.hostFiles).SurveyOne(ctx, h.ID, generation)
	if err != nil || len(report.Problems) == 0 {
		return err
	}
	return rpc.Errorf(connect.CodeFailedPrecondition,
		"the store has lost part of %s: roll it back to a generation that stet fsck does not name (%s)", h.Spec.Name, report.Problems[0])
}

// storeInDoubt reports whether the store may have lost part of any actor.
func (svc describeService) storeInDoubt(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	recovery, err := svc.repo.Recovery.Last(ctx)
	return err != nil || recovery != "" || svc.repo.Packs.FreshLosses(ctx) != ""
}
