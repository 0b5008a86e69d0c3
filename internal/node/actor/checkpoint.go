package actor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// longestStretch is about how long a congested store may stretch a hot actor's upload.
const longestStretch = 30 * time.Second

// A checkpoint that somebody waits for does not compact, unless none has had the chance for this long.
const compactWithin = 10 * time.Second

// A request says what a checkpoint is for.
type request struct {
	name     string
	handover *Handover
	// routine says that nobody waits for it.
	routine bool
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
	if errors.Is(ctx.Err(), context.Canceled) && result.err != nil {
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

func (in *Instance) cutAndCommit(ctx context.Context, writer *snapshot.Writer, req request) (result saved) {
	began, hold := time.Now(), req.handover != nil
	c, err := in.takeCut(ctx, req.handover)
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

	upload, err := in.upload(ctx, writer, c, req.routine)
	if err == nil && hold {
		// From the first call on the fence holds it. Whatever it did before that must be in the cut.
		err = errors.Join(in.admit(func() { in.leaving = true }), in.tree.CheckHeld())
	}
	if err != nil {
		return saved{err: err}
	}
	opts := snapshot.CommitOptions{Name: req.name}
	if hold {
		opts.Handover = &req.handover.To
	}
	if in.volume.Fetching() {
		opts.Hold = []uint64{in.record.RestoredFrom}
	}
	head, err := writer.Commit(in.ctx, upload, opts)
	if err != nil {
		in.cancel(err)
		return saved{err: err}
	}
	in.stage.Committed()
	if hold {
		c.moment = last
	}
	in.horizon.commit(c.moment)

	in.updateStatus(func(s *Status) {
		s.Generation, s.CutAt, s.LastError = upload.Generation, c.At, ""
		s.LastPause, s.MaxPause = c.Pause, max(s.MaxPause, c.Pause)
		if s.Checkpoints++; s.Checkpoints > 1 { // The first may be a full one.
			in.lastSize = upload.StoredBytes
		}
		s.ChangedBytes += upload.ChangedBytes
		s.StoredBytes += upload.StoredBytes
	})
	in.event("commit", "generation %d: paused %v, cut in %v, stored %d of %d changed bytes in %v", upload.Generation,
		round(c.Pause), round(captured.Sub(began)), upload.StoredBytes, upload.ChangedBytes, round(time.Since(captured)))
	return saved{generation: upload.Generation, head: head, size: upload.StoredBytes}
}

// upload makes everything durable that the cut refers to.
func (in *Instance) upload(ctx context.Context, writer *snapshot.Writer, c *cut, routine bool) (upload *snapshot.Upload, err error) {
	changes, err := in.changes(c)
	if err != nil {
		return nil, err
	}
	needs := in.host.needs
	if c.Needs.Inside {
		if needs, err = json.Marshal(c.Needs); err != nil {
			return nil, err
		}
	}
	hurried := func() bool { return in.hurried.Load() > 0 }
	compact := !hurried() && (routine || time.Since(in.compacted) > compactWithin)
	if in.host.repo.Congested() {
		// The chance grows with the wait: each actor gets one about every five minutes, and not all at once.
		compact = compact && time.Since(in.compacted) > rand.N(2*time.Hour)
	}
	if compact {
		in.compacted = time.Now()
	}
	// Only a hot actor gives way on a congested store: one whose last checkpoint was large for the link, or for its own size.
	if in.host.uplink.heavy(in.lastSize) || in.lastSize > uint64(in.Status().Memory)/16 {
		ctx = blob.Yielding(ctx, float64(in.lastSize)/longestStretch.Seconds(), func() bool { return !hurried() })
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return in.host.saveHostFiles(ctx, c.HostFiles) })
	group.Go(func() (err error) {
		upload, err = writer.Upload(ctx, snapshot.Cut{
			State: c.State, Needs: needs, At: c.At, Changes: changes,
			Throttle: in.savings.throttle(hurried), Urgent: !compact, Frugal: in.host.uplink.scarce(), Patchable: in.host.patchable,
		})
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return upload, in.volume.Err()
}
