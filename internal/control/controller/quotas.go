package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/controller/quota"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
)

// measureEvery is for how long a tenant's stored bytes are taken as known.
const measureEvery = 5 * time.Second

// A quotaService holds tenants to their limits. Only a leader changes those, so it reads them once, and after a recovery of the store.
type quotaService struct {
	term *term
	// turns has a key for each tenant's measure, and "/" for the limits.
	turns    turns
	limits   atomic.Pointer[map[string]quota.Amounts]
	measures sync.Map // From a tenant to its measure.
}

type measure struct {
	held map[string]int64
	at   time.Time
}

// SetQuota implements the API.
func (svc *quotaService) SetQuota(ctx context.Context, req *connect.Request[v1.SetQuotaRequest]) (*connect.Response[v1.Quota], error) {
	m := req.Msg
	limit := quota.Amounts{Actors: m.Limit.GetActors(), Memory: m.Limit.GetMemoryBytes(), Stored: m.Limit.GetStoredBytes()}
	if err := spec.ValidateTenant(m.Tenant); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if min(limit.Actors, limit.Memory, limit.Stored) < 0 {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "a limit is negative: use 0 for none")
	}
	return once(ctx, svc.term, m, func(*request.Attempt) (*v1.Quota, error) {
		_, err := svc.refresh(ctx, func(ctx context.Context) (map[string]quota.Amounts, error) {
			svc.limits.Store(nil) // The write may land although it fails.
			return quota.Set(ctx, svc.term.store, m.Tenant, limit)
		})
		if err != nil {
			return nil, err
		}
		return svc.describe(ctx, m.Tenant, limit)
	})
}

// ListQuotas implements the API.
func (svc *quotaService) ListQuotas(ctx context.Context, _ *connect.Request[v1.ListQuotasRequest]) (*connect.Response[v1.ListQuotasResponse], error) {
	all, err := svc.all(ctx)
	if err != nil {
		return nil, err
	}
	res := &v1.ListQuotasResponse{}
	for _, tenant := range slices.Sorted(maps.Keys(all)) {
		if c := callerOf(ctx); c.role == tenantRole && c.node != tenant {
			continue
		}
		q, err := svc.describe(ctx, tenant, all[tenant])
		if err != nil {
			return nil, err
		}
		res.Quotas = append(res.Quotas, q)
	}
	return connect.NewResponse(res), nil
}

func (svc *quotaService) describe(ctx context.Context, name string, limit quota.Amounts) (*v1.Quota, error) {
	tenant := name
	if name == spec.DefaultTenant {
		tenant = ""
	}
	stored, err := svc.stored(ctx, tenant)
	var use quota.Amounts
	svc.term.look(func(now time.Duration) { use, _ = svc.useLocked(now, tenant) })
	amounts := func(a quota.Amounts) *v1.Amounts {
		return &v1.Amounts{Actors: a.Actors, MemoryBytes: a.Memory, StoredBytes: a.Stored}
	}
	use.Stored = stored
	return &v1.Quota{Tenant: name, Limit: amounts(limit), Use: amounts(use)}, err
}

func (svc *quotaService) all(ctx context.Context) (map[string]quota.Amounts, error) {
	if all := svc.limits.Load(); all != nil {
		return *all, nil
	}
	return svc.load(ctx)
}

func (svc *quotaService) load(ctx context.Context) (map[string]quota.Amounts, error) {
	return svc.refresh(ctx, func(ctx context.Context) (map[string]quota.Amounts, error) { return quota.Load(ctx, svc.term.store) })
}

func (svc *quotaService) refresh(ctx context.Context, from func(context.Context) (map[string]quota.Amounts, error)) (map[string]quota.Amounts, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	end, err := svc.turns.take(ctx, "/")
	if err != nil {
		return nil, err
	}
	defer end()
	all, err := from(ctx)
	if err == nil {
		svc.limits.Store(&all)
	}
	return all, err
}

// useLocked counts a tenant's actors and their limits on memory, and returns their IDs.
func (svc *quotaService) useLocked(now time.Duration, tenant string) (use quota.Amounts, ids []string) {
	for v := range svc.term.actorsLocked(now, tenant, "", false) {
		use.Actors, use.Memory, ids = use.Actors+1, use.Memory+v.Spec.Memory+v.Extra, append(ids, v.ID)
	}
	return use, ids
}

func (svc *quotaService) stored(ctx context.Context, tenant string) (total int64, _ error) {
	held, err := svc.holdings(ctx, tenant)
	for _, bytes := range held {
		total += bytes
	}
	return total, err
}

// holdings returns the stored bytes of a tenant's actors by their IDs, and those of its images. Nobody may modify the result.
func (svc *quotaService) holdings(ctx context.Context, tenant string) (map[string]int64, error) {
	t := svc.term
	end, err := svc.turns.take(ctx, tenant)
	if err != nil {
		return nil, err
	}
	defer end()
	if last, ok := svc.measures.Load(tenant); ok && time.Since(last.(measure).at) < measureEvery {
		return last.(measure).held, nil
	}
	if err := t.informed(ctx); err != nil {
		return nil, err
	}
	var ids []string
	t.look(func(now time.Duration) { _, ids = svc.useLocked(now, tenant) })
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	sizes := make([]int64, len(ids))
	var group errgroup.Group
	group.SetLimit(32)
	var counted sync.Map
	for i, id := range ids {
		group.Go(func() error {
			// A removed actor's objects stay for its forks, and nobody else answers for them.
			owners, err := t.repo.RemovedAncestors(ctx, id)
			for _, owner := range append(owners, id) {
				if _, done := counted.LoadOrStore(owner, true); !done && err == nil {
					var bytes int64
					bytes, err = t.repo.Stored(ctx, owner)
					sizes[i] += bytes
				}
			}
			return err
		})
	}
	images, err := t.repo.Images(ctx, tenant)
	if err := cmp.Or(group.Wait(), err); err != nil {
		return nil, err
	}
	held := map[string]int64{}
	for i, id := range ids {
		held[id] = sizes[i]
	}
	for _, e := range images {
		held[snapshot.ImageHolder(tenant)] += e.Stored
	}
	svc.measures.Store(tenant, measure{held, time.Now()})
	return held, nil
}

// admit refuses more stored data to a tenant that is beyond its quota for that, and returns its limits.
func (svc *quotaService) admit(ctx context.Context, tenant string) (quota.Amounts, error) {
	all, err := svc.all(ctx)
	limit := all[cmp.Or(tenant, spec.DefaultTenant)]
	if err != nil || limit.Stored == 0 {
		return limit, err
	}
	stored, err := svc.stored(ctx, tenant)
	return limit, cmp.Or(err, overQuota(limit.Check(quota.Amounts{Stored: stored})))
}

// admitActorLocked refuses an actor that would take its tenant beyond the limits.
func (svc *quotaService) admitActorLocked(now time.Duration, limit quota.Amounts, a spec.Actor) error {
	if limit.Actors == 0 && limit.Memory == 0 {
		return nil
	}
	use, _ := svc.useLocked(now, spec.Tenant(a.Name))
	use.Actors, use.Memory = use.Actors+1, use.Memory+a.Memory
	return overQuota(limit.Check(use))
}

func overQuota(err error) error {
	if err == nil {
		return nil
	}
	return connect.NewError(connect.CodeResourceExhausted, err)
}
