package actor

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/life"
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

// receiveConnections has the restore that follows keep them, if it is for a move or a failover.
// Durable ones also outlast a suspension that nobody has asked for. A fork or an import never gets those of its source.
func (in *parts) receiveConnections(plan life.Plan) {
	if head, from := plan.Head, plan.From.Generation; head.Borrowed() && from == head.Generation || head.RollbackID != 0 && from <= head.Generation {
		return
	}
	in.tree.Continue()
	unasked := plan.Due && plan.Head.Spec.DurableConnections
	if !in.host.blamed(plan) && (plan.Why != life.Resume || unasked) {
		in.tree.Receive(in.ctx, unasked || plan.Why == life.Recovery || plan.Head.Abandoned && plan.From.Generation == plan.Head.Generation)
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
