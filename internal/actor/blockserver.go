package actor

import (
	"context"
	"encoding/json"
	"runtime/debug"

	"github.com/moby/sys/reexec"

	"github.com/stet-run/stet/internal/blob"
	"github.com/stet-run/stet/internal/page"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/volume"
)

// A volumeBase tells a block server where a restored volume's blocks are.
type volumeBase struct {
	Store    blob.Config  `json:"store"`
	Manifest snapshot.Ref `json:"manifest"`
	Shelf    string       `json:"shelf"`
}

func init() {
	reexec.Register(volume.ServerName, func() {
		debug.SetGCPercent(gcPercent)
		volume.Serve(openBase)
	})
}

func openBase(ctx context.Context, encoded []byte) (page.Space, error) {
	var base volumeBase
	if err := json.Unmarshal(encoded, &base); err != nil {
		return nil, err
	}
	store, err := blob.NewS3(base.Store)
	if err != nil {
		return nil, err
	}
	saved, err := snapshot.NewRepo(store).WithShelf(base.Shelf).Open(ctx, base.Manifest)
	if err != nil {
		return nil, err
	}
	return saved.Space(volume.Space), nil
}
