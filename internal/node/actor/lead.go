package actor

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// This file is the owner's side of provisional cuts: it spools them and has them delivered.
// None moves the watermark or the status of what is saved before its commit. See journal/hot-actors.md.

// spoolDir is in an instance's directory.
const spoolDir = "spool"

// spoolRest is how long an instance does without provisional cuts after the disk has refused one, and a follower after its disk was short of room.
const spoolRest = time.Minute

// With its dead pages and the cut that is being written, a spool takes up to spoolGrowth times what the store lacks.
const spoolGrowth = 3

// A follower is sent routine generations of over bulkyCut bytes while they are stored. If it fetched them, it would always lack the newest.
const bulkyCut = 32 << 20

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
	// deserted says that it has lost its follower, and got no other.
	deserted chan struct{}
	// followed says that it has been given one.
	followed chan struct{}
	// resuming decides whether it carries on an earlier worker's lead, and inherited says that it does and has not committed since.
	resuming  sync.Once
	inherited atomic.Bool
	// storedFiles is what storedFilesFile has.
	storedFiles []string
	// savingFiles says that the host files of a provisional cut are being stored.
	savingFiles atomic.Bool
	// emptied is when it last tried to give that room back.
	emptied time.Time

	// bulky says that its last granted cut that was committed at once rewrote over bulkyCut.
	bulky bool
	// newest is the last provisional cut.
	newest receipt
	// failure is why the last promotion failed, unless a commit has come since.
	failure string
	// delivery is that cut's, and promotion the one under way. Either may be nil.
	delivery  atomic.Pointer[delivery]
	promotion *promotion
	// swapping is the upload of a promotion whose swap is under way, or nil.
	swapping *snapshot.Upload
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
			if in.lead.delivery.Load().stop(); old != nil && follower == nil {
				chans.Signal(in.lead.deserted)
			} else if follower != nil {
				chans.Signal(in.lead.followed)
			}
		}
		if in.joined.Load() {
			in.client().Followed(in.mayRunAhead())
		}
	}
}

// mayRunAhead needs a volume that can make up for the loss of the spool. A new worker does not wait to be told of the follower.
func (in *saver) mayRunAhead() bool {
	writer, fits := in.writer.Load(), hasRested(in.lead.refused.Load()) && in.host.disk.spare.Load() >= in.lead.needed.Load()
	return (in.lead.follower.Load() != nil || in.lead.inherited.Load()) && fits && writer != nil && writer.MayRunAhead() && in.volume.ResavesAll()
}

func hasRested(since *time.Time) bool { return since == nil || time.Since(*since) > spoolRest }

// emptySpools has every instance store what it has spooled. It does not wait.
func (h *Host) emptySpools() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, in := range h.instances {
		chans.Signal(in.lead.crowded)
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

// saveDeserted takes one checkpoint outside the budget, as no other worker keeps the actor's last minutes. It runs on the instance's goroutine.
func (in *saver) saveDeserted() {
	if in.lead.follower.Load() == nil && in.readStatus().CutHolder != "" {
		in.save(in.ctx, request{routine: true})
	}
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
func (in *saver) spoolCut(ctx context.Context, c *cut, changes []page.Change, promoted bool) saved {
	in.client().Captured(ctx, sizeOf(changes))
	d := in.newDelivery(c.HostFiles)
	var offer *snapshot.Offer
	var stats snapshot.Stats
	err := in.saveHostFilesIfQuick(ctx, c.HostFiles)
	if err == nil {
		in.noteStoredFiles()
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
		if in.lead.swapping == nil { // Otherwise it says why that waits.
			s.LastError = in.lead.failure
		}
		s.noteCut(c, stats.ChangedBytes)
	})
	d.offer(c.At, in.withEarlyOffer(d, offer)...)
	return saved{provisional: true, promoted: promoted, stats: stats, pause: c.Pause}
}

// outcome describes a cut or a promotion to the scheduler.
func (in *saver) outcome(result saved) sched.Outcome {
	backlog, ahead := in.writer.Load().Backlog()
	return sched.Outcome{
		Committed: result.generation > 0, Provisional: result.provisional, Promoted: result.promoted, Failed: result.err != nil,
		Stored: result.stats.StoredBytes, Grown: result.stats.GrownBytes, Pause: result.pause,
		Faults: time.Duration(result.stats.ChangedBytes/page.Size) * faultTime,
		Ahead:  ahead, Backlog: backlog.StoredBytes - backlog.GrownBytes,
	}
}
