package snapshot

import (
	"context"
	"time"
)

// rollbackPatience is how long a rollback that has begun may take before its target can be retired.
const rollbackPatience = time.Hour

// An Undo keeps what a rollback needs: its target until it is made, and all earlier history for [KeepFor] after that.
type Undo struct {
	// Target is 0 once the rollback is made.
	Target uint64 `json:"target,omitempty"`
	// Through is the newest generation that is kept.
	Through uint64    `json:"through"`
	At      time.Time `json:"at"`
}

// keeps reports whether a generation must stay in a head whose newest cut is from now. U may be nil.
func (u *Undo) keeps(generation uint64, now time.Time) bool {
	if u == nil || generation > u.Through {
		return false
	}
	return now.Before(u.At.Add(KeepFor)) || generation == u.Target && now.Before(u.At.Add(rollbackPatience))
}

// PrepareRollback keeps a generation, and the history around it, while the actor is saved and stopped for a rollback.
// It returns [ErrNotFound] if the head no longer has that generation.
func (r *Repo) PrepareRollback(ctx context.Context, id string, generation uint64) (Head, Kept, error) {
	var target Kept
	h, err := r.update(ctx, id, func(h *Head, _ bool) (err error) {
		if target, err = h.restorable(generation); err != nil {
			return err
		}
		if _, err := r.Open(ctx, target.Manifest); err != nil { // The actor is not stopped for a target that is damaged.
			return err
		}
		h.Undo = &Undo{Target: target.Generation, Through: h.Generation, At: time.Now()}
		return nil
	})
	return h, target, err
}
