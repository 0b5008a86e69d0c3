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
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A request says what a checkpoint is for.
type request struct {
	name     string
	handover *lastCut
	beside   Beside
	routine  bool // Nobody waits for it.
	// provisional says that it is for the follower, if it can be, and promoted that its promotion then begins at once.
	provisional, promoted bool
}

// A saved is the outcome of a checkpoint.
type saved struct {
	// generation is 0 unless it has been committed.
	generation            uint64
	provisional, promoted bool
	stats                 snapshot.Stats
	pause                 time.Duration
	// head may be newer than the commit, if the instance has been fenced since.
	head heads.Head
	err  error
}

// saveBegun takes, uploads and commits the cut that the scheduler knows to have begun, and accounts for the outcome.
// Precondition: it runs on the instance's goroutine.
func (in *saver) saveBegun(ctx context.Context, req request) (result saved) {
	defer func() { in.report(result) }()
	if !req.provisional {
		if err := in.finishPromotion(ctx); err != nil {
			return saved{err: err}
		}
	}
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
		in.noteFailure(result.err)
	}
	return result
}

func (in *saver) noteFailure(err error) {
	var repeated bool
	in.updateStatus(func(s *Status) {
		repeated = s.LastError == err.Error()
		s.LastError = err.Error()
		s.Failed++
	})
	if !repeated {
		in.event("refusal", "checkpoint failed: %v", err)
		slog.Warn("checkpoint failed", "actor", in.record.Spec.Name, "error", err)
	}
}

// commitCut uploads, commits and closes a cut. began is when the checkpoint set out to take it.
func (in *saver) commitCut(ctx context.Context, c *cut, req request, began time.Time) (result saved) {
	writer, hold := in.writer.Load(), req.handover != nil
	captured := time.Now()
	defer func() {
		if result.err != nil {
			in.savedLookups = 0
		}
		if err := c.close(result.err == nil); err != nil {
			in.cancel(fmt.Errorf("the volume failed: %w", err))
		}
	}()

	changes, err := in.changes(c)
	if err != nil {
		return saved{err: err}
	}
	defer func() { in.resave(result.err, changes, c.Spaces) }()
	err = in.vetCut(ctx, c, changes, req)
	spools := req.provisional && writer.MayRunAhead()
	if c.untried = err != nil; c.untried && !in.mayPassUntried(err, spools && !req.promoted) {
		return saved{err: err}
	}
	if spools {
		return in.spoolCut(ctx, c, changes, req.promoted)
	} else if in.lead.swapping != nil {
		return saved{err: errCommitWaits}
	}
	if err := in.finishPromotion(ctx); err != nil {
		return saved{err: err}
	}
	upload, err := in.upload(ctx, writer, c, changes, req)
	opts := in.commitOptions(c.receipt())
	opts.Name = req.name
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
	if hold {
		c.moment = last
	} else if interval := in.record.Spec.Interval; req.routine && (interval == 0 || interval >= time.Second) {
		writer.AwaitBatch(ctx, upload.Stats, in.requests.urgent())
	}
	if result = in.commit(req.handover, upload, c.receipt(), opts); result.err != nil {
		return result
	}
	in.stage.Committed()
	in.historyLost = false
	in.updateStatus(func(s *Status) { s.noteCut(c, upload.ChangedBytes) })
	in.committedCut.Store(upload.Generation)
	in.event("commit", "generation %d: paused %v, cut in %v, stored %d of %d changed bytes in %v", upload.Generation,
		round(c.Pause), round(captured.Sub(began)), upload.StoredBytes, upload.ChangedBytes, round(time.Since(captured)))
	return result
}

// A receipt is what the commit of a cut needs to know of it.
type receipt struct {
	moment    Moment
	at        time.Time
	pause     time.Duration
	hostFiles []fileref.HostFile
	untried   bool
	// inherited says that an earlier worker has taken the cut, which therefore has no moment.
	inherited bool
}

func (c *cut) receipt() receipt {
	return receipt{moment: c.moment, at: c.At, pause: c.Pause, hostFiles: c.HostFiles, untried: c.untried}
}

func (in *saver) commitOptions(r receipt) snapshot.CommitOptions {
	return snapshot.CommitOptions{Again: func(ctx context.Context) error {
		in.savedFiles.Clear()
		return in.saveHostFiles(ctx, r.hostFiles)
	}}
}

// commit makes a generation of an upload, and only then lets anyone count on its cut. Handover may be nil.
func (in *saver) commit(handover *lastCut, upload *snapshot.Upload, r receipt, opts snapshot.CommitOptions) saved {
	opts.Hold = in.held()
	head, err := handover.commit(in.ctx, in.writer.Load(), upload, opts)
	return in.bookCommit(upload, r, head, err)
}

// bookCommit takes what [snapshot.Writer.Commit] has returned.
func (in *saver) bookCommit(upload *snapshot.Upload, r receipt, head heads.Head, err error) saved {
	if err != nil {
		if !errors.Is(err, heads.ErrNotCommitted) {
			in.cancel(err)
		}
		return saved{err: err}
	}
	in.lead.delivery.Load().stop() // Its cut builds on the generation before.
	in.lead.failure = ""
	if !r.inherited {
		in.lead.inherited.Store(false)
		in.watermark.commit(r.moment)
	}
	_, ahead := in.writer.Load().Backlog()
	in.updateStatus(func(s *Status) {
		if !ahead {
			s.CutHolder = ""
		}
		s.Generation, s.CutAt, s.FollowerAt, s.LastError = upload.Generation, r.at, time.Time{}, ""
		s.Checkpoints++
		s.StoredBytes += upload.StoredBytes
	})
	in.noteCommit(upload.Generation, r.at)
	return saved{generation: upload.Generation, head: head, stats: upload.Stats, pause: r.pause}
}

// lastingNeeds returns the part of a cut's needs that the cut of a move is likely to have too.
func lastingNeeds(f engine.Features) string {
	f.Inside = false
	return string(f.JSON())
}

// upload makes everything durable that the cut refers to, except a pack that its commit can carry.
func (in *saver) upload(ctx context.Context, writer *snapshot.Writer, c *cut, changes []page.Change, req request) (upload *snapshot.Upload, err error) {
	backlog, _ := writer.Backlog()
	group, ctx := errgroup.WithContext(in.client().Captured(ctx, sizeOf(changes)+backlog.StoredBytes))
	group.Go(func() error { return in.saveHostFiles(ctx, c.HostFiles) })
	group.Go(func() (err error) {
		upload, err = writer.Upload(ctx, in.content(c, changes, req))
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return upload, errors.Join(in.volume.Err(), in.checkKills())
}

func (in *saver) content(c *cut, changes []page.Change, req request) snapshot.Cut {
	return snapshot.Cut{State: c.State, Needs: c.Needs.JSON(), Footprint: in.footprint(changes), At: c.At, Name: req.name, Changes: changes, Patchable: patchable, Defer: req.handover == nil && req.beside == nil, Beside: req.beside}
}
