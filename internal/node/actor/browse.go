package actor

import (
	"context"
	"errors"
	"slices"

	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/restore"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

var errNoFiles = errors.New("it exited under an earlier release, which kept no files: fork one of its earlier generations")

// browse builds the files of saved and none of its processes. Commands can be started there. With no
// lease and no writer, they reach no network and nothing of them is kept.
func (in builder) browse(ctx context.Context, plan life.Plan, how restore.Strategy, saved *packstore.Generation, with *restore.Helpers) error {
	if !slices.Contains(saved.Spaces(), volume.Space) {
		if plan.From.Final {
			return &StartError{errNoFiles}
		}
		return &StartError{errors.New("it has never been saved")}
	}
	if err := in.build(ctx, plan, how, saved, with); err != nil {
		return err
	}
	usage, err := in.volume.Usage()
	if err != nil {
		return err
	}
	in.shareDiskAs(capacity.Actor{Abort: in.cancel, FirstUsed: usage.Used})
	return in.confined()
}
