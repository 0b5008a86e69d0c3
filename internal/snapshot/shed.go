package snapshot

import (
	"context"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// shedAfter is how long a generation outlasts the next cut on a store that is short of room.
// That lets a caller who has just been given its number fork it.
const shedAfter = 3 * time.Second

// Room says how full the store is.
func (r *Repo) Room(ctx context.Context) blob.Room { return r.store.Room(ctx) }

// shed drops the unnamed generations, other than those in hold, those of a rollback and the newest that can run.
// It reports whether it dropped any.
func (h *Head) shed(now time.Time, hold []uint64) bool {
	var kept []Kept
	for i, k := range h.Kept {
		later := h.Kept[i+1:]
		if len(later) == 0 || later[0].Final || now.Sub(later[0].agreed()).Abs() < shedAfter || k.Name != "" ||
			slices.Contains(hold, k.Generation) || h.Undo.keeps(k.Generation, now) {
			kept = append(kept, k)
		}
	}
	dropped := len(kept) < len(h.Kept)
	h.Kept = kept
	return dropped
}

// shed retires history by a swap that commits nothing.
func (w *Writer) shed(ctx context.Context, hold []uint64) error {
	return w.renewHead(func(before tagged) (tagged, error) {
		return w.repo.swap(ctx, before, nil, func(h *Head, _ bool) error {
			// After a commit, hold may be out of date.
			if !h.owned() || h.Epoch != w.epoch || h.Generation != before.Generation || !h.shed(wallclock.Now(), hold) {
				return errDone
			}
			return nil
		})
	})
}

// renewHead adopts what renew returns for the writer's head, unless a commit or another owner has come between.
func (w *Writer) renewHead(renew func(before tagged) (tagged, error)) error {
	w.mu.Lock()
	before := w.head
	w.mu.Unlock()
	after, err := renew(before)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && w.head.etag == before.etag && w.head.Used == before.Used && after.Epoch == w.epoch && after.Generation == before.Generation {
		w.adoptLocked(after)
	}
	return err
}

// Shed retires and deletes the unnamed history of an actor that has no owner, to make room in the store.
// It leaves an owner's alone: only that knows which generation its restore still reads.
// It reports whether a later call would find nothing more.
func (r *Repo) Shed(ctx context.Context, id string) (finished bool, _ error) {
	now := wallclock.Now()
	h, err := r.update(ctx, id, func(h *Head, _ bool) error {
		if h.owned() || !h.shed(now, nil) {
			return errDone
		}
		return nil
	})
	if err != nil || h.owned() {
		return false, err
	}
	err = r.Sweep(ctx, id)
	return err == nil && !h.shed(now.AddDate(1, 0, 0), nil), err
}
