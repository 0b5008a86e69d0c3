package actor

import (
	"context"
	"errors"
	"fmt"

	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// TryProgram returns a [*StartError] if it can tell that a restart could not run args. The actor runs on.
func (in *parts) TryProgram(ctx context.Context, args []string) error {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	cmd, err := in.complete(command.Spec{Args: args})
	if err != nil {
		return builder{in}.blame(ctx, err)
	}
	cmd.Expendable = true
	if bad := in.tree.Try(ctx, cmd); bad != nil {
		return builder{in}.blame(ctx, bad)
	}
	return nil
}

// Terminate is [Instance.Exit] for a program that still lives, and does not wait for a store that refuses its files.
// After [snapshot.ErrVoid] no commit has been sent, and the instance may be thawed.
func (in *Instance) Terminate(ctx context.Context) error {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	in.event("refusal", "its processes cannot be saved, so only its files are")
	sent := false
	err := errors.Join(in.checkKills(), in.awaitFrozen(ctx), in.flush(ctx))
	if err == nil {
		sent, err = in.commitExit(ctx, life.TerminatedCode, func(ctx context.Context, cut snapshot.Cut) (*snapshot.Upload, error) {
			ctx, cancel := blob.WhileAdvancing(ctx, heldUpload)
			defer cancel()
			return in.writer.Load().Upload(ctx, cut)
		})
	}
	if err != nil && !sent {
		return fmt.Errorf("%w: %w", snapshot.ErrVoid, err)
	}
	return err
}
