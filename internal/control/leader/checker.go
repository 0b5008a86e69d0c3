package leader

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// checkWidth bounds the reads of leases' records at once. Seals are limited by the grantor, and never queue.
const checkWidth = 128

// A checker reads and seals the records of leases. A new leader asks about every lease, and so does one that
// hears from nobody, again and again. Unbounded, that would swamp the store on which the workers then depend.
type checker struct {
	ctx     context.Context
	store   blob.Store
	observe func(lease.Owner, lease.Record)
	reads   *semaphore.Weighted
	looks   singleflight.Group

	// queued holds the leases for which a read that was added waits for its turn.
	queued sync.Map
}

func newChecker(ctx context.Context, store blob.Store, observe func(lease.Owner, lease.Record)) *checker {
	return &checker{ctx: ctx, store: store, observe: observe, reads: semaphore.NewWeighted(checkWidth)}
}

// add runs a check in the background. It drops a read if another of that lease is still queued: the scheduler asks again.
func (k *checker) add(c lease.Check) {
	if c.Seal {
		go func() { _ = k.run(c) }()
	} else if _, waits := k.queued.LoadOrStore(c.Owner, true); !waits {
		go func() { _ = k.run(c) }()
	}
}

// look returns once a lease's record has been observed. Callers share one read.
func (k *checker) look(ctx context.Context, o lease.Owner) error {
	select {
	case r := <-k.looks.DoChan(o.Node+"/"+o.Lease, func() (any, error) { return nil, k.run(lease.Check{Owner: o}) }):
		return r.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (k *checker) run(c lease.Check) error {
	if !c.Seal {
		if err := k.reads.Acquire(k.ctx, 1); err != nil {
			return err
		}
		defer k.reads.Release(1)
		k.queued.Delete(c.Owner)
	}
	ctx, cancel := context.WithTimeout(k.ctx, lease.TTL)
	defer cancel()
	record, _, err := lease.Update(ctx, k.store, c.Owner.Node, c.Apply)
	if err == nil {
		k.observe(c.Owner, record)
	}
	return err
}
