package actor

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

func (in *parts) openImage(ctx context.Context) (page.Space, error) {
	image, err := in.host.repo.Packs.WithCache(in.host.images.cache(in.record.Spec.ImageBuild())).WithRing(in.record.Ring).Open(ctx, in.record.ImageManifest)
	if err != nil {
		return nil, err
	}
	return image.Space(volume.Space), nil
}

// cached returns packs that look on this node first for the generation that the instance began from.
func (in *parts) cached(packs *packstore.Store) *packstore.Store {
	if in.record.SharesFiles {
		return packs.WithCache(in.host.images.cache(in.record.parentCopy()))
	}
	return in.warmCopy.Over(packs)
}

// base returns the opener of the blocks that the instance's volume began with, or nil if there are none.
// saved is the generation of its record, or nil if that has not been read.
func (in *parts) base(saved *packstore.Generation) volume.Opener {
	r, repo := in.record, in.host.repo
	if r.Manifest == (format.Ref{}) && r.ImageManifest == (format.Ref{}) {
		return nil
	}
	var own page.Space
	if saved != nil {
		own = saved.Space(volume.Space)
	}
	var given atomic.Pointer[page.Space] // once, so that the volume can let go of it
	given.Store(&own)
	return func(ctx context.Context) (page.Space, error) {
		var own page.Space
		if first := given.Swap(nil); first != nil && *first != nil {
			own = *first
		} else if saved, err := in.cached(repo.Packs).WithRing(r.Ring).Open(ctx, cmp.Or(in.twin.Stored(), r.Manifest)); err == nil {
			own = saved.Space(volume.Space)
		} else {
			return nil, err
		}
		if r.ImageManifest == (format.Ref{}) {
			return own, nil
		}
		image, err := in.openImage(ctx)
		if err != nil {
			return nil, err
		}
		return volume.NewOnImage(own, image), nil
	}
}

// describeBase tells a volume what a generation knows of its blocks.
func describeBase(ctx context.Context, disk *volume.Config, saved *packstore.Generation) (err error) {
	var history sync.WaitGroup
	defer history.Wait()
	history.Go(func() { disk.History, _ = readWhole(ctx, saved.Space(volume.HistorySpace)) }) // It is only a hint.
	if disk.Unlinked, err = readWhole(ctx, saved.Space(volume.UnlinkedSpace)); err != nil && !packstore.Lost(err) {
		return fmt.Errorf("read generation %d: %w", saved.Manifest.Generation, err)
	}
	return nil
}

// readWhole returns the content of a small space that has no gaps.
func readWhole(ctx context.Context, space page.Space) ([]byte, error) {
	content := make([]byte, space.Present().Len())
	if len(content) == 0 {
		return nil, nil
	}
	if err := space.Read(ctx, content, 0); err != nil {
		return nil, err
	}
	return content, nil
}
