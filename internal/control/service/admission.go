package service

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/keylock"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/quota"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A quotaService holds tenants to their limits. Only a leader changes those, so it reads them once, and after a recovery of the store.
type quotaService struct {
	term  *leader.Term
	store blob.Store
	usage *usageMeter
	// turns orders the reads and writes of the limits, under one key.
	turns  keylock.Map
	limits atomic.Pointer[map[string]quota.Amounts]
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
			return quota.Set(ctx, svc.store, m.Tenant, limit)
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
		if c := caller.Of(ctx); c.Role == caller.TenantRole && c.Node != tenant {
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
	stored, err := svc.usage.stored(ctx, tenant)
	var use quota.Amounts
	svc.term.Read(func(s leader.State) { use, _ = countActors(s, tenant) })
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
	return svc.loadLimits(ctx)
}

func (svc *quotaService) loadLimits(ctx context.Context) (map[string]quota.Amounts, error) {
	return svc.refresh(ctx, func(ctx context.Context) (map[string]quota.Amounts, error) { return quota.Load(ctx, svc.store) })
}

func (svc *quotaService) refresh(ctx context.Context, from func(context.Context) (map[string]quota.Amounts, error)) (map[string]quota.Amounts, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	end, err := svc.turns.Lock(ctx, "/")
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

// admit refuses more stored data to a tenant that is beyond its quota for that, and returns its limits.
func (svc *quotaService) admit(ctx context.Context, tenant string) (quota.Amounts, error) {
	all, err := svc.all(ctx)
	limit := all[cmp.Or(tenant, spec.DefaultTenant)]
	if err != nil || limit.Stored == 0 {
		return limit, err
	}
	stored, err := svc.usage.stored(ctx, tenant)
	return limit, cmp.Or(err, overQuota(limit.Check(quota.Amounts{Stored: stored})))
}

// roomOf returns how many more bytes a tenant may store, by a new measure.
func (svc *quotaService) roomOf(ctx context.Context, tenant string) (int64, error) {
	all, err := svc.all(ctx)
	limit := all[cmp.Or(tenant, spec.DefaultTenant)]
	if err != nil || limit.Stored == 0 {
		return math.MaxInt64, err
	}
	if err := svc.usage.outdate(ctx, tenant); err != nil {
		return 0, err
	}
	stored, err := svc.usage.stored(ctx, tenant)
	return limit.Stored - stored, err
}

// admitActor refuses an actor that would take its tenant beyond the limits.
func admitActor(s leader.State, limit quota.Amounts, a spec.Actor) error {
	if limit.Actors == 0 && limit.Memory == 0 {
		return nil
	}
	use, _ := countActors(s, spec.Tenant(a.Name))
	if use.Actors++; !spec.IsWarm(a.Name) {
		use.Memory += a.Memory
	}
	return overQuota(limit.Check(use))
}

func overQuota(err error) error {
	if err == nil {
		return nil
	}
	return connect.NewError(connect.CodeResourceExhausted, err)
}

// AdmitLabel implements the API.
func (svc *quotaService) AdmitLabel(ctx context.Context, req *connect.Request[v1.AdmitLabelRequest]) (*connect.Response[v1.AdmitLabelResponse], error) {
	_, err := svc.admit(ctx, spec.Tenant(req.Msg.Name))
	return connect.NewResponse(&v1.AdmitLabelResponse{}), err
}
