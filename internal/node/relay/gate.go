package relay

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// A gated socket passes nothing, not even its end, while its worker may not be heard.
type gated struct {
	*socket
	live func() bool
	// turn returns when the actor may be woken.
	turn func(context.Context)
}

func (g gated) Await(ctx context.Context, offset uint64) (uint64, error) {
	available, err := g.socket.Await(ctx, offset)
	if !g.live() && ctx.Err() == nil {
		return 0, errHalted
	}
	return available, err
}

func (g gated) Deliver(ctx context.Context, p []byte) error {
	g.turn(ctx)
	if !g.live() {
		return errHalted
	}
	return g.socket.Deliver(ctx, p)
}

func (g gated) Finish(ctx context.Context) error {
	g.turn(ctx)
	if !g.live() {
		return errHalted
	}
	return g.socket.Finish(ctx)
}

const (
	// maxHold is how long a reply waits for its checkpoint before the connection is reset, unless that is durable.
	maxHold = 2 * time.Minute
	// So that one checkpoint covers much, up to maxWide of an actor's connections get a wideBuffer, or a savedBuffer if each cut copies it.
	maxWide, wideBuffer, savedBuffer = 2, 16 << 20, 6 << 20
)

// A durable socket yields nothing, not even its end, that a failover could take back.
type durable struct {
	gated
	actor Actor
	// retained says that a gateway keeps the input for a failover, until the stream has ended.
	retained bool
	// limit is how long it waits for a checkpoint.
	limit time.Duration
	// widen gives the socket a wideBuffer, if it can have one. Buffer is its size until then.
	widen  func()
	buffer uint64
	// committed returns how far committed cuts have found the actor to have written, given that all moments before saved are.
	committed func(saved uint64) uint64
	// saved is the latest sighting that a checkpoint holds, and unsaved has the later ones.
	saved   sighting
	unsaved []sighting
	// savedBefore is a moment before which all are.
	savedBefore uint64
	// earliest is the least moment that a sighting counts for.
	earliest atomic.Uint64
	// held says that it is waiting for a checkpoint, and overdue that it was when a flush gave up.
	held, overdue atomic.Bool
}

// A sighting is how far the actor had written at some moment.
type sighting struct {
	available uint64
	end       error // nil while more may come
	moment    uint64
}

func (d *durable) Await(ctx context.Context, offset uint64) (uint64, error) {
	for d.saved.available <= offset && d.saved.end == nil {
		d.unsaved = slices.DeleteFunc(d.unsaved, func(s sighting) bool { return s.available <= offset && s.end == nil })
		if len(d.unsaved) == 0 {
			if err := d.look(ctx, offset); err != nil {
				return 0, err
			}
		}
		if committed := d.committed(d.savedBefore); committed > offset && d.unsaved[0].available > offset { // A cut has seen those sooner.
			return min(committed, d.unsaved[0].available), nil
		}
		if err := d.saveOldest(ctx); err != nil {
			return 0, err
		}
	}
	if d.saved.available > offset {
		return d.saved.available, nil
	}
	return d.saved.available, d.saved.end
}

// Deliver fails only once a checkpoint holds that the actor has closed its socket.
func (d *durable) Deliver(ctx context.Context, p []byte) error {
	return d.afterSaving(ctx, d.gated.Deliver(ctx, p))
}

// Finish returns, if the anchor retains the input, only once a checkpoint holds all of that. The anchor may then forget the stream.
func (d *durable) Finish(ctx context.Context) error {
	err := d.gated.Finish(ctx)
	if err == nil && d.retained && d.ending() != nil {
		return d.saveNow(ctx)
	}
	return d.afterSaving(ctx, err)
}

// afterSaving returns a reset only when a checkpoint holds its cause.
func (d *durable) afterSaving(ctx context.Context, err error) error {
	if errors.Is(err, tunnel.ErrReset) {
		return cmp.Or(d.saveNow(ctx), err)
	}
	return err
}

func (d *durable) saveNow(ctx context.Context) error {
	waiting, cancel := context.WithTimeout(ctx, d.limit)
	defer cancel()
	return d.unsavable(ctx, d.actor.SaveMoment(waiting, d.actor.Moment()))
}

// unsavable returns what becomes of the stream after a checkpoint's error. If the instance has ended, that is for its set to say.
func (d *durable) unsavable(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case !d.live():
		return errHalted
	}
	return tunnel.ErrReset
}

// look waits for the actor to get past offset, and notes that.
func (d *durable) look(ctx context.Context, offset uint64) error {
	available, err := d.gated.Await(ctx, offset)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, tunnel.ErrReset) || ctx.Err() != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	s := sighting{available, err, max(d.actor.Moment(), d.earliest.Load())}
	if last := len(d.unsaved) - 1; last >= 0 && d.unsaved[last].moment == s.moment {
		d.unsaved = d.unsaved[:last]
	}
	if d.unsaved = append(d.unsaved, s); available-d.saved.available > d.buffer/4 {
		d.widen()
	}
	return nil
}

// saveOldest waits for a checkpoint, and looks on meanwhile: what comes before its cut rides on it.
func (d *durable) saveOldest(ctx context.Context) error {
	d.held.Store(true)
	defer d.held.Store(false)
	waiting, saved := context.WithTimeout(ctx, d.limit)
	defer saved()
	result, moment := make(chan error, 1), d.unsaved[0].moment
	go func() {
		result <- d.actor.SaveMoment(waiting, moment)
		saved()
	}()
	for last := d.unsaved[len(d.unsaved)-1]; last.end == nil && d.look(waiting, last.available) == nil; {
		last = d.unsaved[len(d.unsaved)-1]
	}
	if err := <-result; err != nil {
		return d.unsavable(ctx, err)
	}
	d.saved, d.savedBefore, d.unsaved = d.unsaved[0], moment+1, d.unsaved[1:]
	return nil
}
