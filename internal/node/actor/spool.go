package actor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// This file is the owner's side of provisional cuts: it spools them and has them delivered.
// None moves the watermark or the status of what is saved before its commit. See journal/one-save-path.md.

// spoolDir is in an instance's directory.
const spoolDir = "spool"

// spoolRest is how long an instance does without provisional cuts after the disk has refused one.
const spoolRest = time.Minute

// With its dead pages and the cut that is being written, a spool takes up to spoolGrowth times what the store lacks.
const spoolGrowth = 3

// A spool is what an instance knows of the cuts that it has and the store lacks. Its writer has those cuts.
type spool struct {
	// refused is when the spool last failed, or nil.
	refused atomic.Pointer[time.Time]
	// crowded says that the machine is being told that volumes need the spool's room. No other begins until the disk has needed bytes to spare.
	crowded atomic.Bool
	needed  atomic.Int64
	// followed is signalled when the instance is given a follower.
	followed chan struct{}
	// unlisted says that its follower is that of [Host.SetFirstFollower], and no list has come since. The host's lock guards it.
	unlisted bool
	// inherited says that a new worker's first cuts are spooled, even before the follower is known. That lasts until a commit.
	inherited atomic.Bool
	// savingFiles says that the host files of a provisional cut are being stored.
	savingFiles atomic.Bool
	// storedFiles is what storedFilesFile has. Only the instance's goroutine uses it.
	storedFiles []string
	// failure is why the last commit of a provisional cut failed, unless a commit has come since. The lock of the instance's status guards it.
	failure string
}

// SetFollowers says, by their IDs, who follows the actors that run here.
func (h *Host) SetFollowers(followers map[string]ship.Follower) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, in := range h.instances {
		follower, listed := followers[id]
		if listed || !in.spool.unlisted {
			in.setFollower(follower)
		}
		in.spool.unlisted = false
	}
}

// SetFirstFollower names the follower of an actor that has just started here, unless it has one.
// That outlasts one call of SetFollowers without the actor, whose list may be older than the instance.
func (h *Host) SetFirstFollower(id string, follower ship.Follower) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if in := h.instances[id]; in != nil && in.wasHeard() && !in.feed.Followed() {
		in.spool.unlisted = true
		in.setFollower(follower)
	}
}

// setFollower takes the zero value for none. Precondition: the host's lock is held.
func (in *saver) setFollower(follower ship.Follower) {
	old := in.feed.SetFollower(follower)
	if old != follower {
		in.timeline.add(time.Now(), "follower "+in.feed.Progress().Address)
	}
	if old != follower && in.feed.Followed() {
		chans.Signal(in.spool.followed)
	} else if old != follower {
		in.tell((*save.Machine).Deserted)
	}
	if in.joined.Load() {
		if old != follower {
			in.client().Replaced()
		}
		in.client().Followed(in.maySpool())
	}
}

// feedSource is the [ship.Source] of a saver that has a writer.
type feedSource struct{ in *saver }

func (s feedSource) OpenSpooled(key string) (io.ReadCloser, int64, error) {
	return s.in.writer.Load().OpenSpooled(key)
}

func (s feedSource) OpenHostFile(f fileref.HostFile) (io.ReadCloser, error) {
	return s.in.host.hostFiles.Open(f)
}

func (s feedSource) UnsavedHostFiles(files []fileref.HostFile) map[string]int64 {
	return s.in.unsavedHostFiles(files)
}

func (s feedSource) Sent(bytes uint64) { s.in.client().Sent(bytes) }

// maySpool needs a volume that can make up for the loss of the spool.
func (in *saver) maySpool() bool {
	writer, fits := in.writer.Load(), hasRested(in.spool.refused.Load()) && in.host.ledger.MaySpool(in.spool.needed.Load())
	return (in.feed.Followed() || in.spool.inherited.Load()) && fits && writer != nil && writer.MaySpool() && in.volume.ResavesAll()
}

func hasRested(since *time.Time) bool { return since == nil || time.Since(*since) > spoolRest }

// claimSpool has the instance store what it has spooled whenever volumes need that room.
func (in *saver) claimSpool() {
	claim := in.host.ledger.Claim(in.path(spoolDir), capacity.Spool, func() {
		if !in.spool.crowded.Swap(true) {
			in.tell(func(m *save.Machine) {
				in.spool.crowded.Store(false)
				m.Crowded()
			})
		}
	})
	context.AfterFunc(in.ctx, claim.Release)
}

// noteSpoolEvicted keeps a spool that gives its room back from growing again before it fits.
func (in *saver) noteSpoolEvicted() {
	in.timeline.add(time.Now(), "spool evicted")
	backlog, _ := in.writer.Load().Backlog()
	in.spool.needed.Store(spoolGrowth * int64(backlog.StoredBytes))
}

// spoolCut makes the captured cut the newest provisional one, and begins to send it to the follower.
func (in *saver) spoolCut(s *save.Step) (stats snapshot.Stats, err error) {
	c, writer := in.captured, in.writer.Load()
	ctx := in.client().Captured(in.ctx, sizeOf(c.changes))
	d := in.feed.Begin(in.ctx, c.HostFiles)
	filesSaved := in.saveHostFilesBeside(c.HostFiles)
	in.noteStoredFiles()
	var offer *snapshot.Offer
	if s.Upload != nil && !s.Upload.Repeats() {
		stats = s.Upload.Stats
		offer, err = writer.SpoolUpload(ctx, s.Upload, d.Add)
	} else {
		content, follower := in.content(c), in.feed.Progress()
		content.NewFollower = follower.Address != "" && follower.Address != follower.Holder
		offer, stats, err = writer.Spool(ctx, content, d.Add)
	}
	if errors.Is(err, packstore.ErrSpool) {
		in.spool.refused.Store(new(time.Now()))
	}
	if err == nil {
		if err = errors.Join(in.volume.Err(), in.checkKills()); err != nil {
			in.cancel(err) // The writer has a cut that must never be committed.
		}
	}
	if err != nil {
		d.Stop()
		return snapshot.Stats{}, err
	}
	in.noteKept(c, offer.Cut.Sequence, stats.ChangedBytes)
	in.updateStatus(func(status *Status) {
		if !strings.HasPrefix(status.LastError, waitingForStore) {
			status.LastError = in.spool.failure
		}
	})
	done, began, sent := in.client().Delivering(), time.Now(), in.feed.Progress().Bytes
	go func() { // Only the next provisional cut waits for this.
		in.awaitHostFiles(d, c.HostFiles, filesSaved)
		taken, err := d.Finish(c.At, offer)
		in.timeline.add(began, fmt.Sprintf("deliver %d MB more, taken %t: %.80v", (in.feed.Progress().Bytes-sent)/1e6, taken, err))
		if done(err != nil); taken {
			in.noteSafe(c.At)
			in.protected.commit(c.moment)
		} else if in.protected.pending(c.moment-1) != nil { // Otherwise its commit has overtaken it.
			in.noteSetback()
		}
	}()
	return stats, nil
}
