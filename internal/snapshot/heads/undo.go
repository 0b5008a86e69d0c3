package heads

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/wallclock"
)

// RollbackPatience is how long a rollback that has begun may take before its target can be retired.
const RollbackPatience = time.Hour

// An Undo keeps what a rollback needs: its target until it is made, and all earlier history for [KeepFor] after that.
type Undo struct {
	// Target is 0 once the rollback is made.
	Target uint64 `json:"target,omitempty"`
	// Through is the newest generation that is kept.
	Through uint64    `json:"through"`
	At      time.Time `json:"at"`
	// Earlier has the holds of earlier rollbacks, oldest first, which this one does not renew. Those up to generation Over have ended.
	Earlier []Hold `json:"earlier,omitempty"`
	Over    uint64 `json:"over,omitempty"`
}

// A Hold keeps the generations up to Through for [KeepFor] from At.
type Hold struct {
	Through uint64    `json:"through"`
	At      time.Time `json:"at"`
}

// maxHeld bounds the generations that rollbacks keep.
const maxHeld = 2 * MaxRecent

// hold notes that a rollback to target begins now or, with made, is made.
func (h *Head) hold(target uint64, made bool, now time.Time) {
	last := cmp.Or(h.Undo, &Undo{})
	next := &Undo{Target: target, Through: h.Generation, At: now, Over: last.Over}
	holds := append(slices.Clone(last.Earlier), Hold{last.Through, last.At})
	if made && last.Target == target { // The last hold is its own.
		next.Target, holds = 0, last.Earlier
	} else if made {
		next.Target = last.Target
	}
	if n := len(h.Kept) - maxHeld; n > 0 {
		next.Over = max(next.Over, h.Kept[n-1].Generation)
	}
	covered := next.Over
	for _, hold := range holds {
		switch hold.Through = min(hold.Through, h.Generation-1); { // The state that a rollback leaves has a full minute.
		case hold.Through <= covered:
		case now.Before(hold.At.Add(KeepFor)):
			next.Earlier, covered = append(next.Earlier, hold), hold.Through
		default:
			next.Earlier, next.Over, covered = nil, hold.Through, hold.Through
		}
	}
	h.Undo = next
}

// keeps reports whether a generation must stay in a head whose newest cut is from now. U may be nil.
func (u *Undo) keeps(generation uint64, now time.Time) bool {
	if u == nil || generation > u.Through {
		return false
	}
	since := u.At
	if i := slices.IndexFunc(u.Earlier, func(h Hold) bool { return generation <= h.Through }); i >= 0 {
		since = u.Earlier[i].At
	}
	return generation > u.Over && now.Before(since.Add(KeepFor)) || generation == u.Target && now.Before(u.At.Add(RollbackPatience))
}

// PrepareRollback keeps a generation, and the history around it, while the actor is saved and stopped for a rollback.
// It returns [ErrNotFound] if the head no longer has that generation.
func (t *Table) PrepareRollback(ctx context.Context, id string, generation uint64) (Head, Kept, error) {
	var target Kept
	h, err := t.Update(ctx, id, func(h *Head, _ bool) (err error) {
		if target, err = h.restorable(generation); err != nil {
			return err
		}
		if _, err := t.Open(ctx, *h, target); err != nil { // The actor is not stopped for a target that is damaged.
			return err
		}
		if err := t.checkSurvival(ctx, *h, target); err != nil {
			return err
		}
		h.hold(target.Generation, false, wallclock.Now())
		h.aside = true
		return nil
	})
	return h, target, err
}
