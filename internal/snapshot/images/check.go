package images

import (
	"context"
	"fmt"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// Check checks the image that an actor runs on, if it has one.
func (c *Catalog) Check(ctx context.Context, packs *packstore.Checker, actor spec.Actor, ring *keyring.Ring) error {
	if actor.Image == "" {
		return nil
	}
	return c.WithRing(ring).checkBuild(ctx, packs, actor.ImageBuild())
}

func (c *Catalog) checkBuild(ctx context.Context, packs *packstore.Checker, name string) error {
	build, err := c.Build(ctx, name)
	if err == nil {
		_, _, err = packs.Check(ctx, build.Manifest)
	}
	return err
}

// checkEntry needs no keys, so of an encrypted build it only looks for the objects.
func (c *Catalog) checkEntry(ctx context.Context, e Entry) error {
	if e.Keys == (keyring.Wrapped{}) {
		return c.checkBuild(ctx, c.packs.NewChecker(false), e.Build)
	}
	m, err := c.packs.Manifest(ctx, e.Manifest)
	if err != nil {
		return err
	}
	missing, err := c.packs.Missing(ctx, append(m.Reads(e.Manifest), BuildPrefix(e.Build)+format.DescriptionName))
	if err == nil && len(missing) > 0 {
		err = blob.ErrNotFound
	}
	return err
}

// DropBroken takes each image that has lost a pack out of its tenant's list, and returns their IDs.
// A worker that has one in its cache would otherwise start new actors on it, which no other could restore.
func (c *Catalog) DropBroken(ctx context.Context) (ids []string, _ error) {
	entries, err := c.entries(ctx, imagePrefix)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		err := c.checkEntry(ctx, e)
		if heads.IsDamage(err) {
			ids, err = append(ids, e.ID), c.swapEntry(ctx, Entry{Removed: true, key: e.key, etag: e.etag})
		}
		if err != nil {
			return ids, fmt.Errorf("image %s: %w", e.ID, err)
		}
	}
	return ids, nil
}
