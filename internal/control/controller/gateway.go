package controller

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
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// gatewayKey keeps in the store where actors' URLs begin, for a leader that has lost its index while every gateway is away.
const gatewayKey = "access/gateway"

// gateway returns the one whose addresses users are given: that whose name comes first, if there is any.
func (t *term) gateway() member {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(t.members)) {
		if m := t.members[name]; m.Role == pki.Gateway {
			t.lastGateway = m.member
			break
		}
	}
	return t.lastGateway
}

// keepGateway reads the stored gateway, and then keeps that up to date until the term ends.
func (svc nodeService) keepGateway() {
	var stored member
	indexed := svc.gateway() != member{}
	if retry.Do(svc.ctx, again, time.Second, func() error { return svc.readJSON(svc.ctx, gatewayKey, &stored) }) != nil {
		return
	}
	if !indexed {
		svc.do(func(time.Duration) { svc.lastGateway = stored })
	}
	for ok := true; ok; ok = timers.Sleep(svc.ctx, time.Second) == nil {
		if m := svc.gateway(); m != stored && svc.writeJSON(svc.ctx, gatewayKey, m) == nil {
			stored = m
		}
	}
}

// readJSON decodes a small object of the store, and leaves value alone if there is none.
func (s *server) readJSON(ctx context.Context, key string, value any) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	data, _, err := s.store.Get(ctx, key)
	if errors.Is(err, blob.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

// writeJSON replaces one.
func (s *server) writeJSON(ctx context.Context, key string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, err = s.store.Put(ctx, key, data, blob.Condition{})
	return err
}
