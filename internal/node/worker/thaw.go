package worker

import (
	"context"

	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// Calls, gateways and reports find an instance only once it is published, and its relayed connections pass nothing until they are
// started. So an instance that runs unheard is, to the rest of the worker, the same as a frozen copy.

// thaw lets an instance run, and be heard while the lease that head names lasts.
func (l *lives) thaw(ctx context.Context, r *running, head heads.Head) error {
	r.Carry(nil)
	r.inherit(ctx, head)
	if err := r.Thaw(ctx, head); err != nil {
		return err
	}
	l.startConnections(r, head)
	l.publish(r, head)
	return nil
}

// ThawUnheard first ends the connections that are lost whatever becomes of the instance.
func (r *running) ThawUnheard(ctx context.Context, head heads.Head, from heads.Kept) error {
	r.connections.DropDoomed(ctx)
	return r.Instance.ThawUnheard(ctx, head, from)
}

// hear is thaw for an instance that runs unheard. Head has the generation that it began from.
func (l *lives) hear(ctx context.Context, r *running, head heads.Head) error {
	err := r.Hear(ctx, head, func() {
		r.inherit(ctx, head)
		l.startConnections(r, head)
	})
	if err == nil {
		l.publish(r, head)
	}
	return err
}

// inherit takes over from the earlier instances, whose connections are judged and whose anchors then shut them out.
func (r *running) inherit(ctx context.Context, head heads.Head) {
	r.losses.Store(&head.Losses)
	if after, ok := unsavedAfter(head); ok && !r.described.Load() {
		r.connections.Replay(after)
	}
	r.connections.Adopt(ctx)
}

func (l *lives) startConnections(r *running, head heads.Head) {
	if t := l.worker.currentTenure(); t.lease == head.Owner.Lease { // Otherwise the head is about to be swapped again.
		r.tenure.Store(t)
	}
	r.connections.Start()
}

func (l *lives) publish(r *running, head heads.Head) {
	r.phase.Store(open)
	r.lastLoss.Store(wire.LastLoss(head))
	r.described.Store(true)
	l.worker.adopt(r)
}
