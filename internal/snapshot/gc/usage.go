package gc

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"golang.org/x/time/rate"

	"github.com/stet-run/stet/internal/snapshot/blob"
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

// mostManifests is how many cost about as much to read as a listing.
const mostManifests = 2 * heads.MaxNamed

// Kept is like [Collector.Stored], but spares most actors the listing, which asks every group of the store. It adds up the packs that a head needs.
// So it leaves out garbage, and while an owner is still replacing them, what only the unnamed generations between the oldest and the newest read.
func (c *Collector) Kept(ctx context.Context, h heads.Head) (bytes int64, _ error) {
	if h.Owned() {
		h.Kept = slices.DeleteFunc(slices.Clone(h.Kept), func(k heads.Kept) bool {
			return k.Name == "" && k.Generation != h.Generation && k.Generation != h.Kept[0].Generation
		})
	}
	sizes, reached := map[string]uint64{}, map[format.Ref][]string{}
	for _, ref := range h.Manifests() {
		reached[ref] = nil
	}
	if len(reached) > mostManifests {
		return c.Stored(ctx, h.ID)
	}
	for ref := range reached {
		m, err := c.packs.Manifest(ctx, ref)
		if errors.Is(err, blob.ErrNotFound) || errors.Is(err, format.ErrCorrupt) {
			continue // It was collected just now, or is for fsck.
		} else if err != nil {
			return 0, err
		}
		reached[ref], sizes[ref.Key] = m.Reads(ref), max(sizes[ref.Key], ref.Offset+ref.Length)
		for key, pack := range m.Packs {
			sizes[key] = max(sizes[key], pack.Size)
		}
	}
	for key := range h.NeededKeys(reached) {
		if strings.HasPrefix(key, format.DataPrefix(h.ID)) {
			bytes += int64(sizes[key])
		}
	}
	return bytes, nil
}

// searchRate is how many objects a second [Collector.Holders] lists. That is one page, and so one read of each group.
const searchRate = 1000

// Holders yields the ID, if it has the prefix, of every actor that has objects, removed or not, and stops after an error. It lists all of those objects, slowly.
func (c *Collector) Holders(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		last, pace := "", rate.NewLimiter(searchRate, 10*searchRate)
		for o, err := range c.store.List(ctx, format.DataRoot+prefix) {
			err = cmp.Or(err, pace.Wait(ctx))
			id, _, _ := strings.Cut(strings.TrimPrefix(o.Key, format.DataRoot), "/")
			if (id != last || err != nil) && !yield(id, err) || err != nil {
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
