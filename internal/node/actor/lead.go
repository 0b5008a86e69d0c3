package actor

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// This file is the owner's side of provisional cuts: it spools them, has them delivered, and promotes some to generations.
// None moves the watermark or the status of what is saved before its commit. See journal/hot-actors.md.

// spoolDir is in an instance's directory.
const spoolDir = "spool"

// spoolRest is how long an instance does without provisional cuts after the disk has refused one, and a follower after its disk was short of room.
const spoolRest = time.Minute

// With its dead pages and the cut that is being written, a spool takes up to spoolGrowth times what the store lacks.
const spoolGrowth = 3

// emptyAgain is how soon a spool that could not be emptied is tried again.
const emptyAgain = 5 * time.Second

// A lead is what an instance has cut and the store lacks. Only the instance's goroutine, or a departure, uses all but its atomic fields.
type lead struct {
	// follower may be nil.
	follower atomic.Pointer[Follower]
	// refused is when the spool last failed, or nil.
	refused atomic.Pointer[time.Time]
	// crowded says that volumes need the spool's room. No other begins until the disk has needed bytes to spare.
	crowded chan struct{}
	needed  atomic.Int64
	// emptied is when it last tried to give that room back.
	emptied time.Time

	// newest is the last provisional cut.
	newest receipt
	// failure is why the last promotion failed, unless a commit has come since.
	failure string
	// delivery is that cut's, and promotion the one under way. Either may be nil.
	delivery  *delivery
	promotion *promotion
}

// A promotion is the upload of a provisional cut to the store, beside which further ones are taken.
type promotion struct {
	receipt
	began time.Time
	// upload and err are set once done is closed.
	upload *snapshot.Upload
	err    error
	done   chan struct{}
}

// SetFollowers says, by their IDs, who follows the actors that run here.
func (h *Host) SetFollowers(followers map[string]Follower) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, in := range h.instances {
		var follower *Follower
		if f := followers[id]; f != nil {
			follower = &f
		}
		if old := in.lead.follower.Load(); old == nil || follower == nil || *old != *follower {
			in.lead.follower.Store(follower)
			in.updateStatus(func(s *Status) { s.FollowerAt = time.Time{} })
		}
		if in.joined.Load() {
			in.client().Followed(in.mayRunAhead())
		}
	}
}

func (in *saver) mayRunAhead() bool {
	writer, fits := in.writer.Load(), hasRested(in.lead.refused.Load()) && in.host.disk.spare.Load() >= in.lead.needed.Load()
	return in.lead.follower.Load() != nil && fits && writer != nil && writer.MayRunAhead()
}

func hasRested(since *time.Time) bool { return since == nil || time.Since(*since) > spoolRest }

// emptySpools has every instance store what it has spooled. It does not wait.
func (h *Host) emptySpools() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, in := range h.instances {
		select {
		case in.lead.crowded <- struct{}{}:
		default:
		}
	}
}

// emptySpool takes a checkpoint outside the budget, as actors' writes fail meanwhile. It runs on the instance's goroutine.
func (in *saver) emptySpool() {
	backlog, ahead := in.writer.Load().Backlog()
	if !ahead || time.Since(in.lead.emptied) < emptyAgain {
		return
	}
	in.lead.needed.Store(room.Of(in.host.config.Dir).Floor() + spoolGrowth*int64(backlog.StoredBytes))
	in.save(in.ctx, request{routine: true})
	in.lead.emptied = time.Now()
}

// openSpool gives a new writer the instance's spool. The volume has forgotten the changes that an earlier worker has put there.
func (in *saver) openSpool(ctx context.Context, writer *snapshot.Writer) error {
	spool := packstore.NewSpool(in.path(spoolDir))
	err := writer.UseSpool(ctx, spool)
	if !errors.Is(err, snapshot.ErrSpoolLost) {
		return err
	}
	slog.Info("an actor's files are saved again in full", "actor", in.record.Spec.Name, "reason", err)
	if err := in.volume.Resave(ctx, true); err != nil {
		return err
	}
	in.volume.ResaveUnlinked()
	spool.Clear()
	return nil
}

// spoolCut makes c the newest provisional cut, and begins to send it to the follower.
func (in *saver) spoolCut(ctx context.Context, c *cut, changes []page.Change) saved {
	in.client().Captured(ctx, sizeOf(changes))
	d := in.newDelivery()
	var offer *snapshot.Offer
	var stats snapshot.Stats
	err := in.saveHostFiles(ctx, c.HostFiles)
	if err == nil {
		offer, stats, err = in.writer.Load().Spool(ctx, in.content(c, changes, request{}), d.add)
	}
	if errors.Is(err, packstore.ErrSpool) {
		in.lead.refused.Store(new(time.Now()))
	}
	if err == nil {
		if err = errors.Join(in.volume.Err(), in.checkKills()); err != nil {
			in.cancel(err) // The writer has a cut that must never be committed.
		}
	}
	if err != nil {
		d.stop()
		return saved{err: err}
	}
	in.stage.Committed()
	in.historyLost, in.lead.newest = false, c.receipt()
	in.updateStatus(func(s *Status) {
		s.LastError = in.lead.failure
		s.noteCut(c, stats.ChangedBytes)
	})
	d.offer(offer, c.At)
	return saved{provisional: true, stats: stats, pause: c.Pause}
}

// promote begins to store the newest provisional cut, as the scheduler has granted. It runs on the instance's goroutine.
func (in *saver) promote() {
	writer := in.writer.Load()
	if _, ahead := writer.Backlog(); !ahead || !writer.MayRunAhead() || in.ctx.Err() != nil {
		in.client().Promoted(in.outcome(saved{}))
		return
	}
	p := &promotion{receipt: in.lead.newest, began: time.Now(), done: make(chan struct{})}
	upload := writer.Promote(in.copyToFollower())
	in.lead.promotion = p
	in.running.Go(func() {
		defer close(p.done)
		p.upload, p.err = upload(in.ctx)
	})
}

// uploaded returns a channel that is closed once the promotion under way waits for its commit. It is nil if there is none.
func (l *lead) uploaded() <-chan struct{} {
	if l.promotion == nil {
		return nil
	}
	return l.promotion.done
}

// finishPromotion commits the promotion under way, if there is one. It fails only if ctx ends first.
// Precondition: it runs on the instance's goroutine, or in a departure.
func (in *saver) finishPromotion(ctx context.Context) error {
	p := in.lead.promotion
	if p == nil {
		return nil
	}
	for over := false; !over; {
		select {
		case <-p.done:
			over = true
		case <-time.After(time.Second): // An upload that stands still ends by itself.
			blob.Advanced(ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	in.lead.promotion = nil
	result := saved{err: p.err}
	if errors.Is(p.err, heads.ErrFenced) {
		in.cancel(p.err)
	} else if p.err == nil {
		result = in.commit(nil, p.upload, p.receipt, in.commitOptions(p.receipt))
	}
	if result.err == nil {
		in.event("commit", "generation %d: paused %v, stored %d bytes of its provisional cuts in %v", result.generation, round(p.pause), result.stats.StoredBytes, round(time.Since(p.began)))
	} else if in.ctx.Err() == nil {
		in.lead.failure = result.err.Error()
		in.noteFailure(result.err)
	}
	in.client().Followed(in.mayRunAhead())
	in.client().Promoted(in.outcome(result))
	return nil
}

// commitPromotion is finishPromotion for an instance that runs on. The commit voids the follower's cut, so that is offered again at once.
func (in *saver) commitPromotion() {
	writer := in.writer.Load()
	before := writer.Head().Generation
	if in.finishPromotion(in.ctx) != nil || writer.Head().Generation == before || !in.mayRunAhead() {
		return
	}
	if _, ahead := writer.Backlog(); !ahead {
		return
	}
	d := in.newDelivery()
	if offer, err := writer.Respool(in.ctx, d.add); err == nil {
		d.offer(offer, in.lead.newest.at)
	} else { // The next cut meets the same, and reports it.
		d.stop()
	}
}

// outcome describes a cut or a promotion to the scheduler.
func (in *saver) outcome(result saved) sched.Outcome {
	backlog, ahead := in.writer.Load().Backlog()
	return sched.Outcome{
		Committed: result.generation > 0, Provisional: result.provisional, Failed: result.err != nil,
		Stored: result.stats.StoredBytes, Grown: result.stats.GrownBytes, Pause: result.pause,
		Faults: time.Duration(result.stats.ChangedBytes/page.Size) * faultTime,
		Ahead:  ahead, Backlog: backlog.StoredBytes - backlog.GrownBytes,
	}
}
