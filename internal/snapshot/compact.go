package snapshot

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
)

const (
	// A pack is worth emptying when less than 1/sparse of it is live and it has had
	// settle generations for its hot pages to die by themselves.
	sparse = 3
	settle = 4
	// The limit is lower for a pack so young that retention would keep it anyway, and when bandwidth is short.
	sparseIfYoung, sparseIfFrugal = 6, 8
	// Each pack costs a restore one request, so only maxSmall may have under smallPack live bytes.
	smallPack = 512 << 10
	maxSmall  = 32
	// Compaction moves at most as many stored bytes as were written since it last could, within these bounds.
	minMove, maxMove = 4 << 20, 64 << 20
	// It holds about moveBatch bytes of pages at once.
	moveBatch = 16 << 20
	// compactTime bounds what compaction can add to a commit.
	compactTime = 2 * time.Second
)

// Congested reports whether the store or the way to it has lately been too slow for the uploads, so that compaction should wait.
func (r *Repo) Congested() bool { return r.uploads.Congested() }

// pickVictims chooses the packs of base whose live bytes should move into a new generation.
func pickVictims(base *Generation, livePages map[string]uint64, head Head, written uint64, frugal bool) map[string]bool {
	live := maps.Clone(livePages)
	for _, l := range base.layers {
		live[l.ref.Key] += l.ref.Length
	}
	var settled []string
	small := 0
	for key, info := range base.manifest.Packs {
		if live[key] > 0 && info.Generation+settle <= head.Generation+1 {
			settled = append(settled, key)
			if live[key] < smallPack {
				small++
			}
		}
	}
	slices.SortFunc(settled, func(a, b string) int { return cmp.Or(cmp.Compare(live[a], live[b]), cmp.Compare(a, b)) })

	var young uint64
	if i := slices.IndexFunc(head.Kept, func(k Kept) bool { return k.Name == "" }); i >= 0 {
		young = head.Kept[i].Generation
	}
	victims := map[string]bool{}
	budget := int64(min(max(written, minMove), maxMove))
	for i, key := range settled {
		info, limit := base.manifest.Packs[key], uint64(sparse)
		if frugal {
			limit = sparseIfFrugal
		} else if info.Generation >= young {
			limit = sparseIfYoung
		}
		crowded := small > maxSmall && i < small-maxSmall/2
		if budget > 0 && (crowded || info.Size > smallPack && live[key] < info.Size/limit) {
			victims[key] = true
			budget -= int64(live[key])
		}
	}
	return victims
}

// compact stores again the pages of x that lie in victims, and returns where they now are.
// Pages that it cannot read in time stay where they were.
func (p *packer) compact(x index, victims map[string]bool) (index, error) {
	// Pages that have lasted tend to last on, and would keep a pack of fresh ones from dying.
	p.mu.Lock()
	if len(p.open) >= smallPack {
		p.flushLocked()
	}
	p.mu.Unlock()
	ctx, cancel := context.WithTimeout(p.ctx, compactTime)
	defer cancel()
	var work errgroup.Group
	work.SetLimit(parallelFrames)
	for name, s := range x {
		var doomed extents
		for _, e := range s {
			if victims[e.frame.Key] {
				doomed = append(doomed, e)
			}
		}
		// The pages may be far larger than what they compress to, so move a bounded number at once.
		for len(doomed) > 0 && ctx.Err() == nil {
			n := doomed.prefix(moveBatch)
			pages := &pageMap{pages: map[uint64][]byte{}}
			if err := (space{p.repo, doomed[:n]}).Load(ctx, page.All(), pages.put); err != nil {
				slog.Warn("compaction put off", "error", err)
				cancel()
				break
			}
			p.addPages(&work, input{name: name, data: pages}, doomed[:n].ranges())
			doomed = doomed[n:]
		}
	}
	err := work.Wait()
	return p.takeIndex(), err
}

// A pageMap holds pages by their offset.
type pageMap struct {
	mu    sync.Mutex
	pages map[uint64][]byte
}

func (m *pageMap) put(p []byte, off uint64) error {
	p = slices.Clone(p)
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := 0; i < len(p); i += page.Size {
		m.pages[off+uint64(i)] = p[i : i+page.Size]
	}
	return nil
}

// ReadAt may run only after the last put.
func (m *pageMap) ReadAt(p []byte, off int64) (n int, _ error) {
	for i := 0; i < len(p); i += page.Size {
		n += copy(p[i:], m.pages[uint64(off)+uint64(i)])
	}
	return n, nil
}
