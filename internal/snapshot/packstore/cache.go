package packstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

func cachePath(dir, key string) string {
	return filepath.Join(dir, fmt.Sprintf("%x", xxh3.HashString128(key).Bytes()))
}

func (ps *Store) readCache(key string, p []byte, off uint64) bool {
	return ps.received.read(key, p, off) || ps.cache != "" && readPack(ps.cache, key, p, off)
}

func readPack(dir, key string, p []byte, off uint64) bool {
	f, err := os.Open(cachePath(dir, key))
	if err != nil {
		return false
	}
	defer f.Close()
	_, err = f.ReadAt(p, int64(off))
	return err == nil
}

func (ps *Store) writeCache(key string, p []byte, off uint64) error {
	return writePack(ps.cache, key, p, off)
}

func writePack(dir, key string, p []byte, off uint64) error {
	if err := room.Of(dir).CheckCache(int64(len(p))); err != nil {
		return err
	}
	f, err := os.OpenFile(cachePath(dir, key), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(writeInPieces(f, p, int64(off)), f.Close())
}

// writeInPieces keeps each write under the size of a huge page, or else the page cache would take whole ones. Those are what a virtual
// machine hands back to its host, and are ten times slower to fill. See journal/a-hot-cuts-processor-time.md.
func writeInPieces(f io.WriterAt, p []byte, off int64) error {
	const piece = 1 << 20
	for part := range slices.Chunk(p, piece) {
		if _, err := f.WriteAt(part, off); err != nil {
			return err
		}
		off += piece
	}
	return nil
}

// A Cache fills the directory of a [Store] with sparse copies of packs. One goroutine at a time may use it.
type Cache struct {
	packs   *Store
	stocked map[format.Ref]bool
	// whole has the keys of the packs that Follow has copied.
	whole map[string]bool
	// received is what the actor's owner has sent.
	received *received
}

// NewCache returns an empty cache in the directory that was given to [Store.WithCache].
func (ps *Store) NewCache(cuts Allowance) *Cache {
	s := &Cache{packs: ps, stocked: map[format.Ref]bool{}, whole: map[string]bool{}, received: &received{allowance: cuts, memory: newMemoryFile(cuts), packs: map[string]receipt{}, gone: map[string]bool{}}}
	s.packs = s.Over(ps)
	return s
}

// Over is [Store.WithCache] for the cache's directory, and also reads the packs that lie in memory. Any goroutine may call it.
func (s *Cache) Over(ps *Store) *Store {
	over := ps.WithCache(s.packs.cache)
	over.received = s.received
	return over
}

// ErrTooLarge means that a generation does not fit in a cache's limit.
var ErrTooLarge = errors.New("it does not fit in the cache")

// Stock drops the packs that g, whose manifest is at ref, does not read, and fetches what the cache lacks of its pages.
// It returns the most that the cache can then hold, or [ErrTooLarge] if that is over limit.
func (s *Cache) Stock(ctx context.Context, ref format.Ref, g *Generation, limit uint64) (size uint64, err error) {
	if _, size, err = s.prune(ref, g.Manifest, limit); err != nil {
		return 0, err
	}
	return size, s.stock(ctx, slices.Collect(maps.Values(g.Index))...)
}

// prune drops the packs that neither the pinned cut nor the manifest at ref needs. It returns those of the latter that the cache should have, and their size.
func (s *Cache) prune(ref format.Ref, m format.Manifest, limit uint64) (wanted map[string]format.PackInfo, size uint64, _ error) {
	r := s.received
	r.mu.Lock()
	cut, mirrored, gone := r.cut, r.mirrored, r.gone
	r.gone = map[string]bool{}
	r.mu.Unlock()

	wanted = map[string]format.PackInfo{}
	for key, pack := range m.Packs {
		// A takeover reads no page that the cut has replaced.
		replaced := cut.base == ref && cut.reads != nil && !cut.needs(key) && key != ref.Key && !slices.ContainsFunc(records(m), func(r format.Ref) bool { return r.Key == key })
		if !replaced && !mirrored[key] {
			wanted[key], size = pack, size+pack.Size
		}
	}
	// A later generation than the cut's base may have left some of its packs, and the store may then delete those.
	keys := map[string]bool{ref.Key: true}
	for _, packs := range []map[string]format.PackInfo{wanted, cut.reads} {
		for key := range packs {
			keys[key] = !mirrored[key]
		}
	}
	maps.DeleteFunc(s.stocked, func(ref format.Ref, _ bool) bool { return !keys[ref.Key] || gone[ref.Key] || gone[allPacks] })
	maps.DeleteFunc(s.whole, func(key string, _ bool) bool { return !keys[key] || gone[key] || gone[allPacks] })

	entries, err := os.ReadDir(s.packs.cache) // First, so that no file is newer than its receipt.
	for _, key := range s.pruneReceived(m, func(key string) bool { return keys[key] }) {
		keys[key] = true
	}
	live := map[string]bool{}
	for key, kept := range keys {
		live[cachePath(s.packs.cache, key)] = kept
	}
	removeEntries(s.packs.cache, entries, live)
	if size > limit { // Only now, as the owner goes on sending packs to a cache that is too small.
		return nil, 0, fmt.Errorf("%w: %d bytes of %d", ErrTooLarge, size, limit)
	}
	return wanted, size, err
}

// TopUp fetches what the cache lacks of one space of g.
func (s *Cache) TopUp(ctx context.Context, g *Generation, space string) error {
	return s.stock(ctx, g.Index[space], g.Index[format.PatchPrefix+space])
}

func (s *Cache) stock(ctx context.Context, spaces ...format.Extents) error {
	s.received.mu.Lock()
	mirrored := s.received.mirrored
	s.received.mu.Unlock()
	var lacking format.Extents
	for _, space := range spaces {
		for _, e := range space {
			if e.Frame.Stored() && !s.stocked[e.Frame.Ref] && !s.whole[e.Frame.Key] && !mirrored[e.Frame.Key] && !s.received.has(e.Frame.Key) {
				lacking = append(lacking, e)
			}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(page.Width(ctx, parallelReads))
	for batch := range spans(lacking) {
		group.Go(func() error {
			defer page.AwaitTurn(ctx)()
			return s.packs.fetchSpan(ctx, batch, func(stored []byte) error {
				return s.packs.writeCache(batch[0].Frame.Key, stored, batch[0].Frame.Offset)
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, e := range lacking {
		s.stocked[e.Frame.Ref] = true
	}
	return nil
}

// Follow copies whole the packs that the manifest at ref lists, and drops all others. It returns their size, and how much it has fetched.
// If limit, given how much the last few generations have stored, is less than that size, it returns [ErrTooLarge].
func (s *Cache) Follow(ctx context.Context, ref format.Ref, limit func(recent uint64) uint64) (size, fetched uint64, _ error) {
	m, err := s.packs.Manifest(ctx, ref)
	if err != nil {
		return 0, 0, err
	}
	var recent uint64
	for _, pack := range m.Packs {
		if m.IsRecent(pack) {
			recent += pack.Size
		}
	}
	wanted, size, err := s.prune(ref, m, limit(recent))
	if err != nil {
		return 0, 0, err
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(blob.Patient(blob.Immutable(ctx)))
	group.SetLimit(page.Width(ctx, parallelReads))
	lacking := slices.DeleteFunc(slices.Collect(maps.Keys(wanted)), func(key string) bool { return s.whole[key] || s.received.has(key) })
	// The oldest are the likeliest to last.
	slices.SortFunc(lacking, func(a, b string) int { return cmp.Compare(m.Packs[a].Generation, m.Packs[b].Generation) })
	for _, key := range lacking {
		group.Go(func() error {
			if err := s.copyPack(ctx, key, m.Packs[key].Size); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			s.whole[key], fetched = true, fetched+m.Packs[key].Size
			return nil
		})
	}
	err = group.Wait()
	return size, fetched, err
}

func (s *Cache) copyPack(ctx context.Context, key string, size uint64) error {
	buffer := spanBuffers.Get()
	defer spanBuffers.Put(buffer)
	err := ctx.Err()
	for off := uint64(0); off < size && err == nil; off += maxSpan {
		part, done := buffer[:min(maxSpan, size-off)], page.AwaitTurn(ctx)
		err = blob.RetryOn(ctx, s.packs.downloads, len(part), func(ctx context.Context) error {
			return s.packs.store.ReadAt(ctx, key, part, int64(off))
		})
		done()
		if err == nil {
			err = s.packs.writeCache(key, part, off)
		}
	}
	if err != nil {
		return err
	}
	return writeBack(cachePath(s.packs.cache, key))
}

// StockSpace fetches all of one space of a generation, and its index, to the directory of [Store.WithCache].
func (ps *Store) StockSpace(ctx context.Context, manifest format.Ref, name string) error {
	g, err := ps.Open(ctx, manifest)
	if err != nil {
		return err
	}
	return ps.NewCache(OnDisk).TopUp(ctx, g, name)
}
