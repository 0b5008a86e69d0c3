package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/tunnel"
)

const workerTimeout = 5 * time.Second

// A place is one instance of an actor, with the tunnels that are kept alive to it.
type place struct {
	tunnel.Instance
	gateway *gateway
	// ctx ends, and with it every tunnel to it, when the instance is known to be gone.
	ctx  context.Context
	end  context.CancelFunc
	idle idleLines
	// trunks has a *trunkSlot for each trunk.
	trunks sync.Map
	// roster passes from each place of an actor to the next.
	roster *roster

	probing   singleflight.Group
	searching atomic.Bool
	confirmed atomic.Pointer[time.Time]
}

func (g *gateway) newPlace(ctx context.Context, at tunnel.Instance) *place {
	p := &place{Instance: at, gateway: g, roster: &roster{retention: g.retained.Share()}}
	p.ctx, p.end = context.WithCancel(ctx)
	return p
}

func (p *place) retire() { time.AfterFunc(tunnel.LastReplies, p.end) }

// probe asks whether the instance takes requests. A tunnel to a dead host looks
// like any idle one, and a request written to it could be neither answered nor sent again.
func (p *place) probe() <-chan singleflight.Result {
	return p.probing.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(p.ctx, workerTimeout)
		defer cancel()
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, p.ProbeURL(), nil)
		if err != nil {
			return nil, err
		}
		sent := time.Now()
		late := time.AfterFunc(searchEvery, p.search)
		defer late.Stop()
		res, err := p.gateway.probes.RoundTrip(req)
		if err != nil {
			p.gateway.doubt(p.Address)
			p.search()
			return nil, err
		}
		res.Body.Close()
		if res.StatusCode != http.StatusNoContent {
			p.follow(res.Header.Get(tunnel.MovedHeader))
			p.search()
			return nil, errors.New(res.Status)
		}
		p.confirmed.Store(&sent)
		return nil, nil
	})
}

// follow takes a worker's word for where its instance has moved. That is quicker than a controller's, and needs none.
func (p *place) follow(moved string) {
	next := &v1.Route{Id: p.ID}
	if _, err := fmt.Sscan(moved, &next.Epoch, &next.Address); err != nil || next.Epoch <= p.Epoch {
		return
	}
	g := p.gateway
	g.mu.Lock()
	defer g.mu.Unlock()
	if r := g.routes[p.ID]; r != nil && r.place == p {
		next.Tokens, next.Tenant = r.tokens, r.tenant
		g.applyLocked(g.ctx, next)
	}
}

// current reports whether the actor's route still leads here.
func (p *place) current() bool {
	r := p.gateway.route(p.ID)
	return r != nil && r.place == p
}

// fresh reports whether a request may begin without a probe.
func (p *place) fresh() bool {
	at := p.confirmed.Load()
	return at != nil && time.Since(*at) < tunnel.Fresh
}
