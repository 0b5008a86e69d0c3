package data

import (
	"context"
	"errors"

	"github.com/stet-run/stet/internal/snapshot/recovery"
	"github.com/stet-run/stet/internal/store/catalog"
)

// inheritGuard gives a group that was split off after the last recovery that recovery's guard. See [recovery.Service.Guard].
// A later recovery raises the guards of all groups that exist, so once is enough.
func (svc *Service) inheritGuard(ctx context.Context, guard string) error {
	r := svc.view.Roster()
	group := catalog.GroupOf(guard, len(r.Placement)) // Clients name a child's guard also while its parent still has the keys.
	span := catalog.Span{Group: group, Groups: len(r.Placement)}
	if _, done := svc.guarded.Load(span); done || r.Splits == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, FirstTry)
	defer cancel()
	first, err := svc.Get(ctx, svc.OwnKey(recovery.GuardKey(func(string) bool { return true })))
	if err == nil {
		own := recovery.GuardKey(func(name string) bool { return catalog.GroupOf(svc.OwnKey(name), span.Groups) == group })
		err = svc.Do(ctx, catalog.Command{Op: catalog.Put, Key: svc.OwnKey(own), Object: first, Condition: catalog.Condition{Absent: true}})
	}
	if err != nil && !errors.Is(err, catalog.ErrNotFound) && !errors.Is(err, catalog.ErrPrecondition) {
		return err
	}
	svc.guarded.Store(span, true)
	return nil
}
