package snapshot

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// Follow is like [Cache.Stock], but copies whole packs as the manifest lists them. That takes more room
// and far less processor time, since it reads no index. It also returns how many bytes it has fetched.
// Nothing is verified until it is read. Limit is told how much the last few generations have stored.
func (s *Cache) Follow(ctx context.Context, limit func(recent uint64) uint64) (size, fetched uint64, _ error) {
	h, err := s.repo.Head(ctx, s.id)
	if err != nil || h.Latest().Generation == 0 {
		return 0, 0, err
	}
	return s.packs.Follow(ctx, h.Latest().Manifest, limit)
}

// Follow copies whole the packs that the manifest at ref lists, and drops all others. It returns their size, and how much it has fetched.
// If limit, given how much the last few generations have stored, is less than that size, it returns [ErrTooLarge].
func (s *packCache) Follow(ctx context.Context, ref Ref, limit func(recent uint64) uint64) (size, fetched uint64, _ error) {
	m, err := s.repo.manifest(ctx, ref)
	if err != nil {
		return 0, 0, err
	}
	var recent uint64
	for _, pack := range m.Packs {
		if m.isRecent(pack) {
			recent += pack.Size
		}
	}
	if size, err = s.prune(ref, m, limit(recent)); err != nil {
		return 0, 0, err
	}
	for key, pack := range m.Packs {
		if s.whole[key] {
			continue
		}
		if err := s.copyPack(ctx, key, pack.Size); err != nil {
			return size, fetched, err
		}
		s.whole[key], fetched = true, fetched+pack.Size
	}
	return size, fetched, nil
}

func (s *packCache) copyPack(ctx context.Context, key string, size uint64) error {
	group, ctx := errgroup.WithContext(blob.Patient(blob.Immutable(ctx)))
	group.SetLimit(page.Width(ctx, parallelReads))
	for off := uint64(0); off < size; off += maxSpan {
		group.Go(func() error {
			buffer := spanBuffers.Get()
			defer spanBuffers.Put(buffer)
			part := buffer[:min(maxSpan, size-off)]
			err := blob.RetryOn(ctx, s.repo.downloads, len(part), func(ctx context.Context) error {
				return s.repo.store.ReadAt(ctx, key, part, int64(off))
			})
			if err != nil {
				return err
			}
			return s.repo.writeCache(key, part, off)
		})
	}
	return group.Wait()
}
