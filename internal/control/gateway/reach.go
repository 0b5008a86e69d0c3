package gateway

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
)

const (
	// A worker counts as unreachable once every try has failed for so long. A dead one has lost its actors by then.
	unreachableAfter = 8 * time.Second
	// After so long it may well be gone, and is tried no more unless a request fails again.
	forgetAfter = 10 * time.Minute
)

// reach finds out which workers this gateway cannot reach.
type reach struct {
	// ctx ends with the gateway.
	ctx context.Context
	mu  sync.Mutex
	// since has, by address, when each worker began to fail.
	since map[string]time.Time
}

// doubt has a worker tried each second until it answers.
func (g *gateway) doubt(address string) {
	r := &g.reach
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.since[address]; known {
		return
	}
	r.since[address] = time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(r.ctx, forgetAfter)
		defer cancel()
		for !g.reaches(ctx, address) && timers.Sleep(ctx, time.Second) == nil {
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.since, address)
	}()
}

// reaches asks about an instance that does not exist, as any answer will do.
func (g *gateway) reaches(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, workerTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, tunnel.Instance{Address: address, ID: "none"}.ProbeURL(), nil)
	if err != nil {
		return false
	}
	res, err := g.probes.RoundTrip(req)
	if err == nil {
		res.Body.Close()
	}
	return err == nil
}

func (r *reach) unreachable() (addresses []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for address, since := range r.since {
		if time.Since(since) > unreachableAfter {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
