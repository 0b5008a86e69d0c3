package packstore

import (
	"context"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// receivedFor is how long a pack that an owner has sent waits for a generation or a provisional cut that reads it.
// It waits no longer once a generation reads one that came overtakenBy later.
const receivedFor, overtakenBy = time.Minute, 5 * time.Second

// received is the packs that a [Cache] has been sent. The zero value has none. Goroutines may share it.
type received struct {
	mu    sync.Mutex
	packs map[string]receipt
	// pinned has the keys of the provisional cut's own packs, and cut is its manifest.
	pinned map[string]bool
	cut    format.Ref
}

type receipt struct {
	at    time.Time
	whole bool
}

func (r *received) note(key string, whole bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.packs == nil {
		r.packs = map[string]receipt{}
	}
	r.packs[key] = receipt{time.Now(), whole || r.packs[key].whole}
}

func (r *received) has(key string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.packs[key].whole
}

func (r *received) awaitedLocked(key string) bool {
	return r.pinned[key] || time.Since(r.packs[key].at) < receivedFor
}

// prune forgets the packs that are neither read, pinned nor new, and returns the others.
func (r *received) prune(read func(key string) bool) (spared []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var newest time.Time
	for key, pack := range r.packs {
		if pack.at.After(newest) && read(key) {
			newest = pack.at
		}
	}
	for key, pack := range r.packs {
		if read(key) || r.pinned[key] || r.awaitedLocked(key) && newest.Sub(pack.at) < overtakenBy {
			spared = append(spared, key)
		} else {
			delete(r.packs, key)
		}
	}
	return spared
}

// Add puts a whole pack in the cache, which need not be in the store yet. Any goroutine may call it, as it may the methods below.
func (s *Cache) Add(key string, pack []byte) error {
	s.received.note(key, false)
	err := s.packs.writeCache(key, pack, 0)
	s.received.note(key, err == nil)
	writeBackLater(cachePath(s.packs.cache, key))
	return err
}

// Receiving reports whether any added pack is pinned or new.
func (s *Cache) Receiving() bool {
	s.received.mu.Lock()
	defer s.received.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.received.packs)), s.received.awaitedLocked)
}

// Lacking returns the keys of those packs that have not been added whole, or have gone since.
func (s *Cache) Lacking(packs []format.Ref) (keys []string) {
	for _, whole := range packs {
		if info, err := os.Stat(cachePath(s.packs.cache, whole.Key)); err != nil || uint64(info.Size()) != whole.Length || !s.received.has(whole.Key) {
			keys = append(keys, whole.Key)
		}
	}
	return keys
}

// Pin keeps a cut's added packs, and whatever else the cache has that its manifest lists, in place of the last cut.
// It removes the other added packs whose keys have the prefix.
func (s *Cache) Pin(prefix string, packs []format.Ref, manifest format.Ref) {
	r, pinned := &s.received, make(map[string]bool, len(packs))
	for _, whole := range packs {
		pinned[whole.Key] = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pinned, r.cut = pinned, manifest
	for key := range r.packs {
		if !pinned[key] && strings.HasPrefix(key, prefix) {
			delete(r.packs, key)
			_ = os.Remove(cachePath(s.packs.cache, key)) // Otherwise the next pruning does.
		}
	}
}

// Unpin undoes Pin.
func (s *Cache) Unpin() {
	s.received.mu.Lock()
	defer s.received.mu.Unlock()
	s.received.pinned, s.received.cut = nil, format.Ref{}
}

// pinnedReads returns the packs that the pinned cut reads. A later generation than its base may have left some of them, and the store may then delete those.
func (s *Cache) pinnedReads(ctx context.Context) map[string]format.PackInfo {
	for tried := (format.Ref{}); ; {
		s.received.mu.Lock()
		cut := s.received.cut
		s.received.mu.Unlock()
		if cut == tried {
			return nil
		}
		if m, err := s.packs.Manifest(ctx, cut); err == nil {
			return m.Packs
		}
		tried = cut // The next cut may just have removed its manifest.
	}
}
