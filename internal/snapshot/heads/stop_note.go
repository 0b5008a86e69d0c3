package heads

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// A StopNote asks the owner to stop its instance of Epoch and leave the head to nobody: with Force, even if it cannot be saved.
// The owner reads it at its next [Table.Reclaim]. Nothing's safety rests on it, and an older release ignores it.
type StopNote struct {
	Epoch uint64    `json:"epoch"`
	Force bool      `json:"force,omitempty"`
	Until time.Time `json:"until"`
}

// NoteStop leaves a [StopNote] in the head, which stands for life. It returns [ErrFenced] if that epoch is over.
func (t *Table) NoteStop(ctx context.Context, id string, epoch uint64, force bool, life time.Duration) error {
	_, err := t.Update(ctx, id, func(h *Head, _ bool) error {
		if !h.Owned() || h.Epoch != epoch {
			return ErrFenced
		}
		h.StopNote = &StopNote{Epoch: epoch, Force: force, Until: time.Now().Add(life)}
		return nil
	})
	return err
}

// WithdrawStop takes back the [StopNote] of an epoch, also one whose swap has yet to land.
func (t *Table) WithdrawStop(ctx context.Context, id string, epoch uint64) error {
	_, err := t.Update(ctx, id, func(h *Head, _ bool) error {
		if !h.Owned() || h.Epoch != epoch {
			return ErrDone
		}
		h.StopNote = nil
		return nil
	})
	return err
}

// A LastCut is the uploaded generation with which a handover ends.
type LastCut struct {
	Kept
	// Accepts is that of [snapshot.CommitOptions].
	Accepts bool `json:"accepts,omitempty"`
}

// Finish makes the last commit of a handover for an instance that has sent it, and so will never run again.
// Whichever of the two swaps lands, the other finds it done. It returns [ErrFenced] if neither can land any more,
// and [ErrNotFound] if the store has lost part of the cut.
func (t *Table) Finish(ctx context.Context, id string, epoch uint64, from Owner, last LastCut, to Owner) error {
	cut := last.Kept
	_, err := t.Update(ctx, id, func(h *Head, _ bool) error {
		if h.Has(cut) {
			return ErrDone
		}
		if h.HeldBy(from, epoch) && h.Used == cut.Generation {
			return fmt.Errorf("generation %d is void: %w", cut.Generation, ErrNotFound)
		}
		if !h.HeldBy(from, epoch) || h.NextGeneration() != cut.Generation {
			return ErrFenced
		}
		m, err := t.packs.Manifest(ctx, cut.Manifest)
		if err != nil {
			return err
		}
		if t.InDoubt(ctx, *h) { // The loss may have come after the upload.
			if lost, err := t.packs.Missing(ctx, m.Reads(cut.Manifest)); err != nil || len(lost) > 0 {
				return cmp.Or(err, ErrNotFound)
			}
		}
		h.Push(cut)
		h.Needs, h.Footprint = m.Needs, m.Footprint
		h.HandOver(to)
		h.Unrun = last.Accepts
		return nil
	})
	return err
}

// HandOver is what the last commit of an instance does to the head's owner.
func (h *Head) HandOver(to Owner) {
	if h.hand(to); !h.Owned() {
		h.State, h.Due = Suspended, true
	}
}
