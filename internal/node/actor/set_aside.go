package actor

import (
	"context"
	"errors"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot"
)

// SetFilesAside stops an instance that is about to be ended unsaved, keeps its present files beside its last generation, and
// gives its head up. It does nothing if a newer cut of the whole actor may yet be committed. Whatever the outcome, End must follow.
func (in *Instance) SetFilesAside(ctx context.Context) error {
	if cluster := in.host.config.Version; cluster == nil || cluster.Load() < version.FilesAside || in.departure != nil && in.departure.last != nil {
		return nil
	}
	ctx, cancel := in.bound(ctx)
	defer cancel()
	in.endCaptures()
	if err := in.Fence(ctx); err != nil {
		return err
	}
	if err := errors.Join(in.checkKills(), in.awaitFrozen(ctx), in.flush(ctx)); err != nil || in.readStatus().CutHolder != "" {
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
