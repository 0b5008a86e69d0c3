package gc

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// AbandonedFork is how long a pin waits for its fork's head before the fork is called off.
const AbandonedFork = time.Hour

// pinsPerSweep is how many old pins one sweep asks about. A template has one for each fork, and is swept whenever a fork goes.
const pinsPerSweep = 8

// narrowPin is for a removed fork that still has forks. It lets its parent collect what those do not read.
// A living fork's pin stays whole, which keeps one generation at most. So does a relay's, as more forks may join it.
func (c *Collector) narrowPin(ctx context.Context, h heads.Head, needed map[string]bool) error {
	changed := false
	_, err := c.updateKin(ctx, h, h.Parent, func(parent *heads.Head, _ bool) error {
		narrows := false
		for i, p := range parent.Pins {
			if p.Child != h.ID {
				continue
			}
			m, err := c.packs.Manifest(ctx, p.Manifest)
			if err != nil {
				return err
			}
			parent.Pins[i] = p.Narrowed(m.Reads(p.Manifest), needed)
			narrows = narrows || !slices.Equal(p.Unread, parent.Pins[i].Unread)
		}
		parent.KeepStanding()
		if changed = changed || narrows; !narrows {
			return heads.ErrDone
		}
		return nil
	})
	if err != nil || !changed {
		return unlessLost(err)
	}
	return c.Sweep(ctx, h.Parent)
}

// updateKin is update for an edit that follows from h. It returns errUnwarranted for a head of another recovery,
// which may have taken back h, or what has been done on its strength, and has chosen its own pins without this edit.
func (c *Collector) updateKin(ctx context.Context, h heads.Head, id string, change heads.Edit) (heads.Head, error) {
	return c.heads.Update(ctx, id, func(kin *heads.Head, again bool) error {
		if kin.Recovery != h.Recovery {
			return errUnwarranted
		}
		return change(kin, again)
	})
}

// unlessLost passes over an ancestor's head or manifest that a recovery has lost, or has come to first.
func unlessLost(err error) error {
	if heads.IsDamage(err) {
		return nil
	}
	return UnlessUnwarranted(err)
}

// bypass makes h's only fork one of h's parent, so that a line of forks does not grow without end. It reports whether h
// has lost its pin. Each step leaves every key pinned, and the next sweep repeats them.
func (c *Collector) bypass(ctx context.Context, h heads.Head, keys []string) (bool, error) {
	child := h.Pins[0].Child
	parent, err := c.updateKin(ctx, h, h.Parent, func(parent *heads.Head, _ bool) error {
		if parent.HasPin(child) || !parent.HasPin(h.ID) {
			return heads.ErrDone
		}
		for _, p := range slices.Clone(parent.Pins) {
			if p.Child == h.ID {
				p.Child = child
				parent.Pins = append(parent.Pins, p)
			}
		}
		parent.KeepStanding()
		return nil
	})
	if err != nil || !parent.HasPin(child) {
		return false, unlessLost(err)
	}
	// A recovery may have pinned keys for h in a further ancestor, and such a pin ends when h leaves.
	if h.Recovery != "" {
		if loose, err := c.heads.NewPinChecker().Unpinned(ctx, heads.Head{ID: child, Parent: h.Parent}, keys); err != nil || len(loose) > 0 {
			return false, err
		}
	}
	moved, err := c.updateKin(ctx, h, child, func(fork *heads.Head, _ bool) error {
		if fork.Parent != h.ID {
			return heads.ErrDone
		}
		fork.Parent = h.Parent
		return nil
	})
	if err != nil {
		return false, unlessLost(err)
	}
	if moved.Parent == "" { // It has left meanwhile.
		return false, UnlessUnwarranted(c.Unpin(ctx, h.Parent, moved))
	}
	_, err = c.updateKin(ctx, h, h.ID, func(h *heads.Head, _ bool) error { return h.Unpin(child) })
	return err == nil, UnlessUnwarranted(err)
}

// tendParent lets go of what a fork has stopped needing of its ancestors. Reached is that of all its manifests if it is removed.
func (c *Collector) tendParent(ctx context.Context, h heads.Head, reached map[format.Ref][]string, needed map[string]bool) error {
	shares := false
	for key := range needed {
		shares = shares || format.OwnerOf(key) != h.ID
	}
	switch keys, passes := h.OnlyPassesOn(reached); {
	case h.Parent == "":
		return nil
	case !shares:
		return c.leaveParent(ctx, h)
	case h.State != heads.Removed || heads.IsRelay(h.ID):
		return nil
	case h.Recovery != "" && slices.ContainsFunc(h.Pins, func(p heads.Pin) bool { return len(reached[p.Manifest]) == 1 }):
		return nil // That manifest may be lost, and then nothing tells what its fork reads.
	case passes:
		if done, err := c.bypass(ctx, h, keys); err != nil {
			return err
		} else if done {
			return c.Sweep(ctx, h.ID)
		}
	}
	return c.narrowPin(ctx, h, needed)
}

// leaveParent frees what a fork that shares nothing any more had pinned.
func (c *Collector) leaveParent(ctx context.Context, h heads.Head) error {
	err := c.Unpin(ctx, h.Parent, h)
	if err == nil {
		err = c.Sweep(ctx, h.Parent)
	} else if errors.Is(err, heads.ErrNotFound) { // A recovery has lost that head.
		err = nil
	}
	if err != nil {
		return err
	}
	_, err = c.updateKin(ctx, h, h.ID, func(now *heads.Head, _ bool) error {
		if now.Token != h.Token && now.Generation <= h.Generation { // It may have gone back, and not be marked yet.
			return heads.ErrDone
		}
		now.Parent = ""
		return nil
	})
	return err
}

// Unpin ends the pins of a child that needs none, or returns errUnwarranted if a recovery may have taken that back.
func (c *Collector) Unpin(ctx context.Context, parent string, child heads.Head) error {
	_, err := c.heads.Update(ctx, parent, func(h *heads.Head, _ bool) error {
		if h.Recovery != child.Recovery && h.HasPin(child.ID) { // No recovery marks a bare tombstone.
			if now, err := c.heads.Read(ctx, child.ID); err != nil || now.Token != child.Token {
				return cmp.Or(err, errUnwarranted)
			}
		}
		return h.Unpin(child.ID)
	})
	return err
}

// dropAbandonedPins calls off the forks that pinned a generation and never wrote a head.
// The tombstone comes first, so that a fork that was only slow fails cleanly.
func (c *Collector) dropAbandonedPins(ctx context.Context, h heads.Head) error {
	old := slices.DeleteFunc(slices.Clone(h.Pins), func(p heads.Pin) bool { return wallclock.Now().Sub(p.At) < AbandonedFork })
	for _, i := range rand.Perm(len(old))[:min(len(old), pinsPerSweep)] {
		pin := old[i]
		child, err := c.heads.Get(ctx, pin.Child)
		if errors.Is(err, heads.ErrNotFound) {
			child, err = c.heads.Insert(ctx, heads.Head{ID: pin.Child, State: heads.Removed})
		}
		if errors.Is(err, heads.ErrExists) {
			err = nil
		}
		if err == nil && child.State == heads.Removed && child.Parent == "" {
			if err = c.Unpin(ctx, h.ID, child); err == nil && h.State == heads.Removed { // It has no owner to notice.
				return c.Sweep(ctx, h.ID)
			}
		} else if err == nil && pin.Relayed() { // Nothing else sweeps one whose forks never came.
			err = c.Sweep(ctx, pin.Child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
