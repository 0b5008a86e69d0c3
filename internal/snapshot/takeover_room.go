package snapshot

import (
	"context"

	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/gc"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// MakeRoom is for a [Cache.Store] of p that has found the store full. It deletes what the dead owner would soon have collected:
// unnamed history, and uploads that no commit has taken, among them those of the failed Store. It spares the packs that p reads.
// It always swaps the head first, so that no [heads.Table.Adopt] from before a restart of the worker can land once its packs are gone.
// Precondition: no Store or Adopt for claimed is under way in this process.
func (s *Cache) MakeRoom(ctx context.Context, claimed heads.Head, p heads.Provisional) error {
	if s.repo.GC.Held(ctx) {
		return nil
	}
	cut, err := s.repo.Packs.WithRing(claimed.Ring).Open(ctx, p.Manifest)
	if err != nil {
		return err
	}
	keys, err := s.repo.GC.Keys(ctx, s.id)
	if err != nil {
		return err
	}
	unsettled := func(h heads.Head) bool { return h.HeldBy(claimed.Owner, claimed.Epoch) && p.Follows(h) }
	h, err := s.repo.Heads.Update(ctx, s.id, func(h *heads.Head, _ bool) error {
		if !unsettled(*h) {
			return heads.ErrDone
		}
		if !h.Shed(wallclock.Now(), nil) {
			h.KeepStanding()
		}
		return nil
	})
	if err != nil || !unsettled(h) {
		return err
	}
	noneInFlight := func(string) bool { return false }
	err = s.repo.GC.SweepKeys(ctx, s.repo.GC.Warrant(h, unsettled), keys, h, h.Manifests(), cut.Manifest.Reads(p.Manifest), noneInFlight)
	return gc.UnlessUnwarranted(err)
}
