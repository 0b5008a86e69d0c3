package gc

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// Stored adds up the objects of one actor. Those that it shares with its parent are the parent's.
func (c *Collector) Stored(ctx context.Context, id string) (bytes int64, _ error) {
	for o, err := range c.store.List(ctx, format.DataPrefix(id)) {
		if err != nil {
			return 0, err
		}
		bytes += o.Size
	}
	return bytes, nil
}

// Holders yields the ID of every actor that has objects, removed or not, and stops after an error. It lists all of those objects.
func (c *Collector) Holders(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		last := ""
		for o, err := range c.store.List(ctx, format.DataRoot) {
			id, _, _ := strings.Cut(strings.TrimPrefix(o.Key, format.DataRoot), "/")
			if (id != last || err != nil) && !yield(id, err) {
				return
			}
			last = id
		}
	}
}

// RemovedAncestors returns the actors that are gone, and whose objects are still stored because this fork may share them.
// It stops at a living one, which answers for its own ancestors.
func (c *Collector) RemovedAncestors(ctx context.Context, id string) (ids []string, _ error) {
	h, err := c.heads.Read(ctx, id)
	for err == nil && h.Parent != "" && !slices.Contains(ids, h.Parent) {
		if h, err = c.heads.Read(ctx, h.Parent); err != nil || h.State != heads.Removed {
			break
		}
		ids = append(ids, h.ID)
	}
	if errors.Is(err, format.ErrCorrupt) {
		err = nil
	}
	return ids, err
}
