package service

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/images"
)

// maxCharges keeps the charges small enough for a full store to take them. The smallest are left out.
const maxCharges = 20_000

// publishCharges tells the workers what each actor answers for while room is scarce, so that
// a tenant gets no more of the last of it with many actors than with one.
func (svc roomKeeper) publishCharges() {
	for rest := shedEvery; timers.Sleep(svc.term.Context(), rest) == nil; {
		began := time.Now()
		if svc.config.Repo.Room(svc.term.Context()) >= blob.Scarce {
			if err := svc.measureCharges(svc.term.Context()); err != nil && svc.term.Context().Err() == nil {
				slog.Warn("cannot tell which tenants fill the store", "error", err)
			}
		}
		rest = shedEvery + 4*time.Since(began)
	}
}

func (svc roomKeeper) measureCharges(ctx context.Context) error {
	if err := svc.term.Informed(ctx); err != nil {
		return err
	}
	tenants := map[string]bool{}
	svc.term.Read(func(s leader.State) {
		for v := range s.Actors("", "", true) {
			tenants[spec.Tenant(v.Spec.Name)] = true
		}
	})
	if len(tenants) == 1 { // It has nobody to leave room for.
		clear(tenants)
	}
	charges, listed := map[string]int64{}, 4*mostListed
	for tenant := range tenants {
		held, err := svc.usage.holdings(ctx, tenant, min(listed, mostListed))
		if err != nil {
			return err
		}
		listed -= len(held)
		maps.Copy(charges, chargesOf(held, images.Holder(tenant)))
	}
	holders := slices.SortedFunc(maps.Keys(charges), func(a, b string) int { return cmp.Compare(charges[b], charges[a]) })
	for _, holder := range holders[min(len(holders), maxCharges):] {
		delete(charges, holder)
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return svc.config.Repo.SetCharges(ctx, charges)
}

// chargesOf charges each of a tenant's holders with what all of them hold, none counted as larger than itself.
// So a small actor does not answer for a huge one beside it. New images answer for everything.
func chargesOf(held map[string]int64, images string) map[string]int64 {
	charges, smaller := map[string]int64{}, int64(0)
	for i, holder := range slices.SortedFunc(maps.Keys(held), func(a, b string) int { return cmp.Compare(held[a], held[b]) }) {
		charges[holder] = smaller + held[holder]*int64(len(held)-i)
		smaller += held[holder]
	}
	charges[images] = smaller
	return charges
}
