package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/wallclock"
)

// A head with many pins passes further ones to relays, so that it stays small enough for a full store to swap.
// A relay is a tombstone that pins one generation for its children, just as a removed fork does for its own. Every release collects those.
const (
	directPins, relayPins = 64, 1000
	relaySuffix           = "-relay"
)

// maxPins keeps a head at about half of the 16 MiB that a full store still swaps.
const maxPins = 40_000

// ErrTooManyForks means that an actor's head has no room for another pin.
var ErrTooManyForks = fmt.Errorf("forks share %d of its generations already: remove some, or fork one of them", maxPins)

var errRelayClosed = errors.New("the relay takes no more pins")

// Fork makes a suspended actor that starts from a kept generation of another (0 for
// its newest) and shares that one's objects. It is safe to repeat.
func (r *Repo) Fork(ctx context.Context, id string, generation uint64, newID string, actor spec.Actor) (Head, error) {
	cur, err := r.existing(ctx, id)
	if err != nil {
		return Head{}, fmt.Errorf("pin: %w", err)
	}
	if len(cur.Pins) >= directPins || slices.ContainsFunc(cur.Pins, Pin.relayed) { // A repetition's pin may be in any relay.
		switch h, err := r.read(ctx, newID); {
		case err != nil:
			return Head{}, err
		case h.State != Removed && isRelay(h.Parent) && cur.pins(h.Parent):
			return r.settleFork(ctx, h.Head, cur.Head)
		}
	}
	parent, source, holder, err := r.pinFor(ctx, cur, generation, newID)
	if err != nil {
		return Head{}, fmt.Errorf("pin: %w", err)
	}
	m, err := r.manifest(ctx, source.Manifest)
	if err == nil {
		err = r.checkSurvival(ctx, parent, source)
	}
	if err != nil {
		return Head{}, err
	}
	child := Head{ID: newID, Spec: actor, State: Suspended, Due: true, Parent: holder, Recovery: parent.Recovery, Needs: m.Needs, Footprint: m.Footprint, Generation: max(source.Generation, m.Generation) - 1}
	child.FirstName = cmp.Or(parent.FirstName, parent.Spec.Name)
	child.push(Kept{CutAt: m.CutAt, Manifest: source.Manifest})
	h, err := r.create(ctx, child)
	if err == nil || errors.Is(err, ErrExists) && h.Parent == holder && h.State != Removed {
		return r.settleFork(ctx, h, parent)
	}
	return h, err
}

// pinFor pins a generation of cur for a child, and returns who holds that pin: cur or one of its relays.
func (r *Repo) pinFor(ctx context.Context, cur tagged, generation uint64, child string) (_ Head, source Kept, holder string, err error) {
	if source, err = cur.restorable(generation); err == nil && !cur.pins(child) {
		for _, p := range slices.Backward(cur.Pins) {
			if p.relayed() && p.Manifest == source.Manifest {
				if err := r.joinRelay(ctx, p, child); !errors.Is(err, errRelayClosed) {
					return cur.Head, source, p.Child, err
				}
				break
			}
		}
	}
	relay := NewID() + relaySuffix
	cur, err = r.swap(ctx, cur, nil, func(h *Head, _ bool) (err error) {
		if i := slices.IndexFunc(h.Pins, func(p Pin) bool { return p.Child == child || p.Child == relay }); i >= 0 {
			if source.Manifest != h.Pins[i].Manifest {
				source = Kept{Manifest: h.Pins[i].Manifest}
			}
			return errDone
		}
		if source, err = h.restorable(generation); err != nil {
			return err
		}
		if len(h.Pins) >= maxPins {
			return ErrTooManyForks
		}
		pin := Pin{Child: child, Manifest: source.Manifest, At: wallclock.Now()}
		if len(h.Pins) >= directPins && slices.ContainsFunc(h.Pins, func(p Pin) bool { return p.Manifest == pin.Manifest }) {
			pin.Child = relay
		}
		h.Pins, h.aside = append(h.Pins, pin), true
		return nil
	})
	if err != nil || !cur.pins(relay) {
		return cur.Head, source, cur.ID, err
	}
	first := Head{ID: relay, State: Removed, Parent: cur.ID, Recovery: cur.Recovery, Pins: []Pin{{Child: child, Manifest: source.Manifest, At: wallclock.Now()}}}
	if h, err := r.create(ctx, first); err != nil && (!errors.Is(err, ErrExists) || !h.pins(child)) {
		return cur.Head, source, relay, err
	}
	return cur.Head, source, relay, nil
}

// joinRelay adds a child to the relay that has a pin. One that has had no children for an instant may have given that up.
func (r *Repo) joinRelay(ctx context.Context, relay Pin, child string) error {
	_, err := r.update(ctx, relay.Child, func(h *Head, _ bool) error {
		switch {
		case h.pins(child):
			return errDone
		case len(h.Pins) == 0 || len(h.Pins) >= relayPins:
			return errRelayClosed
		}
		h.Pins = append(h.Pins, Pin{Child: child, Manifest: relay.Manifest, At: wallclock.Now()})
		return nil
	})
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) {
		return errRelayClosed
	}
	return err
}

func isRelay(id string) bool { return strings.HasSuffix(id, relaySuffix) }

func (p Pin) relayed() bool { return isRelay(p.Child) }

func (h Head) pins(child string) bool {
	return slices.ContainsFunc(h.Pins, func(p Pin) bool { return p.Child == child })
}

// holdsPin reports whether parent has a pin for a fork, itself or through a relay.
func (r *Repo) holdsPin(ctx context.Context, parent, child Head) (bool, error) {
	if parent.pins(child.ID) || !parent.pins(child.Parent) {
		return parent.pins(child.ID), nil
	}
	relay, err := r.read(ctx, child.Parent)
	return relay.pins(child.ID), err
}
