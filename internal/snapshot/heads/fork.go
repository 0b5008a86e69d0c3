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
	pinned, err := t.pin(ctx, cur, generation, []string{newID})
	if err != nil {
		return Head{}, err
	}
	return t.ForkPinned(ctx, pinned, newID, actor)
}

// A Pinned is a generation that is kept for forks whose heads have yet to be written.
type Pinned struct {
	parent   Head
	source   Kept
	manifest format.Manifest
	// holder has their pins: the parent, or one of its relays.
	holder string
}

// PinForForks is the first half of [Table.Fork] for up to [DirectPins] new IDs, in as few swaps as for one. It must not be repeated for an ID.
func (t *Table) PinForForks(ctx context.Context, id string, generation uint64, newIDs []string) (Pinned, error) {
	cur, err := t.Existing(ctx, id)
	if err != nil {
		return Pinned{}, fmt.Errorf("pin: %w", err)
	}
	return t.pin(ctx, cur, generation, newIDs)
}

func (t *Table) pin(ctx context.Context, cur Tagged, generation uint64, newIDs []string) (p Pinned, err error) {
	if p.parent, p.source, p.holder, err = t.pinFor(ctx, cur, generation, newIDs); err != nil {
		return p, fmt.Errorf("pin: %w", err)
	}
	if p.manifest, err = t.packs.Manifest(ctx, p.source.Manifest); err != nil {
		return p, err
	}
	return p, t.checkSurvival(ctx, p.parent, p.source)
}

// ForkPinned is the second half of [Table.Fork], for one of the IDs that p was made for. It leaves the parent's head alone.
func (t *Table) ForkPinned(ctx context.Context, p Pinned, newID string, actor spec.Actor) (Head, error) {
	parent, source, holder, m := p.parent, p.source, p.holder, p.manifest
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

// pinFor pins a generation of cur for some children, and returns who holds their pins: cur or one of its relays.
func (t *Table) pinFor(ctx context.Context, cur Tagged, generation uint64, children []string) (_ Head, source Kept, holder string, err error) {
	child := children[0] // One swap pins all of them or none.
	if source, err = cur.restorable(generation); err == nil && !cur.HasPin(child) {
		for _, p := range slices.Backward(cur.Pins) {
			if p.Relayed() && p.Manifest == source.Manifest {
				if err := t.joinRelay(ctx, p, children); !errors.Is(err, errRelayClosed) {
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
		holders := children
		shared := len(children) > 1 || slices.ContainsFunc(h.Pins, func(p Pin) bool { return p.Manifest == source.Manifest })
		if shared && len(h.Pins)+len(children) > DirectPins {
			holders = []string{relay}
		}
		h.Pins, h.aside = append(h.Pins, newPins(holders, source.Manifest)...), true
		return nil
	})
	if err != nil || !cur.HasPin(relay) {
		return cur.Head, source, cur.ID, err
	}
	first := Head{ID: relay, State: Removed, Parent: cur.ID, Recovery: cur.Recovery, Pins: newPins(children, source.Manifest)}
	if h, err := t.Insert(ctx, first); err != nil && (!errors.Is(err, ErrExists) || !h.HasPin(child)) {
		return cur.Head, source, relay, err
	}
	return cur.Head, source, relay, nil
}

func newPins(children []string, manifest format.Ref) (pins []Pin) {
	for _, child := range children {
		pins = append(pins, Pin{Child: child, Manifest: manifest, At: wallclock.Now()})
	}
	return pins
}

// joinRelay adds children to the relay that has a pin. One that has had no children for an instant may have given that up.
func (t *Table) joinRelay(ctx context.Context, relay Pin, children []string) error {
	_, err := t.Update(ctx, relay.Child, func(h *Head, _ bool) error {
		switch {
		case h.HasPin(children[0]):
			return ErrDone
		case len(h.Pins) == 0 || len(h.Pins)+len(children) > RelayPins:
			return errRelayClosed
		}
		h.Pins = append(h.Pins, newPins(children, relay.Manifest)...)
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
