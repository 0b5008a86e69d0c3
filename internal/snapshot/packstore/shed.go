package packstore

import (
	"maps"
	"os"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// This file has a [Cache] do without packs that the store has. Any goroutine may call its methods.

// allPacks stands in the gone set for every key.
const allPacks = ""

// Shed removes all but the packs of provisional cuts.
func (s *Cache) Shed() {
	r := s.received
	entries, _ := os.ReadDir(s.packs.cache) // First, so that no file is newer than its receipt.
	s.remove(func(key string, pack receipt) bool { return pack.whole && pack.place == cached && !r.cut.own[key] })
	spared := map[string]bool{}
	for key := range r.choose(func(string, receipt) bool { return true }) {
		spared[cachePath(s.packs.cache, key)] = true
	}
	removeEntries(s.packs.cache, entries, spared)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.gone[allPacks] = true
}

// Mirrored says that the pages of these packs are kept in another form, in place of those of the last call.
// The cache removes them, and fetches them no more.
func (s *Cache) Mirrored(packs map[string]bool) {
	r := s.received
	r.mu.Lock()
	before := r.mirrored
	r.mirrored = packs
	r.mu.Unlock()
	// Those of cuts stay until they have been committed.
	s.remove(func(key string, pack receipt) bool { return packs[key] && pack.place == cached && !r.cut.own[key] })
	removed := map[string]bool{}
	for key := range packs {
		if !before[key] && r.get(key) == (receipt{}) {
			removed[key] = true
			_ = os.Remove(cachePath(s.packs.cache, key)) // Otherwise the next pruning does.
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.Copy(r.gone, removed)
}

// OnlyOf returns the packs of which g reads nothing but pages of one space. The page under a patch does not count, as the next patch needs it again.
func (g *Generation) OnlyOf(space string) map[string]bool {
	packs := map[string]bool{}
	for _, e := range g.Index[space] {
		packs[e.Frame.Key] = true
	}
	others := format.Index{}
	maps.Copy(others, g.Index)
	others[space] = g.Index[space].Within(g.Index[format.PatchPrefix+space].Ranges())
	for _, extents := range others {
		for _, e := range extents {
			delete(packs, e.Frame.Key)
		}
	}
	for _, ref := range records(g.Manifest) {
		delete(packs, ref.Key)
	}
	delete(packs, format.Zeros.Key)
	return packs
}

// records returns where a manifest's state and layers lie.
func records(m format.Manifest) []format.Ref {
	return append([]format.Ref{m.State, m.StateBase}, m.Layers...)
}
