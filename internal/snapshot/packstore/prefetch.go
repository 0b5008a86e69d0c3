package packstore

import (
	"context"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A request of Prefetch reads up to prefetchSpan bytes, across gaps of a few dead frames, as nobody waits for those bytes. It makes prefetchWidth at once.
const prefetchSpan, prefetchGap, prefetchWidth = 16 << 20, 1 << 20, 4

// Prefetch is for one who is about to read the frames of x one by one, which would take a request for each. It fetches those that
// the spool lacks in a few requests, to a cache beside the spool, and returns a store that reads that cache until done is called.
// A store without a spool has no disk, and returns itself. See journal/followers-on-s3.md.
func (ps *Store) Prefetch(ctx context.Context, x format.Index) (_ *Store, done func()) {
	var stored format.Extents
	for _, space := range x {
		for _, e := range space {
			if ps.spool != nil && e.Frame.Stored() && !ps.spool.has(e.Frame.Key) {
				stored = append(stored, e)
			}
		}
	}
	if len(stored) == 0 {
		return ps, func() {}
	}
	dir := filepath.Join(filepath.Dir(ps.spool.dir), "prefetched")
	_ = os.Mkdir(dir, 0o700) // A worker that has crashed may have left it.
	group, ctx := errgroup.WithContext(blob.Immutable(ctx))
	group.SetLimit(prefetchWidth)
	for batch := range spansAcross(stored, prefetchSpan, prefetchGap) {
		group.Go(func() error {
			first := batch[0].Frame
			span := make([]byte, batch[len(batch)-1].Frame.End()-first.Offset)
			if err := ps.fetch(ctx, first.Key, span, first.Offset, func() error { return verifySpan(batch, span) }); err != nil {
				return err
			}
			return writePack(dir, first.Key, span, first.Offset)
		})
	}
	_ = group.Wait() // Whatever a cache lacks is read from the bucket, which then reports what is wrong.
	return ps.WithCache(dir), func() { _ = os.RemoveAll(dir) }
}

func (s *Spool) has(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, has := s.packs[key]
	return has
}
