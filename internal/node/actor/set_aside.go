package actor

import (
	"context"
	"errors"
	"time"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/snapshot"
)

// SetFilesAside stops an instance that is about to be ended unsaved, keeps its present files beside its last generation, and
// gives its head up. The newest provisional cut is committed first. If that takes over patience, or fails, a follower's cut stays for
// the follower to commit. It keeps no files if a last cut may yet be committed. Whatever the outcome, End must follow.
func (in *Instance) SetFilesAside(ctx context.Context, patience time.Duration) error {
	if cluster := in.host.config.Version; cluster == nil || cluster.Load() < version.FilesAside || in.departure != nil && in.departure.last != nil {
		return nil
	}
	ctx, cancel := in.bound(ctx)
	defer cancel()
	in.endCaptures()
	// The files of an actor that was never saved become its newest generation, which no cut of it follows.
	leavesCut := func() bool { return in.readStatus().CutHolder != "" && !in.writer.Load().Head().NeverSaved() }
	defer time.AfterFunc(patience, func() {
		if leavesCut() {
			in.endStoring()
		}
	}).Stop()
	if err := in.Fence(ctx); err != nil {
		return err
	}
	if err := errors.Join(in.checkKills(), in.awaitFrozen(ctx), in.flushGivingUp(ctx)); err != nil {
		return err
	}
	if err := in.commitSpooled(ctx); (err != nil || in.readStatus().CutHolder != "") && !leavesCut() {
		return err
	}
	writer := in.writer.Load()
	// An actor that was never saved would start again on these files, and be replayed the durable requests whose effects they hold.
	if in.record.Spec.DurableConnections && writer.Head().NeverSaved() {
		return nil
	}
	_, err := in.commitFiles(ctx, snapshot.CommitOptions{Aside: true}, writer.Upload)
	return err
}

// flushGivingUp is flush, and does not fail with a commit that endStoring has given up.
func (in *Instance) flushGivingUp(ctx context.Context) error {
	err := in.flush(ctx)
	for errors.Is(err, context.Canceled) && ctx.Err() == nil && in.Err() == nil && in.storing.Err() != nil {
		err = in.flush(ctx)
	}
	return err
}

// commitSpooled commits the newest provisional cut, if the store lacks one. Precondition: flush has returned.
func (in *Instance) commitSpooled(ctx context.Context) error {
	outcome := make(chan save.Outcome, 1)
	job := &save.Job{Purpose: save.Round, Then: func(o save.Outcome) { outcome <- o }}
	in.tell(func(m *save.Machine) { m.CommitSpooled(job) })
	select {
	case o := <-outcome:
		return o.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
