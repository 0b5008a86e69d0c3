package actor

import (
	"context"
	"encoding/json"
	"runtime/debug"

	"github.com/moby/sys/reexec"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A volumeBase tells a block server where a restored volume's blocks are.
type volumeBase struct {
	Store    blob.Config  `json:"store"`
	Manifest snapshot.Ref `json:"manifest"`
	Shelf    string       `json:"shelf"`
	// Image, if not zero, lies under them.
	Image      snapshot.Ref `json:"image,omitzero"`
	ImageShelf string       `json:"image_shelf,omitempty"`
}

func init() {
	reexec.Register(volume.ServerName, func() {
		debug.SetGCPercent(gcPercent)
		volume.Serve(openBase)
	})
}

func openBase(ctx context.Context, encoded []byte) (page.Space, error) {
	// The actor waits for this, and the heap starts from nothing.
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	var base volumeBase
	if err := json.Unmarshal(encoded, &base); err != nil {
		return nil, err
	}
	store, err := blob.NewS3(base.Store)
	if err != nil {
		return nil, err
	}
	repo := snapshot.NewRepo(store).WithLinks(blob.Direct, sched.NewLink(sched.NewFetches()))
	saved, err := repo.WithShelf(base.Shelf).Open(ctx, base.Manifest)
	if err != nil {
		return nil, err
	}
	if base.Image == (snapshot.Ref{}) {
		return saved.Space(volume.Space), nil
	}
	image, err := repo.WithShelf(base.ImageShelf).Open(ctx, base.Image)
	if err != nil {
		return nil, err
	}
	return volume.NewOnImage(saved.Space(volume.Space), image.Space(volume.Space)), nil
}
