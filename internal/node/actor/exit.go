package actor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// Exit commits the files, the output and the exit code that the program has left. It waits out an
// outage of the store. Precondition: Fence has stopped whatever the program left running.
func (in *Instance) Exit(ctx context.Context, code int) error {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	if err := in.checkKills(); err != nil {
		return err
	}
	in.commands.LiftHolds()
	if err := in.awaitReceipts(ctx, 0); err != nil {
		return err
	}
	reason := ""
	if code != 0 && in.ranOut() {
		reason = ", after running out of memory"
	}
	if remotes := in.tree.Stranded(); len(remotes) > 0 {
		if code == 0 && !in.showsUnsent() {
			code, reason = strandedCode, " in place of 0"
		}
		reason += "; " + describeStranded(remotes)
	}
	in.event("exit", "exited with code %d%s", code, reason)
	if err := errors.Join(in.awaitFrozen(ctx), in.flush(ctx)); err != nil {
		return err
	}
	_, err := in.commitExit(ctx, code, in.uploadPatiently)
	for cuts := 1; cuts < save.MostCuts && save.IsLost(err); cuts++ {
		_, err = in.commitExit(ctx, code, in.uploadPatiently)
	}
	return err
}

// uploadPatiently repeats an upload for as long as it can succeed.
func (in *Instance) uploadPatiently(ctx context.Context, cut snapshot.Cut) (*snapshot.Upload, error) {
	writer := in.writer.Load()
	return backoff.Retry(ctx, func() (*snapshot.Upload, error) {
		upload, err := writer.Upload(ctx, cut)
		if save.IsLost(err) || errors.Is(err, heads.ErrFenced) {
			err = backoff.Permanent(err)
		}
		return upload, err
	}, backoff.WithBackOff(backoff.NewConstantBackOff(retryAfter)), backoff.WithMaxElapsedTime(0),
		backoff.WithNotify(func(err error, _ time.Duration) { writer.Stalled(err) }))
}

// commitExit reports whether it has come as far as the commit, which may then land in spite of an error.
func (in *Instance) commitExit(ctx context.Context, code int, store func(context.Context, snapshot.Cut) (*snapshot.Upload, error)) (sent bool, err error) {
	if sent, err = in.commitFiles(ctx, snapshot.CommitOptions{ExitCode: &code, Unsent: len(in.tree.Stranded()) > 0}, store); err == nil {
		in.watermark.commit(lastMoment)
	}
	return sent, err
}

// commitFiles commits a generation without processes, and reports as commitExit does.
func (in *Instance) commitFiles(ctx context.Context, opts snapshot.CommitOptions, store func(context.Context, snapshot.Cut) (*snapshot.Upload, error)) (sent bool, err error) {
	// If the volume has failed, the exit may be the node's doing.
	cut, err := in.volume.CutContext(ctx)
	if err != nil {
		return false, fmt.Errorf("cut the files: %w", err)
	}
	defer cut.Close(false)
	files, err := cut.Change()
	if err != nil {
		return false, fmt.Errorf("cut the files: %w", err)
	}
	writer, at := in.writer.Load(), time.Now()
	changes := []page.Change{files, cut.Unlinked(), in.logs.Mark().Change(outlog.LogSpace), in.events.Mark().Change(outlog.EventSpace)}
	in.commands.Mark(lastMoment, false) // The repetitions of calls are answered from their logs.
	defer in.commands.Settle(false)
	changes = append(changes, in.commands.Changes()...)
	defer func() { in.resave(ctx, err, changes, nil) }()
	size := in.footprint(changes)
	size.Memory = 0 // Only its files are left.
	upload, err := store(ctx, snapshot.Cut{At: at, Sequence: leastSequence(), Changes: changes, Footprint: size})
	if err = errors.Join(err, in.volume.Err()); err != nil {
		return false, err
	}
	_, err = writer.Commit(ctx, upload, opts)
	return true, err
}

// awaitFrozen returns once nothing can change the volume. A process that waits in the kernel
// for another that is frozen already never freezes, and writes nothing either.
func (in *parts) awaitFrozen(ctx context.Context) error {
	const patience = 5 * time.Second
	for began := time.Now(); time.Since(began) < patience; {
		if frozen, err := in.sandbox.Cgroup().Frozen(); frozen || err != nil {
			return err
		}
		if err := timers.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
