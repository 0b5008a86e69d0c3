package actor

import (
	"context"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/replica"
	"github.com/stet-run/stet/internal/node/restore"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// This file has what a rebuild takes from its actor's warm copy.

// A hot actor's files are read before it runs, if it has modified them within warmFiles of its cut.
const warmFiles = 5 * time.Minute

// Replicas returns the node's copies of actors that run elsewhere.
func (h *Host) Replicas() *replica.Set { return h.replicas }

func (h *Host) launchHelpers(id string) *restore.Helpers {
	return restore.LaunchHelpers(filepath.Join(h.actorsDir(), id, volumeDir))
}

// useMirror gives a volume the actor's mirror, if there is one.
func (in builder) useMirror(disk *volume.Config, saved *packstore.Generation) {
	if disk.Mirror = in.host.replicas.TakeMirror(in.warmCopy, saved); disk.Mirror != nil {
		in.mirrored = disk.Mirror.Held()
		disk.Hurried = disk.Hurried || replica.NearlyWhole(saved.Space(volume.Space).Present().Len()-in.mirrored)
		in.loadsItself = disk.Hurried
	}
}

// mostlyMirrored reports whether the volume has over half of a generation's blocks from a mirror.
func (in *parts) mostlyMirrored(saved *packstore.Generation) bool {
	return 2*in.mirrored > saved.Space(volume.Space).Present().Len()
}

// prewarm fills the page cache of a volume that was made of a mirror.
func (in builder) prewarm(saved *packstore.Generation) {
	began := time.Now()
	err := in.volume.Prewarm(in.ctx, saved.RecentPages(volume.Space), saved.Manifest.CutAt.Add(-warmFiles), 2*in.record.Spec.Memory)
	slog.Info("warmed files", "actor", in.record.Spec.Name, "took", round(time.Since(began)), "error", err)
}

// restoreProcesses rebuilds the tree of a generation, with what has been preloaded of it.
func (in builder) restoreProcesses(ctx context.Context, saved *packstore.Generation, how restore.Strategy) error {
	limit := in.record.Spec.Memory
	// A rehearsal need not fill memory that has just been read whole, and would fit even if no page were
	// shared. That is most of what it, and its end, would add to the blackout.
	if how.MayBeHollow && in.Rehearsal() && in.warmCopy.Preload(ctx, saved, limit-limit/8) {
		in.tree.LeaveHollow()
		return in.tree.Restore(ctx, saved.State, saved)
	}
	src, done := in.warmCopy.HandOverMemory(saved)
	err := in.restoreTree(ctx, saved, src, how)
	go func() {
		in.loading.Wait()
		done()
	}()
	return err
}
