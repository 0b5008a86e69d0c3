package snapshot

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/wallclock"
)

// abandonedFork is how long a pin waits for its fork's head before the fork is called off.
const abandonedFork = time.Hour

// pinsPerSweep is how many old pins one sweep asks about. A template has one for each fork, and is swept whenever a fork goes.
const pinsPerSweep = 8

// A Pin keeps a generation's objects for a fork.
type Pin struct {
	Child    string    `json:"child"`
	Manifest Ref       `json:"manifest"`
	At       time.Time `json:"at"`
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

// narrowed returns the pin without those of its manifest's keys that are not needed.
func (p Pin) narrowed(all []string, needed map[string]bool) Pin {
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

// needs returns the keys that h keeps, given what its manifests reach.
func (h Head) needs(reached map[Ref][]string) map[string]bool {
	needed, whole := map[string]bool{}, map[Ref]bool{}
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

// narrowPin is for a removed fork that still has forks. It lets its parent collect what those do not read.
// A living fork's pin stays whole, which keeps one generation at most. So does a relay's, as more forks may join it.
func (r *Repo) narrowPin(ctx context.Context, h Head, needed map[string]bool) error {
	changed := false
	_, err := r.updateKin(ctx, h, h.Parent, func(parent *Head, _ bool) error {
		narrows := false
		for i, p := range parent.Pins {
			if p.Child != h.ID {
				continue
			}
			m, err := r.manifest(ctx, p.Manifest)
			if err != nil {
				return err
			}
			parent.Pins[i] = p.narrowed(m.reads(p.Manifest), needed)
			narrows = narrows || !slices.Equal(p.Unread, parent.Pins[i].Unread)
		}
		parent.keepStanding()
		if changed = changed || narrows; !narrows {
			return errDone
		}
		return nil
	})
	if err != nil || !changed {
		return unlessLost(err)
	}
	return r.Sweep(ctx, h.Parent)
}

// updateKin is update for an edit that follows from h. It returns errUnwarranted for a head of another recovery,
// which may have taken back h, or what has been done on its strength, and has chosen its own pins without this edit.
func (r *Repo) updateKin(ctx context.Context, h Head, id string, change edit) (Head, error) {
	return r.update(ctx, id, func(kin *Head, again bool) error {
		if kin.Recovery != h.Recovery {
			return errUnwarranted
		}
		return change(kin, again)
	})
}

// unlessLost passes over an ancestor's head or manifest that a recovery has lost, or has come to first.
func unlessLost(err error) error {
	if isDamage(err) {
		return nil
	}
	return unlessUnwarranted(err)
}

// onlyPassesOn reports whether h is a removed fork with one fork, which reads nothing of h's own. It returns what that reads.
func (h Head) onlyPassesOn(reached map[Ref][]string) ([]string, bool) {
	if len(h.Pins) != 1 || len(h.Pins[0].Unread) == 0 {
		return nil, false
	}
	keys := h.Pins[0].reads(reached[h.Pins[0].Manifest])
	return keys, !slices.ContainsFunc(keys, func(key string) bool { return ownerOf(key) == h.ID })
}

// bypass makes h's only fork one of h's parent, so that a line of forks does not grow without end. It reports whether h
// has lost its pin. Each step leaves every key pinned, and the next sweep repeats them.
func (r *Repo) bypass(ctx context.Context, h Head, keys []string) (bool, error) {
	child := h.Pins[0].Child
	parent, err := r.updateKin(ctx, h, h.Parent, func(parent *Head, _ bool) error {
		if parent.pins(child) || !parent.pins(h.ID) {
			return errDone
		}
		for _, p := range slices.Clone(parent.Pins) {
			if p.Child == h.ID {
				p.Child = child
				parent.Pins = append(parent.Pins, p)
			}
		}
		parent.keepStanding()
		return nil
	})
	if err != nil || !parent.pins(child) {
		return false, unlessLost(err)
	}
	// A recovery may have pinned keys for h in a further ancestor, and such a pin ends when h leaves.
	if h.Recovery != "" {
		if loose, err := r.newPinChecker().unpinned(ctx, Head{ID: child, Parent: h.Parent}, keys); err != nil || len(loose) > 0 {
			return false, err
		}
	}
	moved, err := r.updateKin(ctx, h, child, func(c *Head, _ bool) error {
		if c.Parent != h.ID {
			return errDone
		}
		c.Parent = h.Parent
		return nil
	})
	if err != nil {
		return false, unlessLost(err)
	}
	if moved.Parent == "" { // It has left meanwhile.
		return false, unlessUnwarranted(r.unpin(ctx, h.Parent, moved))
	}
	_, err = r.updateKin(ctx, h, h.ID, func(h *Head, _ bool) error { return h.unpin(child) })
	return err == nil, unlessUnwarranted(err)
}

// tendParent lets go of what a fork has stopped needing of its ancestors. Reached is that of all its manifests if it is removed.
func (r *Repo) tendParent(ctx context.Context, h Head, reached map[Ref][]string, needed map[string]bool) error {
	shares := false
	for key := range needed {
		shares = shares || ownerOf(key) != h.ID
	}
	switch keys, passes := h.onlyPassesOn(reached); {
	case h.Parent == "":
		return nil
	case !shares:
		return r.leaveParent(ctx, h)
	case h.State != Removed || isRelay(h.ID):
		return nil
	case h.Recovery != "" && slices.ContainsFunc(h.Pins, func(p Pin) bool { return len(reached[p.Manifest]) == 1 }):
		return nil // That manifest may be lost, and then nothing tells what its fork reads.
	case passes:
		if done, err := r.bypass(ctx, h, keys); err != nil {
			return err
		} else if done {
			return r.Sweep(ctx, h.ID)
		}
	}
	return r.narrowPin(ctx, h, needed)
}

// leaveParent frees what a fork that shares nothing any more had pinned.
func (r *Repo) leaveParent(ctx context.Context, h Head) error {
	err := r.unpin(ctx, h.Parent, h)
	if err == nil {
		err = r.Sweep(ctx, h.Parent)
	} else if errors.Is(err, ErrNotFound) { // A recovery has lost that head.
		err = nil
	}
	if err != nil {
		return err
	}
	_, err = r.updateKin(ctx, h, h.ID, func(now *Head, _ bool) error {
		if now.Token != h.Token && now.Generation <= h.Generation { // It may have gone back, and not be marked yet.
			return errDone
		}
		now.Parent = ""
		return nil
	})
	return err
}

// unpin ends the pins of a child that needs none, or returns errUnwarranted if a recovery may have taken that back.
func (r *Repo) unpin(ctx context.Context, parent string, child Head) error {
	_, err := r.update(ctx, parent, func(h *Head, _ bool) error {
		if h.Recovery != child.Recovery && h.pins(child.ID) { // No recovery marks a bare tombstone.
			if now, err := r.read(ctx, child.ID); err != nil || now.Token != child.Token {
				return cmp.Or(err, errUnwarranted)
			}
		}
		return h.unpin(child.ID)
	})
	return err
}

// unpin is an [edit].
func (h *Head) unpin(child string) error {
	if !h.pins(child) {
		return errDone
	}
	h.Pins = slices.DeleteFunc(h.Pins, func(p Pin) bool { return p.Child == child })
	return nil
}

// dropAbandonedPins calls off the forks that pinned a generation and never wrote a head.
// The tombstone comes first, so that a fork that was only slow fails cleanly.
func (r *Repo) dropAbandonedPins(ctx context.Context, h Head) error {
	old := slices.DeleteFunc(slices.Clone(h.Pins), func(p Pin) bool { return wallclock.Now().Sub(p.At) < abandonedFork })
	for _, i := range rand.Perm(len(old))[:min(len(old), pinsPerSweep)] {
		pin := old[i]
		child, err := r.Head(ctx, pin.Child)
		if errors.Is(err, ErrNotFound) {
			child, err = r.create(ctx, Head{ID: pin.Child, State: Removed})
		}
		if errors.Is(err, ErrExists) {
			err = nil
		}
		if err == nil && child.State == Removed && child.Parent == "" {
			if err = r.unpin(ctx, h.ID, child); err == nil && h.State == Removed { // It has no owner to notice.
				return r.Sweep(ctx, h.ID)
			}
		} else if err == nil && pin.relayed() { // Nothing else sweeps one whose forks never came.
			err = r.Sweep(ctx, pin.Child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
