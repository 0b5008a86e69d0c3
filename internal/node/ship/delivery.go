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
	"github.com/stet-run/stet/internal/snapshot"
)

const (
	// A follower is sent deliveryWidth packs at once, and has followerPatience to answer each call.
	deliveryWidth, followerPatience = 8, 10 * time.Second
	// A host file has that time once more for each patienceBytes.
	patienceBytes = 16 << 20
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
	// hostFiles are those of its cut.
	hostFiles []fileref.HostFile
}

// Begin returns the delivery of the newest cut, and stops that of the cut before.
func (f *Feed) Begin(ctx context.Context, hostFiles []fileref.HostFile) *Delivery {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.newest.Stop()
	f.newest = f.newDelivery(ctx, f.follower, hostFiles)
	return f.newest
}

// BeginBeside returns a delivery that leaves that of the newest cut alone.
func (f *Feed) BeginBeside(ctx context.Context, hostFiles []fileref.HostFile) *Delivery {
	return f.newDelivery(ctx, f.to(), hostFiles)
}

func (f *Feed) newDelivery(ctx context.Context, to Follower, hostFiles []fileref.HostFile) *Delivery {
	d := &Delivery{feed: f, to: to, hostFiles: hostFiles, turns: semaphore.NewWeighted(deliveryWidth)}
	d.ctx, d.cancel = context.WithCancelCause(ctx)
	if to == (Follower{}) {
		d.Stop()
	}
	return d
}

// Context ends once the delivery has been stopped, or has failed.
func (d *Delivery) Context() context.Context { return d.ctx }

// Stop gives up a delivery, which may be nil.
func (d *Delivery) Stop() {
	if d != nil {
		d.cancel(nil)
	}
}

// Fail gives up a delivery, whose offers then return err.
func (d *Delivery) Fail(err error) { d.cancel(err) }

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
	return d.feed.putPack(d.ctx, followerPatience, d.to, key, pack, size)
}

func (d *Delivery) sendHostFile(f fileref.HostFile) error {
	content, err := d.feed.source.OpenHostFile(f)
	if err != nil {
		return err
	}
	defer content.Close()
	ctx, cancel := context.WithTimeout(d.ctx, followerPatience*time.Duration(1+f.Size/patienceBytes))
	defer cancel()
	return d.to.putHostFile(ctx, f.Hash, content, f.Size)
}

// Finish makes the offers of the cut of that instant in their order, and ends the delivery. All the cut's new packs must have been added.
func (d *Delivery) Finish(at time.Time, offers ...*snapshot.Offer) {
	defer d.Stop()
	for _, o := range offers {
		if err := d.Offer(o); errors.Is(err, context.Canceled) {
			return
		} else if err != nil {
			slog.Info("a follower stays behind", "id", d.feed.id, "reason", err)
			return
		}
	}
	d.feed.noteTaken(d.to, offers[0].Generation, at)
}

// Offer returns once the follower has taken a cut. It also sends what the follower lacks of earlier cuts, as a new follower does.
func (d *Delivery) Offer(o *snapshot.Offer) error {
	o.HostFiles = d.feed.source.UnsavedHostFiles(d.hostFiles)
	for range mostOffers {
		d.packs.Wait()
		if d.ctx.Err() != nil {
			return context.Cause(d.ctx)
		}
		ctx, cancel := context.WithTimeout(d.ctx, followerPatience)
		missing, err := d.to.offer(ctx, o)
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
