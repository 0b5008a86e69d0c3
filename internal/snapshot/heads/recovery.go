package heads

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// Mark records a recovery in an actor's head. From then on no deletion that was decided earlier is begun,
// and no generation is committed until its writer has found all that it builds on.
func (t *Table) Mark(ctx context.Context, id, recovery string) (Head, error) {
	return t.Update(ctx, id, func(h *Head, _ bool) error {
		if h.Recovery == recovery || h.State == Removed && len(h.Pins) == 0 {
			return ErrDone
		}
		h.Recovery, h.Unrun = recovery, false // An Accept may be among what was lost.
		return nil
	})
}

// settleFork is for a fork whose head has just been written. A recovery since its pin, which left the parent's head as pinned,
// has not seen it. So it marks the fork, or calls it off if the pin is lost.
func (t *Table) settleFork(ctx context.Context, child, pinned Head) (Head, error) {
	parent, err := t.Read(ctx, pinned.ID)
	if err != nil || parent.ETag != "" && parent.Recovery == child.Recovery {
		return child, err
	}
	switch held, err := t.holdsPin(ctx, parent.Head, child); {
	case err != nil:
		return child, err
	case held:
		return t.Mark(ctx, child.ID, cmp.Or(parent.Recovery, child.Recovery))
	case child.Epoch > 0 || child.Recovery != pinned.Recovery:
		return child, nil
	}
	return Head{}, cmp.Or(t.Remove(ctx, child.ID), fmt.Errorf("a recovery of the store has undone this fork: %w", ErrNotFound))
}

// InDoubt reports whether the store may have lost something that a head names: it has been recovered, or it tells of lost objects.
func (t *Table) InDoubt(ctx context.Context, h Head) bool {
	return h.Recovery != "" || t.packs.FreshLosses(ctx) != ""
}

// checkSurvival returns [blob.ErrNotFound] if the store has lost a pack of one of h's generations.
func (t *Table) checkSurvival(ctx context.Context, h Head, k Kept) error {
	if !t.InDoubt(ctx, h) {
		return nil
	}
	if _, _, err := t.packs.WithRing(h.Ring).NewChecker(false).Check(ctx, k.Manifest); err != nil {
		return fmt.Errorf("look for that generation in a store that has lost data: %w", err)
	}
	return nil
}

// Skipped is the least by which [recovery.Service.Skip] moves an actor's epoch and generation.
const Skipped = 1_000_000

// An earlier skip may be lost too, with nobody left who has seen its numbers. Only the time tells a later one from it,
// so the numbers also keep up with a clock: the epoch with its seconds, and the generation with its milliseconds.
// That clock starts late and stops early, so that an epoch fits in 31 bits.
var clockStart, clockEnd = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC), time.Date(2090, 1, 1, 0, 0, 0, 0, time.UTC)

func clockAt(t time.Time) time.Duration {
	return min(max(t.Sub(clockStart), 0), clockEnd.Sub(clockStart))
}

// Numbers are an epoch and a generation that an actor has reached.
type Numbers struct{ Epoch, Generation uint64 }

// Behind reports whether h would use one of the numbers again. A tombstone uses none, nor does a head that is missing.
func (h Head) Behind(reached Numbers) bool {
	return h.State != "" && h.State != Removed && (h.Epoch < reached.Epoch || h.NextGeneration() <= reached.Generation)
}

// Skip moves the epoch and the generation past any that lost writes can have used, given numbers that others have seen.
func (h *Head) Skip(seen ...Numbers) {
	used := max(h.Generation, h.Used)
	reached := Numbers{h.Epoch, used}
	for _, n := range seen {
		reached = Numbers{max(reached.Epoch, n.Epoch), max(reached.Generation, n.Generation)}
	}
	// Of an actor at rest only the epoch may be known. What has skipped that has skipped its generation too.
	reached.Generation = max(reached.Generation, used+reached.Epoch-h.Epoch)
	// A head that has been skipped before is ahead of the clock, so it gains the time since it was last written.
	now, written := clockAt(time.Now()), clockAt(h.Latest().CutAt)
	if n := len(h.Losses); n > 0 {
		written = max(written, clockAt(h.Losses[n-1].At))
	}
	var age time.Duration
	if written > 0 {
		age = max(now-written, 0)
	}
	pass := func(own, reached uint64, unit time.Duration) uint64 {
		return max(reached+Skipped, own+Skipped+uint64(age/unit), uint64(now/unit))
	}
	// The lost writes may have begun any of the skipped epochs, on any worker.
	h.Epoch = pass(h.Epoch, reached.Epoch, time.Second) - 1
	h.lose(h.Latest())
	loss := &h.Losses[len(h.Losses)-1]
	loss.Node = cmp.Or(loss.Node, "an unknown worker")
	h.Epoch++
	h.Used = pass(used, reached.Generation, time.Millisecond) - 1
	if latest := h.Latest(); h.Generation > 0 {
		latest.Name = ""
		h.Push(latest)
	} else {
		h.Used++
	}
	h.Abandoned, h.Unrun = h.Owned(), false
}
