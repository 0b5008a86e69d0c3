package leader

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/caller"
)

// gatewayGone is how long after its last word a gateway counts as ended.
const gatewayGone = 10 * time.Second

// Gateways knows which gateways' processes are alive. Goroutines may share it.
type Gateways struct {
	began   time.Time
	members *Members

	mu    sync.Mutex
	heard map[string]gatewayWord // By prefix.
}

// A gatewayWord is the last of one process.
type gatewayWord struct {
	node string
	at   time.Time
}

// NewGateways returns those of a term that begins.
func NewGateways(members *Members) *Gateways {
	return &Gateways{began: time.Now(), members: members, heard: map[string]gatewayWord{}}
}

// KeepGateway implements the API.
func (g *Gateways) KeepGateway(ctx context.Context, req *connect.Request[v1.KeepGatewayRequest]) (*connect.Response[v1.KeepGatewayResponse], error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.expireLocked()
	g.heard[req.Msg.Prefix] = gatewayWord{caller.Of(ctx).Node, time.Now()}
	return connect.NewResponse(&v1.KeepGatewayResponse{}), nil
}

// ListGateways implements the API.
func (g *Gateways) ListGateways(context.Context, *connect.Request[v1.ListGatewaysRequest]) (*connect.Response[v1.ListGatewaysResponse], error) {
	if time.Since(g.began) < gatewayGone {
		return nil, rpc.Errorf(connect.CodeFailedPrecondition, "the leader is too new to have heard every gateway")
	}
	missing := map[string]bool{}
	g.members.t.do(func(time.Duration) {
		for name, m := range g.members.known {
			if m.Role == pki.Gateway {
				missing[name] = true
			}
		}
	})
	g.mu.Lock()
	defer g.mu.Unlock()
	g.expireLocked()
	for _, word := range g.heard {
		delete(missing, word.node)
	}
	return connect.NewResponse(&v1.ListGatewaysResponse{Prefixes: slices.Collect(maps.Keys(g.heard)), Missing: len(missing) > 0}), nil
}

func (g *Gateways) expireLocked() {
	maps.DeleteFunc(g.heard, func(_ string, word gatewayWord) bool { return time.Since(word.at) > gatewayGone })
}
