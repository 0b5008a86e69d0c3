package leader

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// gatewayKey keeps in the store where actors' URLs begin, for a leader that has lost its index while every gateway is away.
const gatewayKey = "access/gateway"

// Gateway returns the one whose addresses users are given: that whose name comes first, if there is any.
func (ms *Members) Gateway() index.Member {
	ms.t.mu.Lock()
	defer ms.t.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(ms.known)) {
		if m := ms.known[name]; m.Role == pki.Gateway {
			ms.lastGateway = m.Member
			break
		}
	}
	return ms.lastGateway
}

// keepGateway reads the stored gateway, and then keeps that up to date until the term ends.
func (ms *Members) keepGateway() {
	var stored index.Member
	indexed := ms.Gateway() != index.Member{}
	if retry.Do(ms.t.ctx, again, time.Second, func() error { return ms.readJSON(ms.t.ctx, gatewayKey, &stored) }) != nil {
		return
	}
	if !indexed {
		ms.t.do(func(time.Duration) { ms.lastGateway = stored })
	}
	for ok := true; ok; ok = timers.Sleep(ms.t.ctx, time.Second) == nil {
		if m := ms.Gateway(); m != stored && ms.writeJSON(ms.t.ctx, gatewayKey, m) == nil {
			stored = m
		}
	}
}

// readJSON decodes a small object of the store, and leaves value alone if there is none.
func (ms *Members) readJSON(ctx context.Context, key string, value any) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	data, _, err := ms.t.config.Store.Get(ctx, key)
	if errors.Is(err, blob.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

// writeJSON replaces one.
func (ms *Members) writeJSON(ctx context.Context, key string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, err = ms.t.config.Store.Put(ctx, key, data, blob.Condition{})
	return err
}

// AwaitGateway lets a leader that has lost its index hear of the gateway for an actor's URLs, which announces itself.
func (ms *Members) AwaitGateway(ctx context.Context, v placement.View) error {
	for len(v.Spec.Ports) > 0 && ms.Gateway().Address == "" && time.Since(ms.t.start) < Present {
		if err := timers.Sleep(ctx, again); err != nil {
			return err
		}
	}
	return nil
}
