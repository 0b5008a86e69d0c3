package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A trial rebuilds a cut as an instance of its own, whose ID no head has. That copy has its own volume, cgroup, device numbers
// and closed link, never runs, and writes no record, so the next worker clears it away if this one dies.

const (
	trialPrefix = "trial-"
	// A worker begins trialWidth trials at once. One that takes over trialTurn keeps no other waiting, and after trialPatience it ends.
	trialWidth, trialTurn, trialPatience = 4, 2 * time.Second, 20 * time.Second
	// Each trial that has run out of time doubles the patience for that instance, up to mostDoublings times.
	mostDoublings = 3
	// hastyPatience is what a trial has left after [Instance.Hurry].
	hastyPatience = time.Second
	// A cut for a follower needs no store, so its trial waits only storePatience for one that is silent.
	storePatience = 3 * time.Second
)

// Hurry says whether the instance is about to lose its host. While it is, it is better saved untried than late.
func (in *Instance) Hurry(on bool) { in.hurried.Store(on) }

// limitTrial returns a context that ends with a [errMistrial] once the instance has been hurried for hastyPatience.
func (in *saver) limitTrial(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for calmAt := time.Now(); timers.Sleep(ctx, hastyPatience/20) == nil; {
			if !in.hurried.Load() {
				calmAt = time.Now()
			} else if time.Since(calmAt) >= hastyPatience {
				cancel(errHurried)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// tryRestore returns why c cannot be restored, or an [errMistrial]. The copy is taken apart in the background, and reads no more of c by then.
func (in *saver) tryRestore(ctx context.Context, c *cut, changes []page.Change, req request) error {
	h := in.host
	ctx, unlimit := in.limitTrial(ctx)
	defer unlimit()
	if h.trying.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	release := sync.OnceFunc(func() { h.trying.Release(1) })
	defer release()
	defer time.AfterFunc(trialTurn, release).Stop()
	defer blob.Advanced(ctx)

	footprint, r := in.footprint(changes), in.record
	if has, _ := in.sandbox.Cgroup().Resident(); !h.ledger.MayTry(has.Shared) { // It fails only as the instance ends.
		return errNoCopyRoom
	}
	r.ID, r.Spec.Memory = trialPrefix+format.NewID(), footprint.MemoryToRestore(in.sizing.memory.Load())
	trial, writer := h.newInstance(r), in.writer.Load()
	defer trial.cancel(life.ErrUnused)
	timed, cancel := context.WithTimeout(ctx, trialPatience<<min(in.trials.timeouts, mostDoublings))
	defer func() {
		if cancel(); errors.Is(timed.Err(), context.DeadlineExceeded) {
			in.trials.timeouts++
		}
	}()
	ctx, unbind := trial.bound(timed)
	defer unbind()
	go trial.endWithoutRoom()
	pages := writer.Preview(changes)
	defer pages.Close()
	source := trialSource{pages, storeWatch{trial.cancel, trialPatience}}
	if req.provisional {
		source.patience = storePatience
	}
	silence := source.expect()
	err := in.saveHostFiles(ctx, c.HostFiles) // The host may have replaced some.
	if silence.Stop(); err != nil {
		return asMistrial(cmp.Or(context.Cause(ctx), err))
	}

	verdict := make(chan error, 1)
	in.running.Go(func() {
		verdict <- trial.rebuildOnTrial(ctx, c.State, source, writer.Head().FirstName)
		trial.End(life.ErrUnused)
	})
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-verdict:
		return err
	case <-time.After(cutPatience): // It waits for something that heeds no context, such as a lock of a stopped worker's.
		return asMistrial(context.Cause(ctx))
	}
}

func asMistrial(cause error) error {
	if errors.Is(cause, errMistrial) {
		return cause
	}
	return fmt.Errorf("%w: %w", errMistrial, cause)
}

// endWithoutRoom ends a trial before it has taken the last of the host's disk or memory.
func (in *Instance) endWithoutRoom() {
	for timers.Sleep(in.ctx, 20*time.Millisecond) == nil {
		if !in.host.ledger.MayTry(0) {
			in.cancel(errNoCopyRoom)
		}
	}
}

// rebuildOnTrial is [Instance.rebuild] for a trial. It leaves out the logs, connections to the outside, and most anonymous memory.
func (in *Instance) rebuildOnTrial(ctx context.Context, state []byte, pages trialSource, firstName string) error {
	if err := in.buildForTrial(ctx, state, pages, firstName); err != nil {
		return asMistrial(cmp.Or(context.Cause(ctx), err))
	}
	defer context.AfterFunc(ctx, in.volume.Abort)() // Nothing else wakes a process that waits for a block.
	in.tree.LeaveHollow()
	err := in.tree.Restore(ctx, state, pages)
	if err == nil || errors.Is(err, tracee.ErrBlocked) {
		return err
	}
	if cause := cmp.Or(in.checkKills(), context.Cause(ctx), in.volume.Err()); cause != nil {
		return asMistrial(cause)
	} else if in.ranOut() {
		return fmt.Errorf("it takes more memory than the actor's limit: %w", err)
	}
	slow := obstacle.In(err) && !errors.Is(err, hostproc.ErrGone)
	if slow || errors.Is(err, errHostFile) || errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) {
		return asMistrial(err)
	}
	return err
}

// buildForTrial is [builder.build] for a trial. Its volume fetches only what the restore reads.
func (in *Instance) buildForTrial(ctx context.Context, state []byte, pages trialSource, firstName string) error {
	b, with := builder{in.parts}, in.host.launchHelpers(in.ID())
	defer with.Dismiss()
	needs, err := engine.Describe(state)
	if err := errors.Join(err, os.MkdirAll(in.dir, 0o700), b.writeRunDir(), with.Await()); err != nil {
		return err
	}
	disk := volume.Config{ID: in.ID(), Dir: in.path(volumeDir), Size: in.record.Spec.Disk, Revive: needs.Revive, Check: volume.IfUnknown, Brief: true, Server: with.Server}
	if disk.Unlinked, err = readWhole(ctx, pages.Space(volume.UnlinkedSpace)); err != nil {
		return err
	}
	blocks := pages.Space(volume.Space)
	if in.record.Spec.Image != "" {
		silence := pages.expect()
		if err := b.useImage(ctx, &disk); err != nil {
			return err
		}
		image, err := in.openImage(ctx)
		if silence.Stop(); err != nil {
			return err
		}
		blocks, disk.Grow = volume.NewOnImage(blocks, watchedSpace{image, pages.storeWatch}), false
	}
	disk.Base = func(context.Context) (page.Space, error) { return blocks, nil }
	if in.volume, err = volume.Open(ctx, disk); err != nil {
		return err
	}
	config := b.sandboxConfig(needs, in.record.Spec.Memory, firstName, with)
	config.Brief = true
	if err := b.startSandbox(ctx, config); err != nil {
		return err
	}
	if err := b.join(); err != nil {
		return err
	}
	return in.listen()
}
