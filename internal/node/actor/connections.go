package actor

import (
	"context"
	"os"

	"github.com/stet-run/stet/internal/engine/sockets"
)

// Carry has the [Instance.Cut] that follows keep the actor's connections to the outside.
// Call it after a Round, and then with nil before the Thaw.
func (in *parts) Carry(c *sockets.Carry) { in.tree.Carry(c) }

// Relay has all cuts note where the relayed connections stand. Call it before Open.
func (in *parts) Relay(r sockets.Relay) {
	if in.tree != nil {
		in.tree.Relay(r)
	}
}

// Arrived returns, once, the worker's ends of the connections that a restore has brought. The caller must close them.
func (in *parts) Arrived() []sockets.End { return in.tree.Arrived() }

// AwaitPause returns once no cut is under way that input from the network could spoil, or ctx has ended.
func (in *parts) AwaitPause(ctx context.Context) { in.tree.AwaitPause(ctx) }

// NetNS opens the actor's network namespace.
func (in *parts) NetNS() (*os.File, error) { return in.sandbox.NetNS() }
