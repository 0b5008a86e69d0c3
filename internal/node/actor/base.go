package actor

import (
	"context"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/snapshot"
)

// base returns the opener of the blocks that the instance's volume began with, or nil if there are none.
// saved is the generation of its record, or nil if that has not been read.
func (in *parts) base(saved *snapshot.Generation) volume.Opener {
	r, repo := in.record, in.host.repo
	if r.Manifest == (snapshot.Ref{}) && r.ImageManifest == (snapshot.Ref{}) {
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
		} else if saved, err := repo.WithCache(in.cache()).Open(ctx, r.Manifest); err == nil {
			own = saved.Space(volume.Space)
		} else {
			return nil, err
		}
		if r.ImageManifest == (snapshot.Ref{}) {
			return own, nil
		}
		image, err := repo.WithCache(in.host.images.cache(r.Spec.ImageBuild())).Open(ctx, r.ImageManifest)
		if err != nil {
			return nil, err
		}
		return volume.NewOnImage(own, image.Space(volume.Space)), nil
	}
}

// historyOf returns the order in which to fetch a generation's blocks, if that can be had.
func historyOf(ctx context.Context, saved *snapshot.Generation) []byte {
	space := saved.Space(volume.HistorySpace)
	history := make([]byte, space.Present().Len())
	if len(history) == 0 || space.Read(ctx, history, 0) != nil {
		return nil
	}
	return history
}
