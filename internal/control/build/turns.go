package build

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// turns bounds what is under way, for each tenant and in all. The others wait, first come first served.
type turns struct {
	each    int64
	all     *semaphore.Weighted
	tenants sync.Map // From a tenant to its *semaphore.Weighted.
}

func newTurns(each, all int64) *turns { return &turns{each: each, all: semaphore.NewWeighted(all)} }

func (t *turns) enter(ctx context.Context, tenant string) (leave func(), _ error) {
	found, _ := t.tenants.LoadOrStore(tenant, semaphore.NewWeighted(t.each))
	own := found.(*semaphore.Weighted)
	if err := own.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	if err := t.all.Acquire(ctx, 1); err != nil {
		own.Release(1)
		return nil, context.Cause(ctx)
	}
	return func() { t.all.Release(1); own.Release(1) }, nil
}

// do calls f in its turn.
func (t *turns) do(ctx context.Context, tenant string, f func() error) error {
	leave, err := t.enter(ctx, tenant)
	if err != nil {
		return err
	}
	defer leave()
	return f()
}
