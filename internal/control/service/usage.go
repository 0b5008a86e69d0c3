package service

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/keylock"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/quota"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/images"
)

const (
	// A tenant's stored bytes are taken as known for measureEvery, or for restPerActor for each of its actors.
	measureEvery, restPerActor = 5 * time.Second, 5 * time.Millisecond
	// mostListed is the most actors that are measured by listing their objects. More are measured by their heads.
	mostListed = 16
)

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
	// kept has a sized for the ID of each actor that was measured by its head.
	kept *sync.Map
}

type sized struct {
	etag  string
	bytes int64
}

// countActors counts a tenant's actors and their limits on memory, and returns their IDs.
func countActors(s leader.State, tenant string) (use quota.Amounts, ids []string) {
	for v := range s.Actors(tenant, "", false) {
		if use.Actors, ids = use.Actors+1, append(ids, v.ID); !spec.IsWarm(v.Spec.Name) {
			use.Memory += v.Spec.Memory + v.Growth + v.Extra + v.Withheld
		}
	}
	return use, ids
}

func (svc *usageMeter) stored(ctx context.Context, tenant string) (total int64, _ error) {
	held, err := svc.holdings(ctx, tenant, mostListed)
	for _, bytes := range held {
		total += bytes
	}
	return total, err
}

// outdate has a tenant measured anew at the next question.
func (svc *usageMeter) outdate(ctx context.Context, tenant string) error {
	end, err := svc.turns.Lock(ctx, tenant)
	if err != nil {
		return err
	}
	defer end()
	if known, ok := svc.measures.Load(tenant); ok {
		svc.measures.Store(tenant, measure{kept: known.(measure).kept})
	}
	return nil
}

// holdings returns the stored bytes of a tenant's actors by their IDs, and those of its images and builds. Nobody may modify the result.
// It lists their objects only if they are so few.
func (svc *usageMeter) holdings(ctx context.Context, tenant string, listed int) (map[string]int64, error) {
	t := svc.term
	end, err := svc.turns.Lock(ctx, tenant)
	if err != nil {
		return nil, err
	}
	defer end()
	known, _ := svc.measures.LoadOrStore(tenant, measure{kept: new(sync.Map)})
	last, kept := known.(measure), new(sync.Map)
	if time.Since(last.at) < max(measureEvery, time.Duration(len(last.held))*restPerActor) {
		return last.held, nil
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
					if len(ids) <= listed {
						bytes, err = svc.repo.GC.Stored(ctx, owner)
					} else {
						bytes, err = svc.byHead(ctx, owner, last.kept, kept)
					}
					sizes[i] += bytes
				}
			}
			return err
		})
	}
	entries, err := svc.repo.Images.List(ctx, tenant)
	cached, cacheErr := svc.repo.Templates.Stored(ctx, tenant)
	if err := cmp.Or(group.Wait(), err, cacheErr); err != nil {
		return nil, err
	}
	held := map[string]int64{}
	if cached > 0 {
		held[images.Holder(tenant)] = cached
	}
	for i, id := range ids {
		held[id] = sizes[i]
	}
	for _, e := range entries {
		held[images.Holder(tenant)] += e.Stored
	}
	svc.measures.Store(tenant, measure{held, time.Now(), kept})
	return held, nil
}

// byHead returns what an actor keeps, and notes that in now. It reads only the head if that is as before.
func (svc *usageMeter) byHead(ctx context.Context, id string, before, now *sync.Map) (int64, error) {
	h, err := svc.repo.Heads.Read(ctx, id)
	if errors.Is(err, format.ErrCorrupt) {
		return svc.repo.GC.Stored(ctx, id)
	} else if err != nil {
		return 0, err
	}
	known, _ := before.Load(id)
	size, _ := known.(sized)
	if size.etag != h.ETag {
		size.etag = h.ETag
		if size.bytes, err = svc.repo.GC.Kept(ctx, h.Head); err != nil {
			return 0, err
		}
		before.Store(id, size) // If this measure runs out of time, the next gets further.
	}
	now.Store(id, size)
	return size.bytes, nil
}
