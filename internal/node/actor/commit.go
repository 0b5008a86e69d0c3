package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file has the steps that make a generation of the stream's newest cut.

// beginUpload fixes that cut. The function that it returns makes everything durable that the cut refers to, except a pack that its swap can carry.
func (in *saver) beginUpload(s *save.Step) func() save.Result {
	from, writer := in.callerOf(s.Job), in.writer.Load()
	beside := from.target
	if beside == nil && (!s.Lent || in.feedsAll()) {
		beside = in.feed.ToFollower()
	}
	var makeRoom *snapshot.MakeRoom
	if from.last == nil {
		makeRoom = &snapshot.MakeRoom{Hold: in.held()}
	}
	var ctx context.Context
	var store func(context.Context) (*snapshot.Upload, error)
	if s.Lent {
		content := in.content(in.captured)
		content.Fed, content.MakeRoom = from.target == nil, makeRoom
		content.Name, content.Beside, content.Defer = s.Label, beside, from.last == nil && beside == nil
		backlog, _ := writer.Backlog()
		ctx = in.client().Captured(from.ctx, sizeOf(content.Changes)+backlog.StoredBytes)
		if from.last != nil && from.target != nil {
			ctx = sched.InBlackout(ctx)
		}
		store = func(ctx context.Context) (*snapshot.Upload, error) { return writer.Upload(ctx, content) }
	} else {
		hasty := s.Job != nil && s.Job.Purpose > save.Routine
		ctx = in.client().Committing(in.storing, func() bool { return hasty || in.submitted.Load() > 0 })
		store = writer.TakeSpooled(snapshot.Taking{Name: s.Label, Beside: beside, Fed: from.target == nil, Hasty: hasty, MakeRoom: makeRoom})
	}
	in.uploadBegan = time.Now()
	in.uploading.Store(true)
	return func() save.Result {
		defer in.uploading.Store(false)
		upload, err := in.upload(ctx, s, store)
		if err != nil {
			in.endIfFenced(err)
			in.noteCommitFailure(s, err)
			return save.Result{Err: err}
		}
		return save.Result{Upload: upload, Kept: upload.Kept()}
	}
}

func (in *saver) upload(ctx context.Context, s *save.Step, store func(context.Context) (*snapshot.Upload, error)) (upload *snapshot.Upload, err error) {
	if !s.Deadline.IsZero() {
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(nil)
		defer time.AfterFunc(time.Until(s.Deadline), func() {
			for !in.maySpool() && timers.Sleep(ctx, save.Patience/4) == nil {
				continue
			}
			cancel(context.DeadlineExceeded)
		}).Stop()
	}
	group, uploading := errgroup.WithContext(ctx)
	group.Go(func() error { return in.saveHostFiles(uploading, s.Cut.HostFiles) })
	group.Go(func() (err error) {
		upload, err = store(uploading)
		return err
	})
	if err = cmp.Or(group.Wait(), errors.Join(in.volume.Err(), in.checkKills())); err != nil {
		return nil, err
	}
	if last := in.callerOf(s.Job).last; last != nil { // Once its commit has begun, the instance never runs again.
		last.readable <- upload.Kept()
		err = in.writer.Load().Vet(ctx, upload, in.storeAgain(s.Cut))
	}
	return upload, err
}

// feedsAll reports whether the follower is sent every pack that is stored, because the store is too dear for it to read.
func (in *saver) feedsAll() bool { return in.feed.Followed() && in.host.scheduler.Rates().Commit > 0 }

// besideCompaction is the writer's Beside.
func (in *saver) besideCompaction() ship.Beside {
	return func(ctx context.Context, key string, pack []byte) {
		if in.feedsAll() {
			in.feed.ToFollower()(ctx, key, pack)
		}
	}
}

func (in *saver) endIfFenced(err error) {
	if errors.Is(err, heads.ErrFenced) {
		in.cancel(err)
	}
}

// noteCommitFailure leaves that of a lent cut to its Settle.
func (in *saver) noteCommitFailure(s *save.Step, err error) {
	if !s.Lent && in.ctx.Err() == nil {
		in.updateStatus(func(*Status) { in.spool.failure = err.Error() })
		in.noteFailure(err)
	}
}

// storeAgain returns the [snapshot.CommitOptions.Again] of a cut.
func (in *saver) storeAgain(c save.Cut) func(context.Context) error {
	return func(ctx context.Context) error {
		in.savedFiles.Clear()
		return in.saveHostFiles(ctx, c.HostFiles)
	}
}

// swap outlasts its caller's context, as a swap that is given up may still land.
func (in *saver) swap(s *save.Step) {
	ctx, writer := in.ctx, in.writer.Load()
	if s.Batch {
		writer.AwaitBatch(ctx, s.Upload.Stats, in.asked)
	}
	if last := in.callerOf(s.Job).last; last != nil {
		ctx = last.committing
	}
	in.book = writer.Swap(ctx, s.Upload, snapshot.CommitOptions{Name: s.Label, Hold: in.held(), Handover: s.Handover, Accepts: s.Accepts, Again: in.storeAgain(s.Cut)})
}

// errMakingRoom ends a commit that has only freed dead bytes.
var errMakingRoom = fmt.Errorf("%w, as dead bytes are being freed first: %w", heads.ErrNotCommitted, blob.ErrFull)

// noteRepetition follows the commit of an upload that has saved no further cut.
func (in *saver) noteRepetition(u *snapshot.Upload) {
	in.keptCut.Store(0) // The follower's cut may read packs that will now be deleted.
	in.updateStatus(func(status *Status) {
		status.Generation = u.Generation
		status.StoredBytes += u.StoredBytes
	})
	<-in.recordCommit(u.Generation, u.Kept().CutAt, "the last one again, in less of the store's room")
}

// bookCommit ends a commit, and only then lets anyone count on its cut.
func (in *saver) bookCommit(s *save.Step) (heads.Head, error) {
	_, wasAhead := in.writer.Load().Backlog()
	head, err := in.book()
	in.book = nil
	saved, last := s.Cut.Moment, in.callerOf(s.Job).last
	if last != nil {
		saved = lastMoment
		if err != nil && errors.Is(context.Cause(last.committing), ErrCommitted) {
			head, err = heads.Head{}, nil
		}
	}
	if err == nil && s.Upload.Repeats() {
		in.noteRepetition(s.Upload)
		err = errMakingRoom
	}
	if err != nil {
		if !errors.Is(err, heads.ErrNotCommitted) {
			in.cancel(err)
		}
		in.noteCommitFailure(s, err)
		return heads.Head{}, err
	}
	upload, sequence := s.Upload, s.Upload.Kept().Cut.Sequence
	in.spool.inherited.Store(false)
	in.watermark.commit(saved)
	in.protected.commit(saved)
	in.noteSafe(s.Cut.At)
	in.updateStatus(func(status *Status) {
		in.spool.failure = ""
		status.Generation, status.CutAt, status.LastError = upload.Generation, s.Cut.At, ""
		status.Checkpoints++
		status.StoredBytes += upload.StoredBytes
	})
	_, ahead := in.writer.Load().Backlog()
	in.committedCut.Store(sequence)
	in.feed.Committed(sequence, ahead)
	if !s.Lent {
		cost := fmt.Sprintf("paused %v, stored %d bytes of its provisional cuts in %v", round(s.Cut.Pause), upload.StoredBytes, round(time.Since(in.uploadBegan)))
		<-in.recordCommit(upload.Generation, s.Cut.At, cost)
		return head, nil
	}
	c := in.captured
	in.noteKept(c, sequence, upload.ChangedBytes)
	cost := fmt.Sprintf("paused %v, cut in %v, stored %d of %d changed bytes in %v",
		round(c.Pause), round(c.taken.Sub(c.began)), upload.StoredBytes, upload.ChangedBytes, round(time.Since(c.taken)))
	if c.files.Empty() && !wasAhead {
		in.recordCommitUnlessHung(upload.Generation, s.Cut.At, cost)
	} else {
		<-in.recordCommit(upload.Generation, s.Cut.At, cost)
	}
	return head, nil
}
