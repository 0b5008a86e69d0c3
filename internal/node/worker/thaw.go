package worker

import (
	"context"
	"log/slog"
	"sync"
	"time"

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

// askPatience is how long an unheard actor may wait for an answer from the outside. Its clocks cannot be stopped,
// and resolvers and many clients give up after five seconds. See journal/unheard-instances.md.
const askPatience = 2 * time.Second

// thawUnheard lets an instance run from an uncommitted cut, and tells the machine if it then waits too long for the outside.
func (l *lives) thawUnheard(ctx context.Context, r *running, head heads.Head, from heads.Kept) error {
	waits := sync.OnceFunc(func() {
		time.AfterFunc(askPatience, func() {
			l.tellOf(r, func(now time.Duration) {
				if l.node.Impatient(now, r.ID()) {
					slog.Info("an unheard actor needs its network, and will run again once its cut is committed", "actor", r.ID())
				}
			})
		})
	})
	r.connections.DropDoomed(ctx)
	r.connections.WatchRequests(waits)
	return r.ThawUnheard(ctx, head, from, waits)
}

// hear is thaw for an instance that runs unheard. Head has the generation that it began from.
func (l *lives) hear(ctx context.Context, r *running, head heads.Head) error {
	err := r.Hear(head, func() {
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
