package actor

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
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
	// It has only copyPatience for a pack that is on its way to the store, which waits for that.
	copyPatience = time.Second
	// A commit waits earlyPatience for it to take an early offer.
	earlyPatience = 3 * time.Second
)

// A Follower is the worker that would take an actor over, as its owner calls it. Those of one worker are equal.
type Follower interface {
	// Address is its worker's.
	Address() string
	// Put gives it a pack.
	Put(ctx context.Context, key string, pack io.Reader, size int64) error
	// PutHostFile is its [Host.TakeHostFile].
	PutHostFile(ctx context.Context, hash string, content io.Reader, size int64) error
	// Offer is its [Host.TakeOffer].
	Offer(ctx context.Context, o *snapshot.Offer) (missing []string, _ error)
}

// A delivery sends one provisional cut from the spool to the follower. Nothing waits for it but the next such cut.
type delivery struct {
	in     *saver
	to     *Follower
	ctx    context.Context
	cancel context.CancelCauseFunc
	turns  *semaphore.Weighted
	packs  sync.WaitGroup
	// hostFiles are those of its cut.
	hostFiles []fileref.HostFile
}

// newDelivery returns one that takes the place of the last.
func (in *saver) newDelivery(hostFiles []fileref.HostFile) *delivery {
	d := in.beginDelivery(in.ctx, hostFiles)
	in.lead.delivery.Swap(d).stop()
	return d
}

func (in *saver) beginDelivery(ctx context.Context, hostFiles []fileref.HostFile) *delivery {
	d := &delivery{in: in, hostFiles: hostFiles, to: in.lead.follower.Load(), turns: semaphore.NewWeighted(deliveryWidth)}
	if d.ctx, d.cancel = context.WithCancelCause(ctx); d.to == nil {
		d.stop()
	}
	return d
}

// offerEarly gives the follower the newest cut as it will be after the commit of u, which voids the cut that the follower has.
func (in *saver) offerEarly(u *snapshot.Upload) {
	ctx, cancel := context.WithTimeout(in.ctx, earlyPatience)
	defer cancel()
	d := in.beginDelivery(ctx, in.lead.newest.hostFiles)
	offer, err := in.writer.Load().OfferEarly(d.ctx, u, d.add)
	if offer != nil {
		err = d.complete(offer)
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		slog.Info("a follower lacks its cut for the moment after a commit", "actor", in.record.Spec.Name, "reason", err)
	}
}

// withEarlyOffer returns the offers of the cut that has just been spooled: while a swap is under way, one for each outcome of that.
// The early one goes first, since a later cut on the old base would void the follower's cut on the new one.
func (in *saver) withEarlyOffer(d *delivery, offer *snapshot.Offer) []*snapshot.Offer {
	if u := in.lead.swapping; u != nil {
		early, err := in.writer.Load().OfferEarly(d.ctx, u, d.add)
		if early != nil {
			return []*snapshot.Offer{early, offer}
		} else if err != nil {
			d.cancel(err)
		}
	}
	return []*snapshot.Offer{offer}
}

// stop gives up a delivery, which may be nil.
func (d *delivery) stop() {
	if d != nil {
		d.cancel(nil)
	}
}

// add sends a pack of the spool, or the host file with that hash. It does not wait.
func (d *delivery) add(key string) {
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

func (d *delivery) sendHostFile(f fileref.HostFile) error {
	content, err := d.in.host.hostFiles.Open(f)
	if err != nil {
		return err
	}
	defer content.Close()
	ctx, cancel := context.WithTimeout(d.ctx, followerPatience*time.Duration(1+f.Size/patienceBytes))
	defer cancel()
	return (*d.to).PutHostFile(ctx, f.Hash, content, f.Size)
}

func (d *delivery) send(key string) error {
	if i := slices.IndexFunc(d.hostFiles, func(f fileref.HostFile) bool { return f.Hash == key }); i >= 0 {
		return d.sendHostFile(d.hostFiles[i])
	}
	pack, size, err := d.in.writer.Load().OpenSpooled(key)
	if err != nil {
		return err
	}
	defer pack.Close()
	return d.in.put(d.ctx, followerPatience, *d.to, key, pack, size)
}

func (in *saver) put(ctx context.Context, patience time.Duration, to Follower, key string, pack io.Reader, size int64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := to.Put(ctx, key, pack, size)
	if err == nil {
		in.updateStatus(func(s *Status) { s.FollowerBytes += uint64(size) })
	}
	return err
}

// offer ends the delivery of the cut of that instant, once all its new packs have been added. It does not wait.
func (d *delivery) offer(at time.Time, offers ...*snapshot.Offer) {
	done := d.in.client().Delivering()
	go func() {
		defer done()
		var err error
		for i := 0; i < len(offers) && err == nil; i++ {
			err = d.complete(offers[i])
		}
		if err == nil {
			d.in.updateStatus(func(s *Status) {
				if s.Generation >= offers[0].Generation {
					return
				}
				if s.CutHolder = (*d.to).Address(); d.to == d.in.lead.follower.Load() && at.After(s.FollowerAt) {
					s.FollowerAt = at
				}
			})
		} else if !errors.Is(err, context.Canceled) {
			slog.Info("a follower stays behind", "actor", d.in.record.Spec.Name, "reason", err)
		}
		d.stop()
	}()
}

// complete also sends what the follower lacks of earlier cuts, as one that is new does.
func (d *delivery) complete(o *snapshot.Offer) error {
	o.HostFiles = d.in.unsavedHostFiles(d.hostFiles)
	for range 4 {
		if d.packs.Wait(); d.ctx.Err() != nil {
			return context.Cause(d.ctx)
		}
		ctx, cancel := context.WithTimeout(d.ctx, followerPatience)
		missing, err := (*d.to).Offer(ctx, o)
		if cancel(); err != nil || len(missing) == 0 {
			return err
		}
		for _, key := range missing {
			d.add(key)
		}
	}
	return errors.New("it keeps losing packs")
}

// copyToFollower returns a [Beside] that spares the follower fetching a generation's packs, until it first fails to take one.
func (in *saver) copyToFollower() Beside {
	var failed atomic.Bool
	return func(ctx context.Context, key string, pack []byte) {
		if to := in.lead.follower.Load(); to != nil && !failed.Load() && in.put(ctx, copyPatience, *to, key, bytes.NewReader(pack), int64(len(pack))) != nil {
			failed.Store(true)
		}
	}
}
