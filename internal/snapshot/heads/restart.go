package heads

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
)

// A Trial is the way back from a restart: all that the restart has changed in the head. It names no generation,
// since the restart's own has the same manifest. Any later commit ends it.
type Trial struct {
	// Restarts counts the newest wishes that it covers. One that follows an untried restart keeps that one's way back.
	Restarts int      `json:"restarts"`
	Args     []string `json:"args,omitempty"`
	// CutAt, Afresh, Final and Memory describe the generation before.
	CutAt  time.Time `json:"cut_at,omitzero"`
	Afresh bool      `json:"afresh,omitempty"`
	Final  bool      `json:"final,omitempty"`
	Memory int64     `json:"memory,omitempty"`
	// Rests and Rest are those of [spec.Restart].
	Rests bool      `json:"rests,omitempty"`
	Rest  spec.Rest `json:"rest,omitempty"`
	// The others are the head's.
	Epoch      uint64 `json:"epoch"`
	ExitCode   int    `json:"exit_code,omitempty"`
	Unsent     bool   `json:"unsent,omitempty"`
	Abandoned  bool   `json:"abandoned,omitempty"`
	RollbackID uint64 `json:"rollback_id,omitempty,string"`
	Losses     []Loss `json:"losses,omitempty"`
}

// args returns nil for no trial.
func (t *Trial) args() []string {
	if t == nil {
		return nil
	}
	return t.Args
}

// HeldMemory returns the bytes of the processes that the actor may next be restored with.
func (h Head) HeldMemory() int64 {
	if h.Trial != nil {
		return h.Trial.Memory
	}
	return h.Footprint.Memory
}

// Tries reports whether the restart with an ID may still be undone.
func (h Head) Tries(id uint64) bool {
	return slices.ContainsFunc(h.tried(), func(w Wish) bool { return w.ID == id })
}

// tried returns the wishes that the trial covers.
func (h Head) tried() []Wish {
	if h.Trial == nil {
		return nil
	}
	return h.Wishes[max(0, len(h.Wishes)-h.Trial.Restarts):]
}

// Restart is like [Table.Rollback], but commits the newest generation again without its processes, and begins a [Trial].
// Seen must have a RollbackID.
func (t *Table) Restart(ctx context.Context, seen Head, r spec.Restart) (Head, error) {
	return t.grant(ctx, seen, func(h *Head) (Kept, *Trial, error) {
		target := h.Latest()
		if len(h.Kept) == 0 {
			return target, nil, fmt.Errorf("it has never been saved: %w", ErrNotFound)
		}
		trial := Trial{
			Args: h.Spec.Args, CutAt: target.Instant(), Afresh: target.Afresh, Final: target.Final, Memory: h.Footprint.Memory,
			Epoch: h.Epoch, ExitCode: h.ExitCode, Unsent: h.Unsent, Abandoned: h.Abandoned, RollbackID: h.RollbackID, Losses: h.Losses,
		}
		if h.Trial != nil {
			trial = *h.Trial
		}
		if trial.Restarts++; r.Rests {
			trial.Rests, trial.Rest = true, r.Rest
		}
		h.setCommands(r.Args, r.Args, h.NextGeneration())
		target.Afresh, target.Final = true, false
		return target, &trial, nil
	})
}

// UndoRestart takes the way back of a head's trial, if it has one. It returns [ErrFenced] if the actor has an owner, or a head other than seen.
func (t *Table) UndoRestart(ctx context.Context, seen Head) (Head, error) {
	return t.Update(ctx, seen.ID, func(h *Head, _ bool) error {
		if h.Trial == nil {
			return ErrDone
		}
		if h.Owned() || !h.StandsAs(seen.Token) {
			return ErrFenced
		}
		was := h.endTrial()
		if err := t.commitAgain(ctx, h, Kept{Manifest: h.Latest().Manifest, Afresh: was.Afresh, Final: was.Final, Template: h.Latest().Template}); err != nil {
			return err
		}
		if k := &h.Kept[len(h.Kept)-1]; !was.CutAt.IsZero() { // It holds that instant, but history ages from this one.
			k.CutAt, k.Lag, k.Age = was.CutAt, 0, k.agreed().Sub(was.CutAt)
		}
		h.Due, h.Rest, h.RollbackID = h.Due && !was.Rests, was.Rest, was.RollbackID
		h.ExitCode, h.Unsent = was.ExitCode, was.Unsent
		// A worker that has died during the trial may have run the program, so that loss stays.
		later := slices.DeleteFunc(slices.Clone(h.Losses), func(l Loss) bool { return l.Requested() || l.Epoch <= was.Epoch })
		h.Abandoned, h.Losses = was.Abandoned, slices.Concat(was.Losses, later)
		h.Losses = h.Losses[max(0, len(h.Losses)-maxLosses):]
		return nil
	})
}

// endTrial gives h its earlier command, notes that the trial's restarts have failed, and returns the trial.
func (h *Head) endTrial() *Trial {
	h.Wishes = slices.Clone(h.Wishes)
	trial, tried := h.Trial, h.tried()
	for i := range tried {
		tried[i].Undone = true
	}
	h.Trial = nil
	from, before := h.Generation+1-uint64(trial.Restarts), trial.Args
	for _, k := range h.Kept {
		if k.Generation < from {
			before = h.CommandOf(k.Generation)
		}
	}
	h.setCommands(trial.Args, before, from)
	return trial
}

// ConfirmRestart rules out the way back from the restart with an ID, whose program has been seen to run. Its owner carries on.
func (t *Table) ConfirmRestart(ctx context.Context, actor string, id uint64) (Head, error) {
	return t.Update(ctx, actor, func(h *Head, _ bool) error {
		if !h.Tries(id) {
			return ErrDone
		}
		h.Trial, h.aside = nil, true
		return nil
	})
}
