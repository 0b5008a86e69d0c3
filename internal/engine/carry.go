package engine

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/sockets"
)

// Carry has the cuts that follow keep the connections to the outside, until it is called with nil.
// No cut may be under way.
func (t *Tree) Carry(c *sockets.Carry) { t.files.Network().Carry = c }

// Relay has all cuts note where the relayed connections stand. No cut may be under way.
func (t *Tree) Relay(r sockets.Relay) { t.files.Network().Relay = r }

// Receive has the restore that follows bring back the connections that its cut has saved: see [sockets.Arrival].
// Of the restores of one cut that are for no failover, at most one may ever run. Unless Arrived takes the connections, they end with ctx.
func (t *Tree) Receive(ctx context.Context, failover bool) {
	arrivals := make(chan []sockets.End, 1)
	t.files.Network().Arrivals = arrivals
	t.files.Network().Arrive = &sockets.Arrival{Failover: failover, Take: func(ends []sockets.End) {
		arrivals <- ends
		context.AfterFunc(ctx, func() {
			for _, e := range t.Arrived() {
				unix.Close(e.FD)
			}
		})
	}}
}

// Arrived returns, once, the worker's ends of the connections that a restore has brought. The caller must close them.
func (t *Tree) Arrived() []sockets.End {
	select {
	case ends := <-t.files.Network().Arrivals:
		return ends
	default:
		return nil
	}
}
