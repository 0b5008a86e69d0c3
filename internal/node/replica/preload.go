package replica

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/preload"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// preloadFor is how long preloaded pages wait for the next round of a move that may have been called off.
const preloadFor = time.Minute

// A preloaded is the memory of an actor that is about to move here. It begins with none.
type preloaded struct {
	ledger *capacity.Ledger

	mu     sync.Mutex
	pages  *preload.Copy
	of     *packstore.Generation // in which all those pages are the same
	expiry *time.Timer
}

// memorySpaces returns the spaces that a restore loads into processes, and their size.
func memorySpaces(g *packstore.Generation) (names []string, size uint64) {
	for _, name := range g.Spaces() {
		if strings.HasPrefix(name, "mem/") || strings.HasPrefix(name, "shm/") {
			names, size = append(names, name), size+g.Space(name).Present().Len()
		}
	}
	return names, size
}

// update brings the pages up to a generation, and reports whether it holds all of its memory.
// It holds none of an actor whose forks make that more than its limit, that the host can hardly spare, or that was mostly in swap.
func (p *preloaded) update(ctx context.Context, g *packstore.Generation, limit int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	names, size := memorySpaces(g)
	if p.pages == nil {
		p.pages, p.expiry = &preload.Copy{}, time.AfterFunc(preloadFor, p.drop)
	}
	defer p.expiry.Reset(preloadFor)
	p.forgetChangesLocked(g, names)
	// Pages that were replaced leave gaps, so the copy can be larger than what it holds.
	if held := p.pages.Size(); size > uint64(limit) || g.Manifest.Footprint.MostlySwapped() || held > 2*uint64(limit) || !p.ledger.MayPreload(size-min(size, held)) {
		p.pages.Retain(nil)
		return false
	}
	return !slices.ContainsFunc(names, func(name string) bool { return p.pages.Fill(ctx, name, g.Space(name)) != nil })
}

func (p *preloaded) forgetChangesLocked(g *packstore.Generation, names []string) {
	if p.pages.Retain(names); p.of != nil {
		for _, name := range names {
			p.pages.Discard(name, g.Since(p.of, name))
		}
	}
	p.of = g
}

func (p *preloaded) handOver(g *packstore.Generation) (src page.Source, done func()) {
	if !p.mu.TryLock() { // The round of a move that was called off must not hold up a restore.
		return g, func() {}
	}
	defer p.mu.Unlock()
	pages := p.pages
	if pages == nil {
		return g, func() {}
	}
	names, _ := memorySpaces(g)
	p.forgetChangesLocked(g, names)
	p.expiry.Stop()
	p.pages, p.of = nil, nil
	return pages.Over(g), func() { pages.Retain(nil) }
}

func (p *preloaded) drop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pages != nil {
		p.expiry.Stop()
		p.pages.Retain(nil)
		p.pages, p.of = nil, nil
	}
}

// Preload brings the copy's memory up to a generation, and reports whether it holds all of that. It holds none of one that has more than limit.
func (c *Copy) Preload(ctx context.Context, g *packstore.Generation, limit int64) bool {
	return c.memory.update(ctx, g, limit)
}

// HandOverMemory returns a generation's spaces, with the pages that have not changed in it taken from the copy.
// The copy gives those up for good, and the caller must call done once it has no more use for them.
func (c *Copy) HandOverMemory(g *packstore.Generation) (src page.Source, done func()) {
	return c.memory.handOver(g)
}
