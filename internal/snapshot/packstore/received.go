package packstore

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// This file has the packs that an owner sends to a [Cache]. Any goroutine may call its methods.
//
// The packs of provisional cuts are in no store, so they have an [Allowance] of their own, and lie in memory while that permits.
// Every other pack can be fetched again. See journal/follower-disk.md.

// receivedFor is how long a pack that an owner has sent waits for a generation or a provisional cut that reads it.
// It waits no longer once a generation reads one that came overtakenBy later.
const receivedFor, overtakenBy = time.Minute, 5 * time.Second

// ErrNoRoom refuses a pack of a provisional cut.
var ErrNoRoom = errors.New("it has neither the memory nor the disk for the cut")

// An Allowance bounds the packs of one cache's provisional cuts. Its methods add so many bytes to what the cache holds, or report that those do not fit.
// They take a negative number always, and do no I/O.
type Allowance interface {
	AddMemory(bytes int64) bool
	AddDisk(bytes int64) bool
}

// OnDisk is an allowance of no memory and any disk.
var OnDisk Allowance = onDisk{}

type onDisk struct{}

func (onDisk) AddMemory(int64) bool { return false }
func (onDisk) AddDisk(int64) bool   { return true }

// A place says where a received pack lies, and so what it counts against.
type place int

const (
	cached place = iota
	cutOnDisk
	cutInMemory
)

// A receipt is one received pack.
type receipt struct {
	at    time.Time
	whole bool
	place place
	// offset is that in the memory file.
	size, offset int64
}

// received is the packs that a [Cache] has been sent. Goroutines may share it.
type received struct {
	allowance Allowance
	memory    *memoryFile

	mu    sync.Mutex // guards the rest, and is never held during I/O
	packs map[string]receipt
	cut   pinnedCut
	// mirrored has the packs that the cache does without, and gone those that were removed since the last pruning.
	mirrored, gone map[string]bool
}

// A pinnedCut is the provisional cut that a cache holds. Its maps never change.
type pinnedCut struct {
	base format.Ref
	// own has the keys of its offer's packs. Reads has all that its manifest lists, and is nil if the cache lacks that manifest.
	own   map[string]bool
	reads map[string]format.PackInfo
}

func (c pinnedCut) needs(key string) bool {
	_, read := c.reads[key]
	return read || c.own[key]
}

func (r *received) get(key string) receipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.packs[key]
}

func (r *received) has(key string) bool { return r.get(key).whole }

// read fills p from a pack in memory, if r is not nil and has it there.
func (r *received) read(key string, p []byte, off uint64) bool {
	if r == nil {
		return false
	}
	pack := r.get(key)
	if pack.place != cutInMemory || off+uint64(len(p)) > uint64(pack.size) {
		return false
	}
	return r.memory.readAt(p, pack.offset+int64(off)) && r.get(key) == pack // Otherwise another pack may have taken its place.
}

// replace gives a key another receipt, and frees what the old one has taken.
func (r *received) replace(key string, pack receipt) {
	r.mu.Lock()
	old := r.packs[key]
	r.packs[key] = pack
	r.mu.Unlock()
	r.free(old)
}

func (r *received) free(pack receipt) {
	switch pack.place {
	case cutInMemory:
		r.memory.free(pack.offset, pack.size)
	case cutOnDisk:
		r.allowance.AddDisk(-pack.size)
	}
}

func (r *received) awaitedLocked(key string) bool {
	return r.cut.own[key] || time.Since(r.packs[key].at) < receivedFor
}

// Add puts a whole pack in the cache, which need not be in the store yet.
func (s *Cache) Add(key string, pack []byte) error {
	r, size := s.received, int64(len(pack))
	if !format.IsSpooled(key) {
		return s.write(key, pack, cached)
	}
	if offset, err := r.memory.add(pack); err == nil {
		r.replace(key, receipt{time.Now(), true, cutInMemory, size, offset})
		return nil
	}
	if !r.allowance.AddDisk(size) {
		return ErrNoRoom
	}
	return s.write(key, pack, cutOnDisk)
}

// write puts a pack in the directory. A cut's must have been added to the allowance.
func (s *Cache) write(key string, pack []byte, to place) error {
	r := s.received
	r.mu.Lock()
	coming := r.packs[key]
	coming.at = time.Now() // So no pruning removes the file meanwhile.
	r.packs[key] = coming
	r.mu.Unlock()
	written := receipt{at: coming.at, whole: true, place: to, size: int64(len(pack))}
	if err := s.packs.writeCache(key, pack, 0); err != nil {
		r.free(written)
		return err
	}
	r.replace(key, written)
	writeBackLater(cachePath(s.packs.cache, key), nil)
	return nil
}

// choose returns the received packs that match, which is called under the lock.
func (r *received) choose(match func(key string, pack receipt) bool) map[string]receipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	chosen := map[string]receipt{}
	for key, pack := range r.packs {
		if match(key, pack) {
			chosen[key] = pack
		}
	}
	return chosen
}

// remove drops the received packs that match.
func (s *Cache) remove(match func(key string, pack receipt) bool) {
	r := s.received
	doomed := r.choose(func(key string, pack receipt) bool {
		if !match(key, pack) {
			return false
		}
		delete(r.packs, key)
		return true
	})
	for key, pack := range doomed {
		if pack.place != cutInMemory {
			_ = os.Remove(cachePath(s.packs.cache, key)) // Otherwise the next pruning does.
		}
		r.free(pack)
	}
}

// relocate has a cut's pack lie in the directory.
func (s *Cache) relocate(key string, pack receipt, to place) error {
	r := s.received
	if pack.place == cutOnDisk {
		pack.place = to
		r.replace(key, pack)
		return nil
	}
	content := make([]byte, pack.size)
	if !r.read(key, content, 0) { // A newer cut has done without it.
		return nil
	}
	if to == cutOnDisk && !r.allowance.AddDisk(pack.size) {
		return ErrNoRoom
	}
	defer r.memory.spares.Empty() // The pack would otherwise take room twice.
	return s.write(key, content, to)
}

// Spill moves the packs that lie in memory to the disk. After an error some are left.
func (s *Cache) Spill() error {
	s.received.memory.spares.Empty()
	for key, pack := range s.received.choose(func(_ string, pack receipt) bool { return pack.place == cutInMemory }) {
		if err := s.relocate(key, pack, cutOnDisk); err != nil {
			return err
		}
	}
	return nil
}

// pruneReceived drops the packs that are neither wanted, pinned nor new, and returns the keys of the others.
// Those of cuts that the manifest m lists are in the store, and become ordinary.
func (s *Cache) pruneReceived(m format.Manifest, wanted func(key string) bool) (spared []string) {
	r := s.received
	var newest time.Time
	for _, pack := range r.choose(func(key string, _ receipt) bool { return wanted(key) }) {
		if pack.at.After(newest) {
			newest = pack.at
		}
	}
	s.remove(func(key string, pack receipt) bool {
		return !wanted(key) && !r.cut.own[key] && (r.mirrored[key] && m.Packs[key].Size > 0 || !r.awaitedLocked(key) || newest.Sub(pack.at) >= overtakenBy)
	})
	for key, pack := range r.choose(func(key string, pack receipt) bool { return pack.place != cached && m.Packs[key].Size > 0 }) {
		if s.relocate(key, pack, cached) != nil {
			s.remove(func(other string, _ receipt) bool { return other == key })
		}
	}
	return slices.Collect(maps.Keys(r.choose(func(string, receipt) bool { return true })))
}

// Receiving reports whether any added pack is pinned or new.
func (s *Cache) Receiving() bool {
	return len(s.received.choose(func(key string, _ receipt) bool { return s.received.awaitedLocked(key) })) > 0
}

// Lacking returns the keys of those packs that have not been added whole, or have gone since.
func (s *Cache) Lacking(packs []format.Ref) (keys []string) {
	for _, whole := range packs {
		pack := s.received.get(whole.Key)
		if pack.whole && pack.place != cutInMemory {
			info, err := os.Stat(cachePath(s.packs.cache, whole.Key))
			pack.whole = err == nil && info.Size() == pack.size
		}
		if !pack.whole || uint64(pack.size) != whole.Length {
			keys = append(keys, whole.Key)
		}
	}
	return keys
}

// Pin keeps the added packs of a cut that builds on base, and whatever else the cache has that its manifest lists, in place of the last cut.
// The function that it returns removes the packs of earlier cuts.
func (s *Cache) Pin(packs []format.Ref, manifest, base format.Ref) (tidy func()) {
	r, cut, offline := s.received, pinnedCut{base: base, own: make(map[string]bool, len(packs))}, *s.packs
	for _, whole := range packs {
		cut.own[whole.Key] = true
	}
	offline.offline = true
	if m, err := offline.Manifest(context.Background(), manifest); err == nil {
		cut.reads = m.Packs
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.cut
	r.cut = cut
	return func() {
		s.remove(func(key string, pack receipt) bool {
			return (pack.place != cached || last.own[key]) && !r.cut.needs(key)
		})
	}
}

// Unpin undoes Pin.
func (s *Cache) Unpin() {
	s.received.mu.Lock()
	defer s.received.mu.Unlock()
	s.received.cut = pinnedCut{}
}

// DropCuts removes the packs of all provisional cuts.
func (s *Cache) DropCuts() {
	s.Unpin()
	s.remove(func(_ string, pack receipt) bool { return pack.place != cached })
	s.received.memory.spares.Empty()
}

// Close frees the cache's memory. Its directory can still be read.
func (s *Cache) Close() {
	s.received.memory.close()
	s.remove(func(_ string, pack receipt) bool { return pack.place == cutInMemory })
	s.received.memory.spares.Empty()
}
