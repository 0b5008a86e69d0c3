package rebuild

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/recovery"
	"github.com/stet-run/stet/internal/store/catalog"
)

// This file closes a store that the controllers have seen further on. See [recovery.Pulse].

// CloseIfAsked closes every group if the pulse asks for that. The request stays until all are closed, so a failure only makes it repeat.
func (svc *Service) CloseIfAsked() {
	ctx, key := svc.local.Ctx, svc.data.OwnKey(recovery.PulseKey)
	if !svc.local.Host.Report(svc.view.GroupOf(key)).Leads() {
		return
	}
	if o, _ := svc.data.Peek(key); string(o.Inline) != recovery.WentBack {
		return
	}
	if o, _ := svc.data.Get(ctx, key); string(o.Inline) != recovery.WentBack { // A replica that lags may show one that has been heeded.
		return
	}
	svc.local.Log.Error("closing all groups", "err", recovery.ErrWentBack)
	var closes errgroup.Group
	for g := range svc.view.Groups() {
		if svc.view.Standing(g) == g {
			closes.Go(func() error { return svc.data.Commit(ctx, g, catalog.Command{Op: catalog.Close}) })
		}
	}
	if closes.Wait() == nil {
		_ = svc.forgetPulse(ctx)
	}
}

// forgetPulse has the controllers take the store as it is.
func (svc *Service) forgetPulse(ctx context.Context) error {
	return svc.data.PutWord(ctx, recovery.PulseKey, recovery.Recovered)
}
