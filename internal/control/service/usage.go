package service

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/keylock"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/quota"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/images"
)

// measureEvery is for how long a tenant's stored bytes are taken as known.
const measureEvery = 5 * time.Second

// A usageMeter measures what tenants have in the store.
type usageMeter struct {
	term *leader.Term
	repo *snapshot.Repo
	// turns has a key for each tenant.
	turns    keylock.Map
	measures sync.Map // From a tenant to its measure.
}

type measure struct {
	held map[string]int64
	at   time.Time
}

// countActors counts a tenant's actors and their limits on memory, and returns their IDs.
func countActors(s leader.State, tenant string) (use quota.Amounts, ids []string) {
	for v := range s.Actors(tenant, "", false) {
		use.Actors, use.Memory, ids = use.Actors+1, use.Memory+v.Spec.Memory+v.Extra, append(ids, v.ID)
	}
	return use, ids
}

func (svc *usageMeter) stored(ctx context.Context, tenant string) (total int64, _ error) {
	held, err := svc.holdings(ctx, tenant)
	for _, bytes := range held {
		total += bytes
	}
	return total, err
}

// holdings returns the stored bytes of a tenant's actors by their IDs, and those of its images. Nobody may modify the result.
func (svc *usageMeter) holdings(ctx context.Context, tenant string) (map[string]int64, error) {
	t := svc.term
	end, err := svc.turns.Lock(ctx, tenant)
	if err != nil {
		return nil, err
	}
	defer end()
	if last, ok := svc.measures.Load(tenant); ok && time.Since(last.(measure).at) < measureEvery {
		return last.(measure).held, nil
	}
	if err := t.Informed(ctx); err != nil {
		return nil, err
	}
	var ids []string
	t.Read(func(s leader.State) { _, ids = countActors(s, tenant) })
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	sizes := make([]int64, len(ids))
	var group errgroup.Group
	group.SetLimit(32)
	var counted sync.Map
	for i, id := range ids {
		group.Go(func() error {
			// A removed actor's objects stay for its forks, and nobody else answers for them.
			owners, err := svc.repo.GC.RemovedAncestors(ctx, id)
			for _, owner := range append(owners, id) {
				if _, done := counted.LoadOrStore(owner, true); !done && err == nil {
					var bytes int64
					bytes, err = svc.repo.GC.Stored(ctx, owner)
					sizes[i] += bytes
				}
			}
			return err
		})
	}
	entries, err := svc.repo.Images.List(ctx, tenant)
	if err := cmp.Or(group.Wait(), err); err != nil {
		return nil, err
	}
	held := map[string]int64{}
	for i, id := range ids {
		held[id] = sizes[i]
	}
	for _, e := range entries {
		held[images.Holder(tenant)] += e.Stored
	}
	svc.measures.Store(tenant, measure{held, time.Now()})
	return held, nil
}
