package heads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A head with many pins passes further ones to relays, so that it stays small enough for a full store to swap.
// A relay is a tombstone that pins one generation for its children, just as a removed fork does for its own. Every release collects those.
const (
	DirectPins, RelayPins = 64, 1000
	relaySuffix           = "-relay"
)

// MaxPins keeps a head at about half of the 16 MiB that a full store still swaps.
const MaxPins = 40_000

// ErrTooManyForks means that an actor's head has no room for another pin.
var ErrTooManyForks = fmt.Errorf("forks share %d of its generations already: remove some, or fork one of them", MaxPins)

var errRelayClosed = errors.New("the relay takes no more pins")

// Fork makes a suspended actor that starts from a kept generation of another (0 for
// its newest) and shares that one's objects. It is safe to repeat.
func (t *Table) Fork(ctx context.Context, id string, generation uint64, newID string, actor spec.Actor) (Head, error) {
	cur, err := t.Existing(ctx, id)
	if err != nil {
		return Head{}, fmt.Errorf("pin: %w", err)
	}
	if len(cur.Pins) >= DirectPins || slices.ContainsFunc(cur.Pins, Pin.Relayed) { // A repetition's pin may be in any relay.
		switch h, err := t.Read(ctx, newID); {
		case err != nil:
			return Head{}, err
		case h.State != Removed && IsRelay(h.Parent) && cur.HasPin(h.Parent):
			return t.settleFork(ctx, h.Head, cur.Head)
		}
	}
	parent, source, holder, err := t.pinFor(ctx, cur, generation, newID)
	if err != nil {
		return Head{}, fmt.Errorf("pin: %w", err)
	}
	m, err := t.packs.Manifest(ctx, source.Manifest)
	if err == nil {
		err = t.checkSurvival(ctx, parent, source)
	}
	if err != nil {
		return Head{}, err
	}
	if m.State.KeyID != format.NoKey && !parent.Encrypted() { // Its keys went with its removal, after an earlier attempt had pinned it.
		if _, err := t.Get(ctx, newID); err != nil {
			return Head{}, err
		}
	}
	if parent.Has(source) { // A repetition may find only its pin.
		actor.Args = parent.CommandOf(source.Generation)
	}
	child := Head{ID: newID, Spec: actor, State: Suspended, Due: true, Parent: holder, Recovery: parent.Recovery, Needs: m.Needs, Footprint: m.Footprint, Generation: max(source.Generation, m.Generation) - 1}
	child.FirstName = cmp.Or(parent.FirstName, parent.Spec.Name)
	if from := spec.Tenant(parent.Spec.Name); from != spec.Tenant(actor.Name) {
		child.FirstName = spec.Qualify(from, spec.Bare(child.FirstName))
		source.Template = source.Template || parent.Spec.Shared
	}
	child.Push(Kept{CutAt: m.CutAt, Manifest: source.Manifest, Afresh: source.Afresh, Template: source.Template})
	if source.Afresh {
		child.Needs, child.Footprint.Memory = nil, 0
	}
	keys, err := t.packs.Cluster().Fork(newID, parent.ID, parent.Keys, m.Reads(source.Manifest))
	if err = cmp.Or(err, t.setKeys(&child, keys)); err != nil {
		return Head{}, err
	}
	h, err := t.Insert(ctx, child)
	if err == nil || errors.Is(err, ErrExists) && h.Parent == holder && h.State != Removed {
		return t.settleFork(ctx, h, parent)
	}
	return h, err
}

// pinFor pins a generation of cur for a child, and returns who holds that pin: cur or one of its relays.
func (t *Table) pinFor(ctx context.Context, cur Tagged, generation uint64, child string) (_ Head, source Kept, holder string, err error) {
	if source, err = cur.restorable(generation); err == nil && !cur.HasPin(child) {
		for _, p := range slices.Backward(cur.Pins) {
			if p.Relayed() && p.Manifest == source.Manifest {
				if err := t.joinRelay(ctx, p, child); !errors.Is(err, errRelayClosed) {
					return cur.Head, source, p.Child, err
				}
				break
			}
		}
	}
	relay := format.NewID() + relaySuffix
	cur, err = t.Swap(ctx, cur, nil, func(h *Head, _ bool) (err error) {
		if i := slices.IndexFunc(h.Pins, func(p Pin) bool { return p.Child == child || p.Child == relay }); i >= 0 {
			if source.Manifest != h.Pins[i].Manifest {
				source = Kept{Manifest: h.Pins[i].Manifest}
			}
			return ErrDone
		}
		if source, err = h.restorable(generation); err != nil {
			return err
		}
		if len(h.Pins) >= MaxPins {
			return ErrTooManyForks
		}
		pin := Pin{Child: child, Manifest: source.Manifest, At: wallclock.Now()}
		if len(h.Pins) >= DirectPins && slices.ContainsFunc(h.Pins, func(p Pin) bool { return p.Manifest == pin.Manifest }) {
			pin.Child = relay
		}
		h.Pins, h.aside = append(h.Pins, pin), true
		return nil
	})
	if err != nil || !cur.HasPin(relay) {
		return cur.Head, source, cur.ID, err
	}
	first := Head{ID: relay, State: Removed, Parent: cur.ID, Recovery: cur.Recovery, Pins: []Pin{{Child: child, Manifest: source.Manifest, At: wallclock.Now()}}}
	if h, err := t.Insert(ctx, first); err != nil && (!errors.Is(err, ErrExists) || !h.HasPin(child)) {
		return cur.Head, source, relay, err
	}
	return cur.Head, source, relay, nil
}

// joinRelay adds a child to the relay that has a pin. One that has had no children for an instant may have given that up.
func (t *Table) joinRelay(ctx context.Context, relay Pin, child string) error {
	_, err := t.Update(ctx, relay.Child, func(h *Head, _ bool) error {
		switch {
		case h.HasPin(child):
			return ErrDone
		case len(h.Pins) == 0 || len(h.Pins) >= RelayPins:
			return errRelayClosed
		}
		h.Pins = append(h.Pins, Pin{Child: child, Manifest: relay.Manifest, At: wallclock.Now()})
		return nil
	})
	if errors.Is(err, ErrNotFound) || errors.Is(err, format.ErrCorrupt) {
		return errRelayClosed
	}
	return err
}

// IsRelay reports whether an ID is that of a relay, and not of an actor.
func IsRelay(id string) bool { return strings.HasSuffix(id, relaySuffix) }

// Relayed reports whether the pin is held for a relay.
func (p Pin) Relayed() bool { return IsRelay(p.Child) }

// HasPin reports whether h itself keeps a generation for child.
func (h Head) HasPin(child string) bool {
	return slices.ContainsFunc(h.Pins, func(p Pin) bool { return p.Child == child })
}

// holdsPin reports whether parent has a pin for a fork, itself or through a relay.
func (t *Table) holdsPin(ctx context.Context, parent, child Head) (bool, error) {
	if parent.HasPin(child.ID) || !parent.HasPin(child.Parent) {
		return parent.HasPin(child.ID), nil
	}
	relay, err := t.Read(ctx, child.Parent)
	return relay.HasPin(child.ID), err
}
