package actor

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// This file keeps the last of the store's room from the tenants that are beyond their quota. No checkpoint waits for the leader's word on that.

const quotaPoll = 2 * time.Second

// overdrafts is what a host knows of the tenants whose actors it has saved. The zero value knows none.
type overdrafts struct {
	mu sync.Mutex
	// actors has the name of one actor of each tenant.
	actors   map[string]string
	refusals map[string]error
}

// refusal returns why an actor may not be saved at present, if it may not.
func (o *overdrafts) refusal(actor string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.actors == nil {
		o.actors = map[string]string{}
	}
	o.actors[spec.Tenant(actor)] = actor
	return o.refusals[spec.Tenant(actor)]
}

// watchQuotas returns when the host is closed.
func (h *Host) watchQuotas() {
	for o := &h.overdrafts; h.config.AdmitLabel != nil && timers.Sleep(h.ctx, quotaPoll) == nil; {
		o.mu.Lock()
		actors := maps.Clone(o.actors)
		o.mu.Unlock()
		refusals := map[string]error{}
		if len(actors) > 0 && h.repo.Room(h.ctx) >= blob.Scarce {
			var asks errgroup.Group
			asks.SetLimit(8)
			for tenant, actor := range actors {
				asks.Go(func() error {
					if err := h.config.AdmitLabel(h.ctx, actor); err != nil {
						o.mu.Lock()
						defer o.mu.Unlock()
						refusals[tenant] = fmt.Errorf("the store is nearly full, and keeps its room for tenants within their quota: %s", err.Error())
					}
					return nil
				})
			}
			_ = asks.Wait()
		}
		o.mu.Lock()
		o.refusals = refusals
		o.mu.Unlock()
	}
}
