package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/quota"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// checkControls refuses what a node of version 4 would drop.
func checkControls(t *leader.Term, what string) error { return checkVersion(t, version.Controls, what) }

// checkVersion refuses what the cluster is too old for.
func checkVersion(t *leader.Term, least version.Version, what string) (err error) {
	t.Read(func(s leader.State) {
		if s.Version() < least {
			err = rpc.Errorf(connect.CodeFailedPrecondition, "%s needs every node to be of this release: finish the upgrade", what)
		}
	})
	return err
}

// checkFits refuses a limit on memory that is too low for an actor which holds so much, unless it has held that under no higher one.
func checkFits(what string, held, under, limit int64) error {
	if least := spec.MemoryFor(held); limit < min(least, under) {
		return rpc.Errorf(connect.CodeFailedPrecondition, "%s holds %d MiB, which does not fit in %d MiB of memory: give it at least %d MiB", what, held>>20, limit>>20, (min(least, under)-1)>>20+1)
	}
	return nil
}

// checkGenerationFits is checkFits for one of h's, or with 0 its newest. Whoever uses one that cannot be read finds that out.
func checkGenerationFits(ctx context.Context, repo *snapshot.Repo, h heads.Head, generation uint64, limit int64) error {
	generation = cmp.Or(generation, h.Generation)
	i := slices.IndexFunc(h.Kept, func(k heads.Kept) bool { return k.Generation == generation && !k.Afresh })
	if i < 0 {
		return nil
	}
	size := h.Footprint
	if generation != h.Generation {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		m, _ := repo.Packs.Manifest(ctx, h.Kept[i].Manifest)
		size = m.Footprint
	}
	return checkFits(fmt.Sprintf("generation %d of %s", generation, h.Spec.Name), size.Memory, cmp.Or(size.Limit, h.Spec.Memory), limit)
}

// admitGrowth refuses more memory that would take an actor's tenant beyond its limit.
func admitGrowth(s leader.State, limit quota.Amounts, name string, growth int64) error {
	if growth <= 0 || limit.Memory == 0 {
		return nil
	}
	use, _ := countActors(s, spec.Tenant(name))
	return overQuota(limit.Check(quota.Amounts{Memory: use.Memory + growth}))
}

// resize returns once no instance runs, or will begin to, with other limits than its head has.
func (svc updateService) resize(ctx context.Context, id string) error {
	var retries request.Retrier
	for {
		v, err := svc.term.Watch(ctx, id, func(v placement.View) (bool, error) {
			done, err := leader.Settled(v)
			return done || v.State == placement.StatePending && v.Holder == "" && v.Failures > 1, err // It may be waiting for this.
		})
		if err != nil || v.State != placement.StateRunning {
			return err
		}
		if _, err = svc.checkpoints.clients.Worker(v.Address).Resize(ctx, connect.NewRequest(&v1.ResizeRequest{Id: id})); err == nil {
			return nil
		}
		if err := retries.After(ctx, err); err != nil {
			return err
		}
	}
}
