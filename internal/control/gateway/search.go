package gateway

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// searchEvery spaces the searches for one instance's successor.
const searchEvery = 500 * time.Millisecond

// search has some worker read in the store where the actor is, if no controller would tell of a change.
func (p *place) search() {
	g := p.gateway
	if g.watching.Load() || p.searching.Swap(true) {
		return
	}
	time.AfterFunc(searchEvery, func() { p.searching.Store(false) })
	g.mu.RLock()
	workers := slices.AppendSeq([]string{p.Address}, maps.Keys(g.workers))
	g.mu.RUnlock()
	go func() {
		ctx, cancel := context.WithTimeout(p.ctx, workerTimeout)
		defer cancel()
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, tunnel.OwnerURL(workers[rand.N(len(workers))], p.ID), nil)
		if err != nil {
			return
		}
		if res, err := g.probes.RoundTrip(req); err == nil { // The requests that still wait search again.
			res.Body.Close()
			p.follow(res.Header.Get(tunnel.MovedHeader))
		}
	}()
}

// forgetWorkersLocked keeps only those that a route names now.
func (g *gateway) forgetWorkersLocked() {
	clear(g.workers)
	for _, r := range g.routes {
		if r.place != nil {
			g.workers[r.place.Address] = true
		}
	}
}
