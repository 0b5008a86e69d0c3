package snapshot

import (
	"cmp"
	"context"

	"github.com/stet-run/stet/internal/base/spec"
)

// Respec replaces an actor's spec with what change makes of its head, which may be called several times. Its owner carries on.
func (r *Repo) Respec(ctx context.Context, id string, change func(Head) (spec.Actor, error)) (Head, error) {
	return r.update(ctx, id, func(h *Head, _ bool) (err error) {
		if h.State == Removed {
			return ErrNotFound
		}
		name := h.Spec.Name
		if h.Spec, err = change(*h); h.Spec.Name != name {
			h.FirstName = cmp.Or(h.FirstName, name)
		}
		h.aside = true
		return err
	})
}
