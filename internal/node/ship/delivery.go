package ship

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

const (
	// A follower is sent deliveryWidth packs of a cut at once at most, and as many of all large cuts together. A call fails once it has made no progress for followerPatience.
	deliveryWidth, followerPatience = 8, 10 * time.Second
	// A follower that lives takes a pack of up to promptBytes within heldFor.
	promptBytes = 1 << 20
	// mostOffers is how often one offer is made to a follower that keeps lacking packs.
	mostOffers = 4
)

// A Delivery sends one provisional cut from the spool to the follower.
type Delivery struct {
	feed   *Feed
	to     Follower
	ctx    context.Context
	cancel context.CancelCauseFunc
	turns  *semaphore.Weighted
	packs  sync.WaitGroup
	// queuing is held by the one pack that waits for the window, so that deliveries take turns. It guards sent.
	queuing *semaphore.Weighted
	sent    int64
	// hostFiles are those of its cut.
	hostFiles []fileref.HostFile
}

// Begin returns the delivery of the newest cut, and stops that of the cut before.
func (f *Feed) Begin(ctx context.Context, hostFiles []fileref.HostFile) *Delivery {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.newest.Stop()
	d := &Delivery{feed: f, to: f.follower, hostFiles: hostFiles, turns: semaphore.NewWeighted(deliveryWidth), queuing: semaphore.NewWeighted(1)}
	d.ctx, d.cancel = context.WithCancelCause(ctx)
	if f.newest = d; d.to == (Follower{}) {
		d.Stop()
	}
	return d
}

// Stop gives up a delivery, which may be nil.
func (d *Delivery) Stop() {
	if d != nil {
		d.cancel(nil)
	}
}

// Add sends a pack of the spool, or the host file with that hash. It does not wait.
func (d *Delivery) Add(key string) {
	d.packs.Go(func() {
		if d.turns.Acquire(d.ctx, 1) != nil {
			return
		}
		defer d.turns.Release(1)
		if err := d.send(key); err != nil {
			d.cancel(err)
		}
	})
}

func (d *Delivery) send(key string) error {
	if i := slices.IndexFunc(d.hostFiles, func(f fileref.HostFile) bool { return f.Hash == key }); i >= 0 {
		return d.sendHostFile(d.hostFiles[i])
	}
	pack, size, err := d.feed.source.OpenSpooled(key)
	if err != nil {
		return err
	}
	defer pack.Close()
	leave, err := d.enter(size)
	if err != nil {
		return err
	}
	if size <= promptBytes {
		defer d.doubtIfSilent().Stop()
	}
	ctx, cancel := blob.WhileAdvancing(d.ctx, followerPatience)
	defer cancel()
	err = d.feed.putPack(ctx, d.to, key, advancing{pack, ctx}, size)
	if err == nil {
		d.feed.source.Sent(uint64(size))
	}
	leave(err)
	return err
}

// enter waits for a pack's turn on the way to the follower.
func (d *Delivery) enter(size int64) (leave func(error), _ error) {
	if err := d.queuing.Acquire(d.ctx, 1); err != nil {
		return nil, err
	}
	defer d.queuing.Release(1)
	d.sent += size
	rank := sched.RankOf(uint64(d.sent))
	if rank == sched.Small { // Only other small packs for this follower can hold it up.
		defer d.doubtIfSilent().Stop()
	}
	return d.to.route.enter(d.ctx, rank, size)
}

// doubtIfSilent stops the follower's last cut from counting, unless the timer is stopped soon. A call to a dead host fails only much later.
func (d *Delivery) doubtIfSilent() *time.Timer {
	return time.AfterFunc(heldFor, func() { d.feed.doubt(d.to) })
}

func (d *Delivery) sendHostFile(f fileref.HostFile) error {
	content, err := d.feed.source.OpenHostFile(f)
	if err != nil {
		return err
	}
	defer content.Close()
	leave, err := d.to.route.enter(d.ctx, sched.Chained, min(f.Size, blob.UsualPack))
	if err != nil {
		return err
	}
	ctx, cancel := blob.WhileAdvancing(d.ctx, followerPatience)
	defer cancel()
	err = d.to.putHostFile(ctx, f.Hash, advancing{content, ctx}, f.Size)
	leave(err)
	return err
}

// Finish offers the cut of that instant, and ends the delivery. All the cut's new packs must have been added.
// If the follower has not taken the cut, the error says why, unless the delivery has been stopped.
func (d *Delivery) Finish(at time.Time, o *snapshot.Offer) (taken bool, _ error) {
	defer d.Stop()
	err := d.offer(o)
	if errors.Is(err, context.Canceled) {
		return false, nil
	} else if err == nil {
		d.feed.noteTaken(d.to, o.Cut.Sequence, at)
	} else {
		d.feed.doubt(d.to)
	}
	if failed := err != nil; d.feed.failing.Swap(failed) != failed && failed {
		slog.Info("a follower stays behind", "id", d.feed.id, "reason", err)
	}
	return err == nil, err
}

// offer returns once the follower has taken a cut. It also sends what the follower lacks of earlier cuts, as a new follower does.
func (d *Delivery) offer(o *snapshot.Offer) error {
	o.HostFiles = d.feed.source.UnsavedHostFiles(d.hostFiles)
	o.Since = d.feed.noteOffered(d.to, o.Cut.Sequence)
	for range mostOffers {
		d.packs.Wait()
		if d.ctx.Err() != nil {
			return context.Cause(d.ctx)
		}
		ctx, cancel := context.WithTimeout(d.ctx, followerPatience)
		doubt := d.doubtIfSilent()
		missing, err := d.to.offer(ctx, o)
		doubt.Stop()
		cancel()
		if err != nil || len(missing) == 0 {
			return err
		}
		for _, key := range missing {
			d.Add(key)
		}
	}
	return errors.New("it keeps losing packs")
}
