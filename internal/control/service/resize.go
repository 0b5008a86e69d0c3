package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/quota"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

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

// settledOrWaiting is [leader.Callable], and also takes an actor that runs nowhere and fails to start: it may be waiting for other limits.
func settledOrWaiting(v placement.View) (bool, error) {
	done, err := leader.Callable(v)
	return done || v.State == placement.StatePending && v.Holder == "" && v.Failures > 1 && !v.Unread, err
}

// finishResize applies the limits that an update has stored. An actor that has outgrown a lower one since its checkpoint gets its old one back.
func (svc updateService) finishResize(ctx context.Context, u *update) error {
	outgrown, err := svc.resize(ctx, u.id)
	v, _ := svc.term.Actor(u.id)
	if err != nil || !outgrown || u.lowered == 0 || v.Spec.Memory != u.req.MemoryBytes {
		return err
	}
	back := &update{term: u.term, repo: u.repo, id: u.id, by: feed.Itself, req: &v1.UpdateRequest{MemoryBytes: v.Spec.Memory + u.lowered}}
	svc.term.Read(func(leader.State) { back.Attempt = u.PartLocked("back") })
	if err = back.run(ctx); err == nil {
		_, err = svc.resize(ctx, u.id)
	}
	return cmp.Or(err, rpc.Errorf(connect.CodeFailedPrecondition,
		"%s has just grown, and does not fit in %d MiB of memory: it keeps its limit, and any other change stands", v.Spec.Name, v.Spec.Memory>>20))
}

// resizeTimeout bounds one call of a worker, whose disk may hang for longer than it keeps the actor.
const resizeTimeout = 10 * time.Second

// resize returns once no instance runs, or will begin to, with other limits than its head has, unless it has outgrown them.
func (svc updateService) resize(ctx context.Context, id string) (outgrown bool, _ error) {
	var retries request.Retrier
	for {
		v, err := svc.term.Await(ctx, id, settledOrWaiting)
		if err != nil || !leader.Serves(v) {
			return false, err
		}
		call, cancel := context.WithCancel(ctx)
		limit := time.AfterFunc(resizeTimeout, cancel) // A deadline would reach the worker, whose answer would then be final.
		res, err := svc.checkpoints.clients.Worker(v.Address).Resize(call, connect.NewRequest(&v1.ResizeRequest{Id: id}))
		limit.Stop()
		if cancel(); err == nil {
			return res.Msg.Outgrown, nil
		}
		if err := retries.After(ctx, err); err != nil {
			return false, err
		}
	}
}
