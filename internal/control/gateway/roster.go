package gateway

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// A roster has the names of this gateway's streams to one actor, and the room for their input.
type roster struct {
	retention *tunnel.Retention
	// onlyHTTP2 has the numbers of the ports that have answered HTTP/1 with a frame of HTTP/2.
	onlyHTTP2 sync.Map

	mu      sync.Mutex
	streams map[string]bool
}

func (r *roster) add(stream string) (remove func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.streams == nil {
		r.streams = map[string]bool{}
	}
	r.streams[stream] = true
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.streams, stream)
	}
}

func (r *roster) list() (streams []string, ever bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.streams)), r.streams != nil
}

// succeed tells a new instance which streams are left, so that its program waits on no other.
// If that has come of a failover, they leave the old place at once, as no last reply will come from there.
func (p *place) succeed(old *place) {
	ctx, cancel := context.WithTimeout(p.ctx, workerTimeout)
	defer cancel()
	streams, ever := p.roster.list()
	for began := time.Now(); ever; {
		status, err := p.Post(ctx, p.gateway.probes, tunnel.HeldPattern, tunnel.Held{Prefix: p.gateway.prefix, Streams: streams})
		if status == http.StatusResetContent {
			old.end()
		}
		if err == nil && status != http.StatusServiceUnavailable || timers.Sleep(ctx, retryDelay(time.Since(began))) != nil {
			return
		}
	}
}

// keepStreams keeps telling the leader that workers should wait for this gateway's streams.
func (g *gateway) keepStreams(ctx context.Context) {
	leader := stetv1connect.NewGatewayServiceClient(g.controllers, rpc.ControllersURL)
	for timers.Sleep(ctx, time.Second) == nil {
		call, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, _ = leader.KeepGateway(call, connect.NewRequest(&v1.KeepGatewayRequest{Prefix: g.prefix})) // The next may arrive.
		cancel()
	}
}
