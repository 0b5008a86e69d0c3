package actor

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/restore"
)

// Carry has the [Instance.Cut] that follows keep the actor's connections to the outside.
// Call it after Depart, and then with nil before the Thaw.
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

// receiveConnections prepares the restore that follows for them.
func (in *parts) receiveConnections(plan life.Plan, kind restore.Connections) {
	if kind == restore.Foreign {
		return
	}
	in.tree.Continue()
	if kind != restore.Ended && !in.host.blamed(plan) {
		in.tree.Receive(in.ctx, kind == restore.Replayed)
	}
}

// durableTries is how many restores of a generation must fail before its durable connections are given up. One may fail by chance.
const durableTries = 3

// blameConnections has later restores of a generation reset them, if they may be why this one has failed. No actor is stuck for them.
func (in *parts) blameConnections(plan life.Plan, err error) {
	if failed, manifest := &in.host.unconnectable, plan.From.Manifest; errors.Is(err, sockets.ErrRelayed) && in.ctx.Err() == nil {
		count, _ := failed.LoadOrStore(manifest, new(atomic.Int32))
		count.(*atomic.Int32).Add(1)
		time.AfterFunc(time.Hour, func() { failed.Delete(manifest) })
	}
}

func (h *Host) blamed(plan life.Plan) bool {
	count, failed := h.unconnectable.Load(plan.From.Manifest)
	return failed && (!plan.Head.Spec.DurableConnections || count.(*atomic.Int32).Load() >= durableTries)
}
