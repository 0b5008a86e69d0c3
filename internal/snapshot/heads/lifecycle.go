package heads

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// Create writes the first head of an actor, at generation 0. Its first owner,
// given here or by a takeover, has epoch 1.
func (t *Table) Create(ctx context.Context, id string, actor spec.Actor, owner Owner) (Head, error) {
	first, err := t.First(id, actor, owner)
	if err != nil {
		return first, err
	}
	return t.Insert(ctx, first)
}

// First returns the head that [Table.Create] would insert. It has new keys if one of the cluster's is in use.
func (t *Table) First(id string, actor spec.Actor, owner Owner) (Head, error) {
	return t.FirstOn(id, actor, owner, keyring.Wrapped{})
}

// FirstOn is [Table.First] for an actor whose image has those keys.
func (t *Table) FirstOn(id string, actor spec.Actor, owner Owner, image keyring.Wrapped) (Head, error) {
	first := Head{ID: id, Spec: actor}
	first.hand(owner)
	keys, err := t.packs.Cluster().IssueOn(id, format.BuildsPrefix+actor.ImageBuild()+"/", image)
	if err == nil {
		err = t.setKeys(&first, keys)
	}
	return first, err
}

// Insert writes a head for an ID that has none. Otherwise it returns the head as it is, and [ErrExists].
func (t *Table) Insert(ctx context.Context, first Head) (Head, error) {
	h, err := t.Swap(ctx, Tagged{Head: first}, nil, func(_ *Head, again bool) error {
		if again {
			return ErrExists
		}
		return nil
	})
	return h.Head, err
}

// Takeover gives the actor to a new owner under a higher epoch, or to nobody if to
// is zero. The caller must know that from runs it no longer. If the owner is not from,
// or the actor has ended, it returns the head as it is and [ErrFenced].
func (t *Table) Takeover(ctx context.Context, id string, from, to Owner) (Head, error) {
	return t.takeover(ctx, id, to, false, never, func(h *Head) bool { return h.Owner == from })
}

// Claim is like [Table.Takeover], but only from a head that stands as the caller has seen it.
// With unrun, its owner is known never to have run the actor in that epoch, and no loss is recorded.
// Whenever no loss is recorded, the new owner must [Table.Accept] the actor before it runs it.
// A worker that the head does not name must have put its grant in seen.
func (t *Table) Claim(ctx context.Context, seen Head, to Owner, unrun bool) (Head, error) {
	return t.takeover(ctx, seen.ID, to, unrun, unlessLost, standsAs(seen))
}

func standsAs(seen Head) func(*Head) bool {
	return func(h *Head) bool {
		h.Grant = seen.Grant
		return h.StandsAs(seen.Token)
	}
}

// An acceptance says when a new owner promises a further swap before the actor is heard.
type acceptance int

const (
	never acceptance = iota
	unlessLost
	always
)

func (t *Table) takeover(ctx context.Context, id string, to Owner, unrun bool, accepts acceptance, expected func(*Head) bool) (Head, error) {
	var epoch uint64
	return t.Update(ctx, id, func(h *Head, again bool) error {
		switch {
		case h.State == Exited || h.State == Removed:
			return ErrFenced
		case again && h.HeldBy(to, epoch):
			return ErrDone
		case !expected(h):
			return ErrFenced
		}
		lost := !unrun && h.abandon()
		h.hand(to)
		h.Unrun = h.Owned() && (accepts == always || accepts == unlessLost && !lost)
		epoch = h.Epoch
		return nil
	})
}

// abandon records the loss of whatever the owner has not committed, and reports whether it can have run at all.
func (h *Head) abandon() (lost bool) {
	if lost = h.Owned() && !h.Unrun; lost {
		h.Abandoned = true
		h.lose(h.Latest())
	}
	return lost
}

// Depose fences the instance of an epoch, which may still run, and does nothing unless node has that epoch.
// The head stays with its owner's lease under the next epoch, so nobody takes the actor over before that lease has ended.
func (t *Table) Depose(ctx context.Context, id string, epoch uint64, node string) error {
	_, err := t.Update(ctx, id, func(h *Head, _ bool) error {
		if !h.HeldBy(Owner{Node: node, Lease: h.Owner.Lease}, epoch) {
			return ErrDone
		}
		h.abandon()
		h.hand(h.Owner)
		h.Unrun = true
		return nil
	})
	return err
}

// Accept notes that an owner is about to run the epoch that it was handed or has claimed. It returns [ErrFenced] if the head is not its any more.
func (t *Table) Accept(ctx context.Context, id string, epoch uint64, owner Owner) (Head, error) {
	return t.Update(ctx, id, accept(epoch, owner))
}

// AcceptSeen is [Table.Accept] for the owner and the epoch of a head that the caller has just read. It spares a second reading.
func (t *Table) AcceptSeen(ctx context.Context, seen Tagged) (Head, error) {
	now, err := t.Swap(ctx, seen, nil, accept(seen.Epoch, seen.Owner))
	return now.Head, err
}

func accept(epoch uint64, owner Owner) Edit {
	return func(h *Head, _ bool) error {
		if !h.HeldBy(owner, epoch) {
			return ErrFenced
		}
		if !h.Unrun {
			return ErrDone
		}
		h.Unrun, h.aside = false, true
		return nil
	}
}

// Suspend marks an actor that has no owner as one that should not run, and stores why in the same swap.
// If a pause has ended and its lifetime is still stopped, that starts now, and expiry says when it ends.
// It returns [ErrFenced] if the actor has an owner or has ended.
func (t *Table) Suspend(ctx context.Context, id string, why spec.Rest, expiry func(time.Duration) time.Time) (Head, error) {
	return t.Update(ctx, id, func(h *Head, _ bool) error {
		if h.Owned() || h.State == Exited || h.State == Removed {
			return ErrFenced
		}
		if h.State == Suspended && why != spec.Asleep && !h.Spec.WakeAt.IsZero() {
			h.SleptUntil = wallclock.Now()
		}
		// For an actor that cannot sleep, Asleep only says that an older release has dropped the reason.
		if known := why != spec.Asleep || h.Spec.IdleAfter > 0; known && h.Rest != spec.Kept && h.Spec.LifetimeStopped() {
			h.Spec.Expires = expiry(h.Spec.Lifetime)
		}
		h.State, h.Due, h.Rest, h.Spec = Suspended, false, why, h.Spec.AtRest(why)
		if h.Trial != nil { // Only a resumption tries its program now, and the way back must not undo that.
			h.Trial = new(*h.Trial)
			h.Trial.Rests = false
		}
		return nil
	})
}

// Slept returns how much of the time since its last cut, which was away before now, a resumed actor's timers keep.
func (h Head) Slept(now time.Time, away time.Duration) time.Duration {
	switch {
	case h.RollbackID != 0:
		return 0
	case !h.Spec.WakeAt.IsZero():
		return away
	}
	return min(max(h.SleptUntil.Sub(now.Add(-away)), 0), away)
}

// Remove leaves a tombstone, which fences the owner and also bars a later Create.
// [gc.Collector.Sweep] then frees the storage.
func (t *Table) Remove(ctx context.Context, id string) error {
	cur, err := t.Read(ctx, id)
	if err != nil {
		return err
	}
	_, err = t.Swap(ctx, cur, nil, func(h *Head, _ bool) error {
		if h.State == Removed {
			return ErrDone
		}
		// The spec and the keys go too, so that nothing opens what is left on a disk.
		*h = Head{ID: id, State: Removed, LastOwner: h.Owner, Epoch: h.Epoch, Generation: h.Generation, Parent: h.Parent, Pins: h.Pins, Recovery: h.Recovery, Meter: h.Meter}
		return nil
	})
	return err
}

// Has reports whether h keeps that generation with that manifest.
func (h Head) Has(k Kept) bool {
	return slices.ContainsFunc(h.Kept, func(o Kept) bool { return o.Generation == k.Generation && o.Manifest == k.Manifest })
}

// Ended reports whether it is certain that no instance carries on from that epoch of an actor.
func (t *Table) Ended(ctx context.Context, id string, epoch uint64) bool {
	h, err := t.Get(ctx, id)
	waits := h.State == Suspended && h.Due && h.RollbackID == 0 && h.Spec.DurableConnections
	return err == nil && (h.State != Active && !waits || slices.ContainsFunc(h.Losses, func(l Loss) bool { return l.Epoch >= epoch }))
}

// Respec replaces an actor's spec with what change makes of its head, which may be called several times. Its owner carries on.
func (t *Table) Respec(ctx context.Context, id string, change func(Head) (spec.Actor, error)) (Head, error) {
	return t.RespecAs(ctx, id, "", change)
}

// RespecAs is Respec, and adds update to the head's Updates unless it is empty.
func (t *Table) RespecAs(ctx context.Context, id, update string, change func(Head) (spec.Actor, error)) (Head, error) {
	return t.Update(ctx, id, func(h *Head, _ bool) (err error) {
		if h.State == Removed {
			return ErrNotFound
		}
		if update != "" && !slices.Contains(h.Updates, update) {
			h.Updates = append(slices.Clone(h.Updates[max(0, len(h.Updates)+1-maxWishes):]), update)
		}
		name := h.Spec.Name
		if h.Spec, err = change(*h); h.Spec.Name != name {
			h.FirstName = cmp.Or(h.FirstName, name)
		}
		h.aside = true
		return err
	})
}

// Reclaim swaps the head of an instance that is still alive on node to.Node over to
// the lease in to, keeping its epoch. The instance's writer carries on, but a swap that
// a dead one left in flight can no longer land. It returns [ErrFenced] if the actor was taken over.
func (t *Table) Reclaim(ctx context.Context, id string, epoch uint64, to Owner) (Head, error) {
	return t.Update(ctx, id, func(h *Head, _ bool) error {
		if !h.HeldBy(Owner{Node: to.Node, Lease: h.Owner.Lease}, epoch) {
			return ErrFenced
		}
		if h.Owner = to; h.StopNote != nil && time.Now().After(h.StopNote.Until) {
			h.StopNote = nil
		}
		return nil
	})
}
