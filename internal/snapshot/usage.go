package snapshot

import (
	"context"
	"errors"
	"slices"
)

// Stored adds up the objects of one actor. Those that it shares with its parent are the parent's.
func (r *Repo) Stored(ctx context.Context, id string) (bytes int64, _ error) {
	for o, err := range r.store.List(ctx, dataPrefix(id)) {
		if err != nil {
			return 0, err
		}
		bytes += o.Size
	}
	return bytes, nil
}

// RemovedAncestors returns the actors that are gone, and whose objects are still stored because this fork may share them.
// It stops at a living one, which answers for its own ancestors.
func (r *Repo) RemovedAncestors(ctx context.Context, id string) (ids []string, _ error) {
	h, err := r.read(ctx, id)
	for err == nil && h.Parent != "" && !slices.Contains(ids, h.Parent) {
		if h, err = r.read(ctx, h.Parent); err != nil || h.State != Removed {
			break
		}
		ids = append(ids, h.ID)
	}
	if errors.Is(err, ErrCorrupt) {
		err = nil
	}
	return ids, err
}
