package actor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot"
)

const (
	// A handover first saves the running actor, up to warmRounds times, until a round is under smallCut.
	warmRounds, smallCut = 2, 16 << 20
	// heldUpload bounds how long an actor stays stopped for a handover that the store does not take.
	heldUpload = time.Minute
)

// A request says what a checkpoint is for.
type request struct {
	name     string
	handover *snapshot.Owner
}

// A saved is the outcome of a checkpoint.
type saved struct {
	generation, size uint64
	// head may be newer than the commit, if the instance has been fenced since.
	head snapshot.Head
	err  error
}

// Checkpoint takes a cut that begins after the call, and returns its generation once
// that is committed. A name, if not empty, keeps the generation.
func (in *Instance) Checkpoint(ctx context.Context, name string) (uint64, error) {
	reply := make(chan saved, 1)
	saves, tasks := in.saves, in.tasks
	if name == "" {
		tasks = nil
	} else {
		saves = nil
	}
	select {
	case saves <- reply:
	case tasks <- func() { reply <- in.save(in.ctx, request{name: name}) }:
	case <-in.ctx.Done():
		return 0, context.Cause(in.ctx)
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	select {
	case result := <-reply:
		return result.generation, result.err
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

// Handover stops the actor, commits all it has done and gives it to another owner in
// the same swap; the zero Owner suspends it. The instance then ends. After an error
// the actor runs on here, unless the instance has ended.
// quiet, if not nil, is called just before the last cut.
// ctx is ignored once the swap has been sent, because its outcome must be known.
func (in *Instance) Handover(ctx context.Context, to snapshot.Owner, quiet func()) (snapshot.Head, error) {
	in.hurried.Add(1)
	defer in.hurried.Add(-1)
	ctx, cancel := in.bound(ctx)
	defer cancel()
	reply := make(chan saved, 1)
	select {
	case in.tasks <- func() { reply <- in.handOver(ctx, to, quiet) }:
		result := <-reply
		return result.head, result.err
	case <-ctx.Done():
		return snapshot.Head{}, context.Cause(ctx)
	}
}

func (in *Instance) handOver(ctx context.Context, to snapshot.Owner, quiet func()) saved {
	// These rounds shorten the blackout, and prove that the store works before the actor stops.
	for range warmRounds {
		result := in.save(ctx, request{})
		if result.err != nil {
			return result
		}
		if result.size < smallCut {
			break
		}
	}
	if quiet != nil {
		quiet()
	}
	ctx, cancel := context.WithTimeout(ctx, heldUpload)
	defer cancel()
	result := in.save(ctx, request{handover: &to})
	if result.err == nil {
		in.cancel(errHandedOver)
	}
	return result
}

// save takes, uploads and commits one cut, and accounts for the outcome.
// Precondition: it runs on the instance's goroutine.
func (in *Instance) save(ctx context.Context, req request) saved {
	writer := in.writer.Load()
	if writer == nil {
		return saved{err: errors.New("the worker has just restarted and has no lease yet: try again")}
	}
	if err := writer.Head().CheckName(req.name); err != nil {
		return saved{err: err}
	}
	result := in.cutAndCommit(ctx, writer, req)
	if in.ctx.Err() != nil && result.err != nil {
		return saved{err: context.Cause(in.ctx)}
	}
	if result.err != nil {
		var repeated bool
		in.updateStatus(func(s *Status) {
			repeated = s.LastError == result.err.Error()
			s.LastError = result.err.Error()
			s.Failed++
		})
		if !repeated {
			in.event("refusal", "checkpoint failed: %v", result.err)
			slog.Warn("checkpoint failed", "actor", in.record.Spec.Name, "error", result.err)
		}
	}
	return result
}

func (in *Instance) cutAndCommit(ctx context.Context, writer *snapshot.Writer, req request) (result saved) {
	began, hold := time.Now(), req.handover != nil
	c, err := in.takeCut(ctx, hold)
	if err != nil {
		return saved{err: err}
	}
	captured := time.Now()
	defer func() {
		if err := c.close(result.err == nil); err != nil {
			in.cancel(fmt.Errorf("the volume failed: %w", err))
		}
		if hold && result.err != nil && in.ctx.Err() == nil {
			if err := errors.Join(in.admit(func() { in.leaving = false }), in.tree.Resume()); err != nil {
				in.cancel(fmt.Errorf("resume after a failed handover: %w", err))
			}
		}
	}()

	upload, err := in.upload(ctx, writer, c)
	if err == nil && hold {
		err = in.admit(func() { in.leaving = true })
	}
	if err != nil {
		return saved{err: err}
	}
	opts := snapshot.CommitOptions{Name: req.name, Handover: req.handover}
	if in.volume.Fetching() {
		opts.Hold = []uint64{in.record.RestoredFrom}
	}
	head, err := writer.Commit(in.ctx, upload, opts)
	if err != nil {
		in.cancel(err)
		return saved{err: err}
	}
	in.stage.Committed()

	in.updateStatus(func(s *Status) {
		s.Generation, s.CutAt, s.LastError = upload.Generation, c.At, ""
		s.LastPause, s.MaxPause = c.Pause, max(s.MaxPause, c.Pause)
		s.Checkpoints++
		s.ChangedBytes += upload.ChangedBytes
		s.StoredBytes += upload.StoredBytes
	})
	in.event("commit", "generation %d: paused %v, cut in %v, stored %d of %d changed bytes in %v", upload.Generation,
		round(c.Pause), round(captured.Sub(began)), upload.StoredBytes, upload.ChangedBytes, round(time.Since(captured)))
	return saved{generation: upload.Generation, head: head, size: upload.StoredBytes}
}

// upload makes everything durable that the cut refers to.
func (in *Instance) upload(ctx context.Context, writer *snapshot.Writer, c *cut) (upload *snapshot.Upload, err error) {
	changes, err := in.changes(c)
	if err != nil {
		return nil, err
	}
	hurried := func() bool { return in.hurried.Load() > 0 }
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return in.host.saveHostFiles(ctx, c.HostFiles) })
	group.Go(func() (err error) {
		upload, err = writer.Upload(ctx, snapshot.Cut{
			State: c.State, Needs: in.host.needs, At: c.At, Changes: changes,
			Throttle: in.host.uplink.throttle(hurried), Urgent: hurried(),
		})
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return upload, in.volume.Err()
}
