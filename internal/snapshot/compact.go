package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

const (
	// A pack has settle generations for its hot pages to die by themselves.
	settle = 4
	// Dead bytes may come to wastePercent of the pages' own size, and always to leastWaste.
	// A restore fetches many of them, so they stay under five quarters of the live ones.
	wastePercent, leastWaste = 40, 512 << 10
	smallPack                = 128 << 10
	// One compaction moves about maxMove stored bytes, holds moveBatch bytes of pages at once, and fetches them moveWidth requests at a time.
	maxMove, moveBatch, moveWidth = 32 << 20, 8 << 20, 4
)

// Each pack costs a restore one request, and every manifest one entry. So only so many may have under so many live bytes.
var crowds = []struct {
	most int
	live int64
}{{28, smallPack}, {768, 1 << 20}}

// A compaction is a second copy of the live pages of some packs. The next generation reads those in their place.
type compaction struct {
	victims map[string]bool
	// from is where the pages were.
	from format.Index
	// moved and sizes are nil until the copies are durable.
	moved format.Index
	sizes map[string]uint64
}

// Wasteful reports whether Compact has anything to do.
func (w *Writer) Wasteful() bool {
	w.mu.Lock()
	base, free := w.base, w.compaction == nil
	w.mu.Unlock()
	return free && len(w.victims(base)) > 0
}

// Compacted reports whether a compaction waits for the next generation.
func (w *Writer) Compacted() bool { return w.readyCompaction() != nil }

func (w *Writer) readyCompaction() *compaction {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.compaction == nil || w.compaction.moved == nil {
		return nil
	}
	return w.compaction
}

// Compact stores again the live pages of packs that are mostly dead, too many or from before the actor had keys, and returns
// the bytes that it uploaded. It runs beside Upload and Commit, and delays neither.
func (w *Writer) Compact(ctx context.Context) (stored uint64, err error) {
	w.mu.Lock()
	base := w.base
	w.mu.Unlock()
	return w.compact(ctx, base, w.victims(base))
}

// compact does nothing if another compaction is under way or waits, or if base is no longer the writer's.
func (w *Writer) compact(ctx context.Context, base *baseline, victims map[string]bool) (stored uint64, err error) {
	c := &compaction{victims: victims}
	w.mu.Lock()
	if w.compaction != nil || w.base != base || len(victims) == 0 {
		w.mu.Unlock()
		return 0, nil
	}
	w.compaction = c
	w.mu.Unlock()

	var moved format.Index
	from := base.index.In(c.victims)
	p, err := w.withPacker(blob.Patient(ctx), false, func(p *packer) (err error) {
		p.beside = w.Beside
		source := p.repo.Packs
		if !w.carries() { // A cloud's store bills each request.
			var done func()
			source, done = source.Prefetch(p.ctx, from)
			defer done()
		}
		moved, err = p.move(source, from)
		return err
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.compaction = nil
		return p.stats.StoredBytes, fmt.Errorf("compact: %w", err)
	}
	c.from, c.moved, c.sizes = from, moved, p.sizes
	return p.stats.StoredBytes, nil
}

// layer returns the copies of those pages that x still has where they were copied from.
// One that has been borrowed since may lie elsewhere in the victims.
func (c *compaction) layer(x format.Index) format.Index {
	still := x.In(c.victims)
	for name, s := range still {
		still[name] = c.moved[name].Within(s.Ranges().Subtract(s.Differences(c.from[name])))
	}
	return still
}

// copiesOf returns where u has the pages of x, which its provisional cut had in the packs that its compaction has emptied.
// A later cut may have borrowed them for another space, in which they have the same offsets.
func (u *Upload) copiesOf(x format.Index) format.Index {
	was, copies := u.spooled.index.In(u.compaction.victims), format.Index{}
	for name, s := range x {
		left := s.Ranges()
		take := func(from string) {
			same := left.Subtract(s.Differences(was[from]))
			copies[name] = copies[name].Under(u.next.index[from].Within(same))
			left = left.Subtract(same)
		}
		take(name)
		for lender := range was {
			if len(left) == 0 {
				break
			}
			take(lender)
		}
	}
	return copies
}

// live returns the bytes that g's pages, layers and state's base take of each pack.
func (g *baseline) live() map[string]int64 {
	live := maps.Clone(g.weight.Packs)
	for i := 0; live != nil && i < len(g.layers); i++ {
		live[g.layers[i].Ref.Key] += int64(g.layers[i].Ref.Length)
	}
	if ref := g.state.ref; live != nil && ref != (format.Ref{}) {
		live[ref.Key] += int64(ref.Length)
	}
	return live
}

// A pack is one that compaction might empty. Its age is in generations.
type pack struct {
	key             string
	live, size, age int64
}

// gain weighs what emptying it frees against what that copies. The live pages of a young pack may yet die by themselves.
func (p pack) gain() float64 { return float64(p.age) * float64(p.size-p.live) / float64(p.live) }

// byGain sorts first the packs that gain most.
func byGain(a, b pack) int { return cmp.Or(cmp.Compare(b.gain(), a.gain()), cmp.Compare(a.key, b.key)) }

// plainPacks returns those of an actor's own packs in which g has pages or layers that are not encrypted.
// An ancestor's are left out: each of its forks would store all of them again.
func (g *baseline) plainPacks(id string) []string {
	plain := map[string]bool{}
	note := func(ref format.Ref) {
		if ref.KeyID == format.NoKey {
			plain[ref.Key] = true
		}
	}
	for _, l := range g.layers {
		note(l.Ref)
	}
	for _, s := range g.index {
		for _, e := range s {
			note(e.Frame.Ref)
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(plain)), func(key string) bool { return !strings.HasPrefix(key, format.DataPrefix(id)) })
}

// victims returns those of [baseline.victims], or else the next plain packs. Those free no room, so they wait while the store is short of it.
func (w *Writer) victims(g *baseline) map[string]bool {
	short := w.short.Load()
	victims := g.victims(short)
	if len(victims) > 0 || len(w.plain) == 0 || short {
		return victims
	}
	live, room := g.live(), int64(maxMove)
	for _, key := range w.plain {
		if room > 0 && live[key] > 0 {
			victims[key], room = true, room-live[key]
		}
	}
	return victims
}

// victims chooses the packs whose live bytes should move: those that gain most, and enough of
// them that the next compaction is some way off. It tolerates less waste if the store is short of room.
func (g *baseline) victims(short bool) map[string]bool {
	var settled []pack
	var waste, live int64
	reads := g.live()
	for key, info := range g.manifest.Packs {
		p := pack{key, reads[key], int64(info.Size), int64(g.manifest.Generation - info.Generation)}
		// A borrowed page counts for each space that has it, as it would be copied for each.
		if live += min(p.live, p.size); p.live > 0 && info.Generation+settle <= g.manifest.Generation {
			settled, waste = append(settled, p), waste+max(0, p.size-p.live)
		}
	}
	victims, room := map[string]bool{}, int64(maxMove)
	take := func(p pack) {
		if room > 0 && !victims[p.key] {
			victims[p.key], room, waste = true, room-p.live, waste-p.size+p.live
		}
	}
	slices.SortFunc(settled, func(a, b pack) int { return cmp.Or(cmp.Compare(a.live, b.live), cmp.Compare(a.key, b.key)) })
	for _, crowd := range crowds {
		if n := sort.Search(len(settled), func(i int) bool { return settled[i].live >= crowd.live }); n > crowd.most {
			for _, p := range settled[:n-crowd.most/2] {
				take(p)
			}
		}
	}
	allowed := min(g.weight.Pages*wastePercent/100, live*5/4)
	if short {
		allowed /= 4
	}
	if waste > max(allowed, leastWaste) {
		slices.SortFunc(settled, byGain)
		for _, p := range settled {
			if waste > allowed*7/8 && 2*p.live < p.size {
				take(p)
			}
		}
	}
	return victims
}

// move reads the pages of x from source and stores them again, large spaces in packs of their own, and returns where they now are.
func (p *packer) move(source *packstore.Store, x format.Index) (format.Index, error) {
	for name, s := range x {
		p.flushOver(2 * smallPack)
		// The pages may be far larger than what they compress to, so move a bounded number at once.
		for len(s) > 0 {
			n := s.Prefix(moveBatch)
			pages := &pageMap{pages: map[uint64][]byte{}}
			if err := source.LoadStored(page.WithWidth(p.ctx, moveWidth), s[:n], pages.put); err != nil {
				return nil, err
			}
			var work errgroup.Group
			work.SetLimit(1)
			p.addPages(&work, input{name: name, data: pages}, s[:n].Ranges())
			if err := cmp.Or(work.Wait(), p.ctx.Err()); err != nil {
				return nil, err
			}
			s = s[n:]
		}
	}
	return p.takeIndex(), nil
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
