package packstore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A Checker checks the packs of generations, and remembers what it has found, as those of one actor share most of them.
// One goroutine at a time may use it.
type Checker struct {
	packs    *Store
	deep     bool
	verified map[format.Ref]bool
	present  map[string]bool
}

// NewChecker returns a checker that reads all bytes if it is deep, and otherwise only looks whether the packs exist.
func (ps *Store) NewChecker(deep bool) *Checker {
	return &Checker{packs: ps, deep: deep, verified: map[format.Ref]bool{}, present: map[string]bool{}}
}

// Check checks the packs of a generation. Unless the check is deep, what it returns has no index and no size.
func (c *Checker) Check(ctx context.Context, ref format.Ref) (g *Generation, size uint64, err error) {
	if c.deep {
		if g, err = c.packs.Open(ctx, ref); err == nil {
			size, err = c.readPages(ctx, g)
		}
		return g, size, err
	}
	g = &Generation{}
	if g.Manifest, err = c.packs.Manifest(ctx, ref); err != nil {
		return nil, 0, err
	}
	keys := slices.DeleteFunc(g.Manifest.Reads(ref), func(key string) bool { return c.present[key] })
	missing, err := c.packs.Missing(ctx, keys)
	if err != nil {
		return nil, 0, err
	}
	for _, key := range keys {
		c.present[key] = !missing[key]
	}
	if len(missing) > 0 {
		return nil, 0, fmt.Errorf("%s: %w", slices.Min(slices.Collect(maps.Keys(missing))), blob.ErrNotFound)
	}
	return g, 0, c.packs.readState(ctx, g)
}

// readPages reads the frames of a generation that are not yet verified, and returns its size.
func (c *Checker) readPages(ctx context.Context, g *Generation) (size uint64, _ error) {
	for name, s := range g.Index {
		var unseen format.Extents
		for _, e := range s {
			if !e.Frame.Stored() {
				continue
			}
			if _, listed := g.Manifest.Packs[e.Frame.Key]; !listed {
				return 0, fmt.Errorf("%w: the manifest lacks %s", format.ErrCorrupt, e.Frame.Key)
			}
			if !format.IsPatches(name) {
				size += e.Len()
			}
			if !c.verified[e.Frame.Ref] {
				unseen = append(unseen, e)
			}
		}
		load := space{c.packs, unseen, nil}.Load
		if patched, ok := strings.CutPrefix(name, format.PatchPrefix); ok {
			load = g.Space(patched).Load // Each patch must also fit its page.
		}
		if err := load(ctx, unseen.Ranges(), func([]byte, uint64) error { return nil }); err != nil {
			return 0, err
		}
		for _, e := range unseen {
			c.verified[e.Frame.Ref] = true
		}
	}
	return size, nil
}
