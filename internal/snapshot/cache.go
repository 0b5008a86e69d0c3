package snapshot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// WithCache returns a repo that looks in the directory of a [Cache] before it asks the store.
// What it finds there counts only if its checksums hold, so the directory may be
// incomplete, damaged or removed at any time. It leaves there the records that it reads,
// so that another process opens the same generation without the store.
func (r *Repo) WithCache(dir string) *Repo {
	cached := *r
	cached.cache = dir
	return &cached
}

func cachePath(dir, key string) string {
	return filepath.Join(dir, fmt.Sprintf("%x", xxh3.HashString128(key).Bytes()))
}

func (r *Repo) readCache(key string, p []byte, off uint64) bool {
	if r.cache == "" {
		return false
	}
	f, err := os.Open(cachePath(r.cache, key))
	if err != nil {
		return false
	}
	defer f.Close()
	_, err = f.ReadAt(p, int64(off))
	return err == nil
}

func (r *Repo) writeCache(key string, p []byte, off uint64) error {
	if err := room.Of(r.cache).CheckCache(int64(len(p))); err != nil {
		return err
	}
	f, err := os.OpenFile(cachePath(r.cache, key), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(p, int64(off))
	return errors.Join(err, f.Close())
}

// A Cache keeps an actor's newest pages in a local directory, so that a restore here has little left to fetch.
// One goroutine at a time may use it.
type Cache struct {
	repo  *Repo
	id    string
	packs *packCache
}

// NewCache returns an empty cache for an actor, in a directory that exists.
func (r *Repo) NewCache(id, dir string) *Cache {
	cached := r.WithCache(dir)
	return &Cache{repo: cached, id: id, packs: cached.newPackCache()}
}

// A packCache fills the directory of an archive with sparse copies of packs. One goroutine at a time may use it.
type packCache struct {
	repo    *Repo
	stocked map[Ref]bool
	// whole has the keys of the packs that Follow has copied.
	whole map[string]bool
}

// newPackCache returns an empty cache in the directory that was given to [Repo.WithCache].
func (r *Repo) newPackCache() *packCache {
	return &packCache{repo: r, stocked: map[Ref]bool{}, whole: map[string]bool{}}
}

// Unlimited is a size that every generation fits.
const Unlimited = math.MaxUint64

// ErrTooLarge means that a generation does not fit in a cache's limit.
var ErrTooLarge = errors.New("it does not fit in the cache")

// Stock fetches what the cache lacks of the actor's newest generation, drops the packs that this
// does not read, and returns the most that the cache can then hold. It fetches no page if that is over limit.
func (s *Cache) Stock(ctx context.Context, limit uint64) (size uint64, _ error) {
	h, g, err := s.newest(ctx)
	if err != nil {
		return 0, err
	}
	return s.packs.stockUpTo(ctx, h.Latest().Manifest, g, limit)
}

// StockAll is Stock without a limit. It returns the head and the generation that it has fetched.
func (s *Cache) StockAll(ctx context.Context) (Head, *Generation, error) {
	for failed := uint64(0); ; {
		h, g, err := s.newest(ctx)
		if err == nil {
			_, err = s.packs.stockUpTo(ctx, h.Latest().Manifest, g, Unlimited)
		}
		// Nothing keeps a generation of a running actor from being collected meanwhile.
		if !errors.Is(err, blob.ErrNotFound) || h.Generation == failed {
			return h, g, err
		}
		failed = h.Generation
	}
}

func (s *Cache) newest(ctx context.Context) (Head, *Generation, error) {
	h, err := s.repo.Head(ctx, s.id)
	if err != nil {
		return h, nil, err
	}
	g, err := s.repo.Open(ctx, h.Latest().Manifest)
	return h, g, err
}

// stockUpTo drops the packs that g, whose manifest is at ref, does not read, and fetches what the cache lacks of its pages.
// It returns the most that the cache can then hold, or [ErrTooLarge] if that is over limit.
func (s *packCache) stockUpTo(ctx context.Context, ref Ref, g *Generation, limit uint64) (size uint64, _ error) {
	size, err := s.prune(ref, g.manifest, limit)
	if err != nil {
		return 0, err
	}
	return size, s.stock(ctx, slices.Collect(maps.Values(g.index))...)
}

// prune drops the packs that the manifest at ref does not read, and returns the size of those that it does.
func (s *packCache) prune(ref Ref, m manifest, limit uint64) (size uint64, _ error) {
	live := map[string]bool{cachePath(s.repo.cache, ref.Key): true}
	for key, pack := range m.Packs {
		live[cachePath(s.repo.cache, key)], size = true, size+pack.Size
	}
	if size > limit {
		return 0, fmt.Errorf("%w: %d bytes of %d", ErrTooLarge, size, limit)
	}
	maps.DeleteFunc(s.stocked, func(ref Ref, _ bool) bool {
		_, read := m.Packs[ref.Key]
		return !read
	})
	maps.DeleteFunc(s.whole, func(key string, _ bool) bool { return !live[cachePath(s.repo.cache, key)] })
	entries, err := os.ReadDir(s.repo.cache)
	for _, entry := range entries {
		if path := filepath.Join(s.repo.cache, entry.Name()); !live[path] {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return size, err
}

// Add puts a whole pack in the cache, which need not be in the store yet. Any goroutine may call it.
func (s *packCache) Add(key string, pack []byte) error { return s.repo.writeCache(key, pack, 0) }

// TopUp fetches what the cache lacks of one space of g.
func (s *packCache) TopUp(ctx context.Context, g *Generation, space string) error {
	return s.stock(ctx, g.index[space], g.index[patchPrefix+space])
}

func (s *packCache) stock(ctx context.Context, spaces ...extents) error {
	var lacking extents
	for _, space := range spaces {
		for _, e := range space {
			if e.frame.stored() && !s.stocked[e.frame.Ref] && !s.whole[e.frame.Key] {
				lacking = append(lacking, e)
			}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(page.Width(ctx, parallelReads))
	for batch := range spans(lacking) {
		group.Go(func() error {
			return s.repo.fetchSpan(ctx, batch, func(stored []byte) error {
				return s.repo.writeCache(batch[0].frame.Key, stored, batch[0].frame.Offset)
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, e := range lacking {
		s.stocked[e.frame.Ref] = true
	}
	return nil
}

// Add puts a whole pack in the cache, which need not be in the store yet. Any goroutine may call it.
func (s *Cache) Add(key string, pack []byte) error { return s.packs.Add(key, pack) }

// TopUp fetches what the cache lacks of one space of g.
func (s *Cache) TopUp(ctx context.Context, g *Generation, space string) error {
	return s.packs.TopUp(ctx, g, space)
}
