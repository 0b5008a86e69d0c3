package actor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A request says what a checkpoint is for.
type request struct {
	name     string
	handover *lastCut
	beside   Beside
	routine  bool // Nobody waits for it.
}

// A saved is the outcome of a checkpoint.
type saved struct {
	generation uint64
	stats      snapshot.Stats
	pause      time.Duration
	// head may be newer than the commit, if the instance has been fenced since.
	head heads.Head
	err  error
}

// saveBegun takes, uploads and commits the cut that the scheduler knows to have begun, and accounts for the outcome.
// Precondition: it runs on the instance's goroutine.
func (in *saver) saveBegun(ctx context.Context, req request) (result saved) {
	defer func() { in.report(result) }()
	result = in.cutAndCommit(ctx, req)
	if in.ctx.Err() != nil && result.err != nil {
		return saved{err: context.Cause(in.ctx)}
	}
	if errors.Is(result.err, errCalledOff) || errors.Is(result.err, snapshot.ErrVoid) && req.handover != nil { // A last commit outlasts ctx.
		return result
	}
	if ctx.Err() != nil && !errors.Is(context.Cause(ctx), context.DeadlineExceeded) && result.err != nil {
		return saved{err: context.Cause(ctx)} // Called off, which is no failure.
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

// commitCut uploads, commits and closes a cut. began is when the checkpoint set out to take it.
func (in *saver) commitCut(ctx context.Context, c *cut, req request, began time.Time) (result saved) {
	writer, hold := in.writer.Load(), req.handover != nil
	captured := time.Now()
	defer func() {
		if err := c.close(result.err == nil); err != nil {
			in.cancel(fmt.Errorf("the volume failed: %w", err))
		}
	}()

	changes, err := in.changes(c)
	if err != nil {
		return saved{err: err}
	}
	defer func() { in.resave(result.err, changes, c.Spaces) }()
	upload, err := in.upload(ctx, writer, c, changes, req)
	opts := snapshot.CommitOptions{Name: req.name, Again: func(ctx context.Context) error {
		in.savedFiles.Clear()
		return in.saveHostFiles(ctx, c.HostFiles)
	}}
	if err == nil && hold { // Once its commit has begun, the instance never runs again.
		err = writer.Vet(ctx, upload, opts.Again)
	}
	if err == nil && hold {
		opts.Handover, err = req.handover.await(upload)
	}
	if errors.Is(err, heads.ErrFenced) {
		in.cancel(err)
	}
	if err != nil {
		return saved{err: err}
	}
	if in.volume.Fetching() {
		opts.Hold = []uint64{in.record.RestoredFrom}
	}
	head, err := req.handover.commit(in.ctx, writer, upload, opts)
	if err != nil {
		if !errors.Is(err, heads.ErrNotCommitted) {
			in.cancel(err)
		}
		return saved{err: err}
	}
	in.stage.Committed()
	in.historyLost = false
	if hold {
		c.moment = last
	}
	in.watermark.commit(c.moment)

	in.updateStatus(func(s *Status) {
		s.Generation, s.CutAt, s.LastError = upload.Generation, c.At, ""
		s.LastPause, s.MaxPause = c.Pause, max(s.MaxPause, c.Pause)
		s.Needs = lastingNeeds(c.Needs)
		s.Checkpoints++
		s.ChangedBytes += upload.ChangedBytes
		s.StoredBytes += upload.StoredBytes
	})
	in.committedCut.Store(upload.Generation)
	in.noteCommit(upload.Generation, c.At)
	in.event("commit", "generation %d: paused %v, cut in %v, stored %d of %d changed bytes in %v", upload.Generation,
		round(c.Pause), round(captured.Sub(began)), upload.StoredBytes, upload.ChangedBytes, round(time.Since(captured)))
	return saved{generation: upload.Generation, head: head, stats: upload.Stats, pause: c.Pause}
}

// lastingNeeds returns the part of a cut's needs that the cut of a move is likely to have too.
func lastingNeeds(f engine.Features) string {
	f.Inside = false
	return string(f.JSON())
}

// upload makes everything durable that the cut refers to, except a pack that its commit can carry.
func (in *saver) upload(ctx context.Context, writer *snapshot.Writer, c *cut, changes []page.Change, req request) (upload *snapshot.Upload, err error) {
	group, ctx := errgroup.WithContext(in.client().Captured(ctx, sizeOf(changes)))
	group.Go(func() error { return in.saveHostFiles(ctx, c.HostFiles) })
	group.Go(func() (err error) {
		upload, err = writer.Upload(ctx, snapshot.Cut{State: c.State, Needs: c.Needs.JSON(), Footprint: in.footprint(), At: c.At, Name: req.name, Changes: changes, Patchable: patchable, Defer: req.handover == nil && req.beside == nil, Beside: req.beside})
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return upload, errors.Join(in.volume.Err(), in.checkKills())
}
