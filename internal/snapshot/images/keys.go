package images

import (
	"context"
	"errors"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// A template's build is encrypted as an actor is, under keys whose owner is the build's prefix.
// Its entry has them, wrapped, and the ring of each actor on it opens the build too.

// WithRing returns a catalog that reads and writes the builds which ring opens.
func (c *Catalog) WithRing(ring *keyring.Ring) *Catalog { return New(c.packs.WithRing(ring)) }

// NewKeys returns keys for a new build, and their ring. Both are zero if the cluster has no key in use.
func (c *Catalog) NewKeys(build string) (keyring.Wrapped, *keyring.Ring, error) {
	keys := c.packs.Cluster().Issue(BuildPrefix(build))
	ring, err := c.ringOf(build, keys)
	return keys, ring, err
}

func (c *Catalog) ringOf(build string, keys keyring.Wrapped) (*keyring.Ring, error) {
	if keys == (keyring.Wrapped{}) {
		return nil, nil
	}
	return c.packs.Cluster().Ring(BuildPrefix(build), keys)
}

// Config returns the configuration of an entry's build, which the entry of an encrypted one lacks.
func (c *Catalog) Config(ctx context.Context, e Entry) (spec.ImageConfig, error) {
	ring, err := c.ringOf(e.Build, e.Keys)
	if ring == nil {
		return e.Config, err
	}
	m, err := c.WithRing(ring).Build(ctx, e.Build)
	return m.Config, err
}

// Rewrap puts the keys of all builds under the cluster's key in use.
func (c *Catalog) Rewrap(ctx context.Context) error {
	all, err := c.entries(ctx, imagePrefix)
	for _, e := range all {
		for err == nil && e.Keys != (keyring.Wrapped{}) {
			was := e.Keys
			if e.Keys, err = c.packs.Cluster().Rewrap(BuildPrefix(e.Build), was); err != nil || e.Keys == was {
				break
			}
			if err = c.swapEntry(ctx, e); errors.Is(err, blob.ErrPrecondition) {
				e, err = c.readEntry(ctx, e.key)
			}
		}
	}
	return err
}
