package replica

import (
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// TakeStored is [snapshot.Cache.TakeStored] for a copy whose cut [Set.StoreCut] has uploaded.
func (c *Copy) TakeStored(manifest format.Ref) *packstore.Generation {
	return c.cache.TakeStored(manifest)
}
