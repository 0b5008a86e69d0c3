package snapshot

import (
	"cmp"
	"context"
	"time"
)

// Skipped is the least by which [Repo.Skip] moves an actor's epoch and generation.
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

// Skip is for a head whose newest writes the store may have lost. It fences every instance, and
// moves the numbers past any that those writes can have used. The newest generation that is left
// becomes the newest again under its new number. The owner stays, so that a takeover waits for its lease.
//
// Numbers that the caller has seen tell of earlier skips that were lost too.
func (r *Repo) Skip(ctx context.Context, id string, seen ...Numbers) (Head, error) {
	return r.update(ctx, id, func(h *Head, _ bool) error {
		if h.State == Removed {
			return errDone
		}
		h.skip(seen...)
		return nil
	})
}

// HeadPast returns an actor's head, given numbers that it is known to have had before the call. Those never go back,
// so a head that lacks them has lost writes, as when the store was put back from a backup. It then does a [Repo.Skip] first, and says so.
func (r *Repo) HeadPast(ctx context.Context, id string, reached Numbers) (_ Head, skipped bool, _ error) {
	cur, err := r.existing(ctx, id)
	if err != nil || !cur.behind(reached) {
		return cur.Head, false, err
	}
	cur, err = r.pass(ctx, cur, nil, reached)
	return cur.Head, err == nil, err
}

// pass skips a head for as long as it is behind. So those who find that at the same time skip it once.
func (r *Repo) pass(ctx context.Context, cur tagged, stalled func(error), reached Numbers) (tagged, error) {
	return r.swap(ctx, cur, stalled, func(h *Head, _ bool) error {
		if !h.behind(reached) {
			return errDone
		}
		h.skip(reached)
		return nil
	})
}

// behind reports whether h would use one of the numbers again. A tombstone uses none, nor does a head that is missing.
func (h Head) behind(reached Numbers) bool {
	return h.State != "" && h.State != Removed && (h.Epoch < reached.Epoch || h.next() <= reached.Generation)
}

func (h *Head) skip(seen ...Numbers) {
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
		h.push(latest)
	} else {
		h.Used++
	}
	h.Abandoned, h.Unrun = h.owned(), false
}

// CatchUp is for a head that has lost commits of the instance that still runs in its epoch, up to generation.
// That instance may then commit its next one.
func (r *Repo) CatchUp(ctx context.Context, id string, epoch, generation uint64) (Head, error) {
	return r.update(ctx, id, func(h *Head, _ bool) error {
		if !h.owned() || h.Epoch != epoch {
			return ErrFenced
		}
		h.Used = max(h.Used, generation)
		return nil
	})
}
