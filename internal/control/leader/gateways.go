package leader

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
)

// gatewayGone is how long after its last word a gateway counts as ended.
const gatewayGone = 10 * time.Second

// Gateways knows which gateways' processes are alive. Goroutines may share it.
type Gateways struct {
	began time.Time

	mu    sync.Mutex
	heard map[string]time.Time
}

// NewGateways returns those of a term that begins.
func NewGateways() *Gateways { return &Gateways{began: time.Now(), heard: map[string]time.Time{}} }

// KeepGateway implements the API.
func (g *Gateways) KeepGateway(_ context.Context, req *connect.Request[v1.KeepGatewayRequest]) (*connect.Response[v1.KeepGatewayResponse], error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.expireLocked()
	g.heard[req.Msg.Prefix] = time.Now()
	return connect.NewResponse(&v1.KeepGatewayResponse{}), nil
}

// ListGateways implements the API.
func (g *Gateways) ListGateways(context.Context, *connect.Request[v1.ListGatewaysRequest]) (*connect.Response[v1.ListGatewaysResponse], error) {
	if time.Since(g.began) < gatewayGone {
		return nil, rpc.Errorf(connect.CodeFailedPrecondition, "the leader is too new to have heard every gateway")
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.expireLocked()
	return connect.NewResponse(&v1.ListGatewaysResponse{Prefixes: slices.Collect(maps.Keys(g.heard))}), nil
}

func (g *Gateways) expireLocked() {
	maps.DeleteFunc(g.heard, func(_ string, at time.Time) bool { return time.Since(at) > gatewayGone })
}
