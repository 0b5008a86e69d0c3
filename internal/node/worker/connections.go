package worker

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/relay"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A cutter is an [Instance] whose cuts stop real processes.
type cutter interface {
	save.Protector
	AwaitPause(context.Context)
	AwaitSaved(context.Context, actor.Moment) (actor.Moment, error)
	Called()
	Relay(sockets.Relay)
	Strand(netip.AddrPort)
	AwaitReceipts(context.Context)
	SetFilesAside(ctx context.Context, patience time.Duration) error
	MeterRelay(func() (sent, received uint64))
}

var _ cutter = (*actor.Instance)(nil)

// AwaitPause implements relay.Actor.
func (r *running) AwaitPause(ctx context.Context) {
	if in, ok := r.Instance.(cutter); ok {
		in.AwaitPause(ctx)
	}
}

// Strand implements relay.Actor.
func (r *running) Strand(remote netip.AddrPort) {
	if in, ok := r.Instance.(cutter); ok {
		in.Strand(remote)
	}
}

// Protector implements relay.Actor.
func (r *running) Protector() save.Protector {
	if in, ok := r.Instance.(cutter); ok && r.Spec().Sooner && !r.browsed {
		return in
	}
	return nil
}

// AwaitSaved implements relay.Actor.
func (r *running) AwaitSaved(ctx context.Context, saved *uint64) error {
	in, ok := r.Instance.(cutter)
	if !ok {
		return errors.ErrUnsupported
	}
	m, err := in.AwaitSaved(ctx, actor.Moment(*saved))
	*saved = uint64(m)
	return err
}

// connect gives an instance its set of connections.
func (w *worker) connect(r *running) {
	hold := relay.HoldNone
	if s := r.Spec(); s.DurableConnections {
		hold, r.held = relay.HoldAll, true
	} else if s.DurableReplies {
		hold = relay.HoldReplies
	}
	r.connections = w.relay.NewSet(r.ID(), r.epoch, r, hold, r.Arrived())
	if in, ok := r.Instance.(cutter); ok {
		in.Relay(r.connections)
		in.MeterRelay(r.connections.Traffic)
	}
}

// unsavedAfter returns the last epoch before an actor was made, restarted or rolled back, if it has committed nothing since.
func unsavedAfter(head heads.Head) (epoch uint64, ok bool) {
	if head.RollbackID == 0 {
		return 0, head.Generation == 0 || head.Borrowed()
	}
	wish, ok := head.Wish(head.RollbackID)
	return wish.Epoch, ok
}

// release returns once what has been seen of the instance so far may be shown.
func (r *running) release(ctx context.Context) error {
	if !r.held {
		return nil
	}
	return r.Save(ctx, r.Now())
}

// mayFailOver reports whether an actor may go on from its last generation, once its instance has ended for that cause.
func mayFailOver(cause error) bool {
	_, exited := errors.AsType[*life.ExitError](cause)
	return !exited && !errors.Is(cause, life.ErrHandedOver)
}
