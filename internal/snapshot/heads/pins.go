package heads

import (
	"context"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// A Pin keeps a generation's objects for a fork.
type Pin struct {
	Child    string     `json:"child"`
	Manifest format.Ref `json:"manifest"`
	At       time.Time  `json:"at"`
	// Unread has a bit for each key that the manifest reads, in their order. It is set once neither the child nor
	// any fork of that can read the key again. A build that drops it only keeps more.
	Unread []byte `json:"unread,omitempty"`
}

// reads returns those of its manifest's keys that the child may still read.
func (p Pin) reads(all []string) (keys []string) {
	if len(p.Unread) == 0 {
		return all
	}
	for i, key := range ordered(all) {
		if i/8 >= len(p.Unread) || p.Unread[i/8]>>(i%8)&1 == 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

// Narrowed returns the pin without those of its manifest's keys that are not needed.
func (p Pin) Narrowed(all []string, needed map[string]bool) Pin {
	all = ordered(all)
	unread := make([]byte, (len(all)+7)/8)
	copy(unread, p.Unread)
	for i, key := range all {
		if !needed[key] {
			unread[i/8] |= 1 << (i % 8)
			p.Unread = unread
		}
	}
	return p
}

func ordered(keys []string) []string { return slices.Compact(slices.Sorted(slices.Values(keys))) }

// NeededKeys returns the keys that h keeps, given what its manifests reach.
func (h Head) NeededKeys(reached map[format.Ref][]string) map[string]bool {
	needed, whole := map[string]bool{}, map[format.Ref]bool{}
	add := func(keys []string) {
		for _, key := range keys {
			needed[key] = true
		}
	}
	for _, k := range h.Kept {
		add(reached[k.Manifest])
	}
	for _, p := range h.Pins {
		if all := reached[p.Manifest]; all != nil && !whole[p.Manifest] {
			add(p.reads(all))
			needed[p.Manifest.Key], whole[p.Manifest] = true, len(p.Unread) == 0
		}
	}
	return needed
}

// OnlyPassesOn reports whether h is a removed fork with one fork, which reads nothing of h's own. It returns what that reads.
func (h Head) OnlyPassesOn(reached map[format.Ref][]string) ([]string, bool) {
	if len(h.Pins) != 1 || len(h.Pins[0].Unread) == 0 {
		return nil, false
	}
	keys := h.Pins[0].reads(reached[h.Pins[0].Manifest])
	return keys, !slices.ContainsFunc(keys, func(key string) bool { return format.OwnerOf(key) == h.ID })
}

// Unpin is an [Edit].
func (h *Head) Unpin(child string) error {
	if !h.HasPin(child) {
		return ErrDone
	}
	h.Pins = slices.DeleteFunc(h.Pins, func(p Pin) bool { return p.Child == child })
	return nil
}

// A PinChecker finds what one fork reads of its ancestors without a pin. One goroutine at a time may use it.
type PinChecker struct {
	table *Table
	// pinned has keys that their owners are known to keep for the actor.
	pinned map[string]bool
}

// NewPinChecker returns a checker that knows of no pin yet.
func (t *Table) NewPinChecker() *PinChecker { return &PinChecker{table: t, pinned: map[string]bool{}} }

// Unpinned returns those of the keys that are an ancestor's, and that its collection may delete. It counts a pin that is
// passed up the line of parents, or that a key's owner has for one of that line. Others, which a recovery can leave, may end.
func (c *PinChecker) Unpinned(ctx context.Context, h Head, keys []string) ([]string, error) {
	settled := func(key string) bool { return format.OwnerOf(key) == h.ID || c.pinned[key] }
	// A pin holds while its fork needs it: the actor itself, or an ancestor whose own pins have the key.
	holders := map[string]func(key string) bool{h.ID: func(string) bool { return true }}
	for child := h; child.Parent != "" && holders[child.Parent] == nil; {
		if keys = slices.DeleteFunc(keys, settled); len(keys) == 0 {
			return nil, nil
		}
		parent, kept, err := c.readPins(ctx, child.Parent, child.ID, holders)
		if err != nil {
			return nil, err
		}
		holders[child.Parent] = func(key string) bool { return kept[key] }
		child = parent
	}
	asked := map[string]bool{}
	for _, key := range keys {
		if owner := format.OwnerOf(key); !settled(key) && holders[owner] == nil && !asked[owner] {
			asked[owner] = true
			if _, _, err := c.readPins(ctx, owner, "", holders); err != nil {
				return nil, err
			}
		}
	}
	return slices.DeleteFunc(keys, settled), nil
}

// readPins notes which of its own keys an ancestor pins for holders. It returns its head, and all that it pins for child.
func (c *PinChecker) readPins(ctx context.Context, id, child string, holders map[string]func(string) bool) (Head, map[string]bool, error) {
	ancestor, err := c.table.Read(ctx, id)
	if err != nil && !IsDamage(err) {
		return Head{}, nil, err
	}
	kept := map[string]bool{}
	for _, pin := range ancestor.Pins {
		needs := holders[pin.Child]
		if needs == nil {
			continue
		}
		m, err := c.table.packs.Manifest(ctx, pin.Manifest)
		if err != nil && !IsDamage(err) {
			return Head{}, nil, err
		}
		for _, key := range pin.reads(m.Reads(pin.Manifest)) {
			if needs(key) {
				kept[key], c.pinned[key] = kept[key] || pin.Child == child, c.pinned[key] || format.OwnerOf(key) == id
			}
		}
	}
	ancestor.ID = id // A damaged head has none.
	return ancestor.Head, kept, nil
}
