package snapshot

import (
	"context"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/wallclock"
)

// Create writes the first head of an actor, at generation 0. Its first owner,
// given here or by a takeover, has epoch 1.
func (r *Repo) Create(ctx context.Context, id string, actor spec.Actor, owner Owner) (Head, error) {
	first := Head{ID: id, Spec: actor}
	first.hand(owner)
	return r.create(ctx, first)
}

func (r *Repo) create(ctx context.Context, first Head) (Head, error) {
	h, err := r.swap(ctx, tagged{Head: first}, nil, func(_ *Head, again bool) error {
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
func (r *Repo) Takeover(ctx context.Context, id string, from, to Owner) (Head, error) {
	return r.takeover(ctx, id, to, false, false, func(h *Head) bool { return h.Owner == from })
}

// Claim is like [Repo.Takeover], but only from a head that stands as the caller has seen it.
// With unrun, its owner is known never to have run the actor in that epoch, and no loss is recorded.
// If none is, the new owner must [Repo.Accept] it before it runs.
// A worker that the head does not name must have put its grant in seen.
func (r *Repo) Claim(ctx context.Context, seen Head, to Owner, unrun bool) (Head, error) {
	return r.takeover(ctx, seen.ID, to, unrun, true, func(h *Head) bool {
		h.Grant = seen.Grant
		return h.StandsAs(seen.Token)
	})
}

func (r *Repo) takeover(ctx context.Context, id string, to Owner, unrun, accepts bool, expected func(*Head) bool) (Head, error) {
	var epoch uint64
	return r.update(ctx, id, func(h *Head, again bool) error {
		switch {
		case h.State == Exited || h.State == Removed:
			return ErrFenced
		case again && h.heldBy(to, epoch):
			return errDone
		case !expected(h):
			return ErrFenced
		}
		lost := !unrun && h.abandon()
		h.hand(to)
		h.Unrun = accepts && !lost && h.owned()
		epoch = h.Epoch
		return nil
	})
}

// abandon records the loss of whatever the owner has not committed, and reports whether it can have run at all.
func (h *Head) abandon() (lost bool) {
	if lost = h.owned() && !h.Unrun; lost {
		h.Abandoned = true
		h.lose(h.Latest())
	}
	return lost
}

// Depose fences the instance of an epoch, which may still run, and does nothing unless node has that epoch.
// The head stays with its owner's lease under the next epoch, so nobody takes the actor over before that lease has ended.
func (r *Repo) Depose(ctx context.Context, id string, epoch uint64, node string) error {
	_, err := r.update(ctx, id, func(h *Head, _ bool) error {
		if !h.heldBy(Owner{Node: node, Lease: h.Owner.Lease}, epoch) {
			return errDone
		}
		h.abandon()
		h.hand(h.Owner)
		h.Unrun = true
		return nil
	})
	return err
}

// Accept notes that an owner is about to run the epoch that it was handed or has claimed. It returns [ErrFenced] if the head is not its any more.
func (r *Repo) Accept(ctx context.Context, id string, epoch uint64, owner Owner) (Head, error) {
	return r.update(ctx, id, func(h *Head, _ bool) error {
		if !h.heldBy(owner, epoch) {
			return ErrFenced
		}
		if !h.Unrun {
			return errDone
		}
		h.Unrun, h.aside = false, true
		return nil
	})
}

// Suspend marks an actor that has no owner as one that should not run.
// It returns [ErrFenced] if the actor has an owner or has ended.
func (r *Repo) Suspend(ctx context.Context, id string) (Head, error) {
	return r.update(ctx, id, func(h *Head, _ bool) error {
		if h.owned() || h.State == Exited || h.State == Removed {
			return ErrFenced
		}
		h.State, h.Due = Suspended, false
		return nil
	})
}

// Remove leaves a tombstone, which fences the owner and also bars a later Create.
// [Repo.Sweep] then frees the storage.
func (r *Repo) Remove(ctx context.Context, id string) error {
	cur, err := r.read(ctx, id)
	if err != nil {
		return err
	}
	_, err = r.swap(ctx, cur, nil, func(h *Head, _ bool) error {
		if h.State == Removed {
			return errDone
		}
		// The spec goes too: its environment may hold secrets.
		*h = Head{ID: id, State: Removed, LastOwner: h.Owner, Epoch: h.Epoch, Generation: h.Generation, Parent: h.Parent, Pins: h.Pins, Recovery: h.Recovery}
		return nil
	})
	return err
}

// Rollback commits a kept generation again as the newest, and leaves the actor
// suspended. It returns [ErrFenced] if the actor has an owner, or a head other than seen.
// If seen has a RollbackID, a repetition does nothing while that generation is the newest.
func (r *Repo) Rollback(ctx context.Context, seen Head, generation uint64) (Head, error) {
	var pushed Kept
	return r.update(ctx, seen.ID, func(h *Head, again bool) error {
		if again && h.has(pushed) || seen.RollbackID != 0 && h.RollbackID == seen.RollbackID {
			return errDone
		}
		if h.owned() || !h.StandsAs(seen.Token) {
			return ErrFenced
		}
		target, err := h.restorable(generation)
		if err != nil {
			return err
		}
		m, err := r.manifest(ctx, target.Manifest)
		if err != nil {
			return err
		}
		h.lose(target)
		h.hold(target.Generation, true, wallclock.Now())
		now := time.Now()
		h.push(Kept{CutAt: now, Lag: wallclock.Lag(now), Manifest: target.Manifest})
		h.State, h.Due, h.ExitCode, h.Needs, h.Footprint, h.RollbackID = Suspended, true, 0, m.Needs, m.Footprint, seen.RollbackID
		pushed = h.Latest()
		return nil
	})
}

func (h Head) has(k Kept) bool {
	return slices.ContainsFunc(h.Kept, func(o Kept) bool { return o.Generation == k.Generation && o.Manifest == k.Manifest })
}
