package packstore

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// readState fills in the state of a generation that has its manifest.
func (ps *Store) readState(ctx context.Context, g *Generation) (err error) {
	m := &g.Manifest
	if m.StateBase == (format.Ref{}) {
		return ps.Record(ctx, m.State, &g.State)
	}
	var base []byte
	var delta format.Delta
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return ps.Record(ctx, m.StateBase, &base) })
	group.Go(func() error { return ps.Record(ctx, m.State, &delta) })
	if err = group.Wait(); err == nil {
		g.State, err = delta.Apply(base)
	}
	return err
}
