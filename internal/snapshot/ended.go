package snapshot

import (
	"context"
	"slices"
)

// Ended reports whether it is certain that no instance carries on from that epoch of an actor.
func (r *Repo) Ended(ctx context.Context, id string, epoch uint64) bool {
	h, err := r.Head(ctx, id)
	return err == nil && (h.State != Active || slices.ContainsFunc(h.Losses, func(l Loss) bool { return l.Epoch >= epoch }))
}
