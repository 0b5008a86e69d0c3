package heads

import (
	"context"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/bootclock"
	"github.com/stet-run/stet/internal/base/wallclock"
)

// maxWishes bounds the wishes that a head remembers.
const maxWishes = 16

// A Wish records a rollback or a restart, so that a repetition of its call is answered even if the index is lost.
type Wish struct {
	// ID is its RollbackID, and Epoch the last before it.
	ID    uint64 `json:"id,string"`
	Epoch uint64 `json:"epoch"`
	// Granted is when the leader did that. A wall clock that is wrong would hide it from a call that it has overtaken.
	Granted bootclock.Stamp `json:"granted,omitzero"`
	// Undone marks a restart whose program has never started.
	Undone bool `json:"undone,omitempty"`
}

// Wish returns the one with an ID, if the head remembers it.
func (h Head) Wish(id uint64) (Wish, bool) {
	i := slices.IndexFunc(h.Wishes, func(w Wish) bool { return w.ID == id })
	if i < 0 {
		return Wish{}, false
	}
	return h.Wishes[i], true
}

// Rollback commits a kept generation again as the newest, and leaves the actor
// suspended. It returns [ErrFenced] if the actor has an owner, or a head other than seen.
// If seen has a RollbackID, a repetition does nothing while the head remembers that.
func (t *Table) Rollback(ctx context.Context, seen Head, generation uint64) (Head, error) {
	return t.grant(ctx, seen, func(h *Head) (Kept, *Trial, error) {
		if h.Trial != nil { // The actor must not keep a command that may be unable to run.
			h.endTrial()
		}
		target, err := h.restorable(generation)
		if err == nil {
			h.leave()
			h.setCommands(h.Spec.Args, h.CommandOf(target.Generation), h.NextGeneration())
		}
		return target, nil, err
	})
}

// The states that the last MaxLeft rollbacks have left are kept for KeepLeftFor, unless the store is short of room.
const MaxLeft, KeepLeftFor = 4, 24 * time.Hour

// A Left is the generation that was the newest when a rollback was made.
type Left struct {
	Generation uint64    `json:"generation"`
	At         time.Time `json:"at"`
}

// leave keeps the newest generation, so that a rollback by mistake destroys nothing. An exit's files become those of a restart, which can be restored.
func (h *Head) leave() {
	if last := &h.Kept[len(h.Kept)-1]; last.Final {
		last.Final, last.Afresh = false, true
	}
	h.Left = append(slices.Clone(h.Left[max(0, len(h.Left)+1-MaxLeft):]), Left{h.Generation, wallclock.Now()})
}

// ReleaseLeft lets the states that rollbacks have left be retired like any other history. The owner carries on.
func (t *Table) ReleaseLeft(ctx context.Context, id string) error {
	_, err := t.Update(ctx, id, func(h *Head, _ bool) error {
		h.Left, h.aside = nil, true
		return nil
	})
	return err
}

func (h Head) keepsLeft(generation uint64, now time.Time) bool {
	return slices.ContainsFunc(h.Left, func(l Left) bool { return l.Generation == generation && now.Before(l.At.Add(KeepLeftFor)) })
}

// grant makes the generation that choose returns the newest, once for the RollbackID of seen.
func (t *Table) grant(ctx context.Context, seen Head, choose func(*Head) (Kept, *Trial, error)) (Head, error) {
	var pushed Kept
	id := seen.RollbackID
	return t.Update(ctx, seen.ID, func(h *Head, again bool) error {
		// A worker of version 5 drops the wishes, and keeps RollbackID.
		if _, granted := h.Wish(id); granted || again && h.Has(pushed) || id != 0 && h.RollbackID == id {
			return ErrDone
		}
		if h.Owned() || !h.StandsAs(seen.Token) {
			return ErrFenced
		}
		target, trial, err := choose(h)
		if err != nil {
			return err
		}
		h.lose(target)
		h.hold(target.Generation, true, wallclock.Now())
		if err := t.commitAgain(ctx, h, target); err != nil {
			return err
		}
		h.RollbackID, h.Trial, pushed = id, trial, h.Latest()
		if id != 0 {
			h.Wishes = append(slices.Clone(h.Wishes[max(0, len(h.Wishes)+1-maxWishes):]), Wish{ID: id, Epoch: h.Epoch, Granted: bootclock.Now()})
		}
		return nil
	})
}

// commitAgain makes target the newest generation of h, which then waits for a worker or has exited.
func (t *Table) commitAgain(ctx context.Context, h *Head, target Kept) error {
	m, err := t.packs.Manifest(ctx, target.Manifest)
	if err != nil {
		return err
	}
	now := time.Now()
	h.Push(Kept{CutAt: now, Lag: wallclock.Lag(now), Manifest: target.Manifest, Afresh: target.Afresh, Final: target.Final, Template: target.Template})
	h.State, h.Due, h.Needs, h.Footprint = Suspended, true, m.Needs, m.Footprint
	h.ExitCode, h.Unsent = 0, false
	if target.Final {
		h.State, h.Due = Exited, false
	}
	if target.Afresh {
		h.Needs, h.Footprint.Memory = nil, 0
	}
	return nil
}
