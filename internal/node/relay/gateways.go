package relay

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
)

var errGatewayGone = reason("its gateway has ended")

// watchGateways resets the connections whose gateway has ended while they had no session, as during a move or a restart.
// The leader cannot tell that from a gateway that is cut off, so durable ones ask gatewayMayReturn.
func (n *Node) watchGateways() {
	for before := map[*conn]*Set(nil); timers.Sleep(n.ctx, patience) == nil; {
		before = n.resetForsaken(before)
	}
}

// resetForsaken returns the connections that wait for a gateway. It asks about those that did so before.
func (n *Node) resetForsaken(before map[*conn]*Set) map[*conn]*Set {
	n.mu.Lock()
	sets := slices.Collect(maps.Keys(n.sets))
	n.mu.Unlock()
	waiting := map[*conn]*Set{}
	for _, s := range sets {
		for _, c := range s.list() {
			if c.Role == inbound && !c.durable && c.waiting.Load() && tunnel.GatewayOf(c.Stream) != "" && s.actor.Heard() {
				waiting[c] = s
			}
		}
	}
	if maps.DeleteFunc(before, func(c *conn, _ *Set) bool { return waiting[c] == nil }); len(before) == 0 {
		return waiting
	}
	ctx, cancel := context.WithTimeout(n.ctx, patience)
	defer cancel()
	alive, _, err := n.config.Gateways(ctx)
	for c, s := range before {
		s.mu.Lock()
		if err == nil && s.running && c.waiting.Load() && !slices.Contains(alive, tunnel.GatewayOf(c.Stream)) {
			c.stop(errGatewayGone)
		}
		s.mu.Unlock()
	}
	return waiting
}

// gatewayMayReturn reports whether the gateway of a waiting connection may only be cut off.
// It is not if it has long been in reach, or if each gateway of the cluster has another process, or if it has hung up and the leader does not hear it.
func (n *Node) gatewayMayReturn(ctx context.Context, c *conn, hungUp bool) bool {
	if at := c.passedOver.Load(); at != nil && time.Since(*at) > longPatience/4 || n.config.Gateways == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	alive, missing, err := n.config.Gateways(ctx)
	return !hungUp && (err != nil || missing) || slices.Contains(alive, tunnel.GatewayOf(c.Stream))
}

// passOverLocked tells the connections that wait for a gateway that it is in reach.
func (s *Set) passOverLocked(gateway string) {
	for _, c := range s.conns {
		if c.Role == inbound && c.waiting.Load() && tunnel.GatewayOf(c.Stream) == gateway {
			c.passedOver.CompareAndSwap(nil, new(time.Now()))
		}
	}
}
