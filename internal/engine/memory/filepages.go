package memory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/host/stage"
)

// A private mapping of a file is never write-protected. The protection of such a page outlasts its discard, and passes to the
// page that replaces it. So a pause finds the changed ones by their hashes.
//
// These pages are read only while their process is stopped, and just after a scan has found them private.
// Reading one that has been discarded would bring in the file's page, which fills a hole of a memfd.

// fileSlice is how much of them one stop stages ahead of the pause.
const fileSlice = 32 << 20

// digests have the hash of what the last commit and the stage hold for each of some pages, unless it is owed. The zero hash matches none.
type digests struct {
	pages  page.Ranges
	hashes [][]xxh3.Uint128 // One list for each of the ranges.
}

func newDigests(pages page.Ranges) digests {
	d, all := digests{pages, make([][]xxh3.Uint128, len(pages))}, make([]xxh3.Uint128, pages.Len()/page.Size)
	for i, r := range pages {
		d.hashes[i], all = all[:r.Len()/page.Size], all[r.Len()/page.Size:]
	}
	return d
}

// at returns nil for any other page.
func (d digests) at(addr uint64) *xxh3.Uint128 {
	i := sort.Search(len(d.pages), func(i int) bool { return d.pages[i].End > addr })
	if i == len(d.pages) || d.pages[i].Start > addr {
		return nil
	}
	return &d.hashes[i][(addr-d.pages[i].Start)/page.Size]
}

// note hashes those of its pages that p holds. Goroutines may call it at once for different pages.
func (d digests) note(p stage.Place) {
	if !d.pages.Meets(page.Range{Start: p.Offset, End: p.Offset + uint64(len(p.Data))}) {
		return
	}
	for off := 0; off < len(p.Data); off += page.Size {
		if h := d.at(p.Offset + uint64(off)); h != nil {
			*h = shmem.Hash(p.Data[off : off+page.Size])
		}
	}
}

// forget makes some of its pages count as changed.
func (d digests) forget(pages page.Ranges) {
	for _, r := range pages {
		clear(d.within(r))
	}
}

// within returns the hashes of a run of its pages.
func (d digests) within(r page.Range) []xxh3.Uint128 {
	i := sort.Search(len(d.pages), func(i int) bool { return d.pages[i].End > r.Start })
	return d.hashes[i][(r.Start-d.pages[i].Start)/page.Size:][:r.Len()/page.Size]
}

// changedSince returns its pages for which old has another hash, or none.
func (d digests) changedSince(old digests) (changed page.Ranges) {
	for i, r := range d.pages {
		for n, now := range d.hashes[i] {
			addr := r.Start + uint64(n)*page.Size
			if was := old.at(addr); was == nil || *was != now {
				changed = changed.Append(page.Range{Start: addr, End: addr + page.Size})
			}
		}
	}
	return changed
}

var digestBuffers pool.Pool[[smallBatch]byte]

// read hashes some of its pages, in a stopped process.
func (d digests) read(from source, pages page.Ranges) error {
	batches := slices.Collect(pages.Batches(smallBatch))
	var next atomic.Int64
	return parallel.All(min(copiers(), (len(batches)+1)/2), func(int) error {
		buffer := digestBuffers.Get()
		defer digestBuffers.Put(buffer)
		for n := next.Add(1); n <= int64(len(batches)); n = next.Add(1) {
			places, free := make([]stage.Place, len(batches[n-1])), buffer[:]
			for i, r := range batches[n-1] {
				places[i], free = stage.Place{Offset: r.Start, Data: free[:r.Len()]}, free[r.Len():]
			}
			r := reader{source: from}
			r.read(places)
			if err := errors.Join(r.err, unreadable(r.unread)); err != nil {
				return err
			}
			for _, p := range places {
				d.note(p)
			}
		}
		return nil
	})
}

// privateIn returns those of some pages that hold the process's own data.
func (s *space) privateIn(pages page.Ranges) (private page.Ranges, _ error) {
	skip := isFile | isZero | isGuard()
	q := query{inverted: skip, all: skip, any: isPresent | isSwapped, report: isFile}
	for _, r := range pages {
		if err := scan(s.pagemap, r, q, func(match region) { private = private.Append(match.Range) }); err != nil {
			return nil, err
		}
	}
	return private, nil
}

// compareFilePages adds the private pages of file mappings to each part's data, and the changed ones to its dirty pages.
// A page that relatives share is hashed once.
func (c *Pending) compareFilePages() error {
	claims, now := make([]claim, len(c.parts)), make([]digests, len(c.parts))
	err := c.eachPart(func(i int, pt *part) error {
		private, err := pt.privateIn(spansOf(pt.vmas, func(v *vma) bool { return v.Kind == PrivateFile && v.hasPrivate }))
		claims[i], now[i] = claim{pt.pagemap, private, private}, newDigests(private)
		return err
	})
	if err != nil {
		return err
	}
	shared := findLoans(claims)
	err = c.eachPart(func(i int, pt *part) error {
		own := less(now[i].pages, shared[i].pages())
		c.hashed.Add(own.Len())
		return now[i].read(source{mem: pt.mem, live: pt.space, alone: pt.alone, stopped: pt.proc}, own)
	})
	if err != nil {
		return err
	}
	return c.eachPart(func(i int, pt *part) error {
		for lender, pages := range shared[i] {
			for _, r := range pages {
				copy(now[i].within(r), now[lender].within(r))
			}
		}
		pt.noteFilePages(now[i])
		return nil
	})
}

func (c *Pending) eachPart(f func(int, *part) error) error {
	return parallel.All(len(c.parts), func(i int) error {
		if err := f(i, c.parts[i]); err != nil {
			return fmt.Errorf("memory of pid %d: %w", c.parts[i].state.Pids[0], err)
		}
		return nil
	})
}

// noteFilePages takes the hashes at the cut. The changed pages are then staged or owed, so their new hashes may stand.
func (pt *part) noteFilePages(now digests) {
	private := now.pages
	changed := now.changedSince(pt.filePages)
	pt.filePages, pt.changedFileBytes = now, changed.Len()
	pt.data = pt.data.Union(private)
	pt.dirty = page.Normalize(slices.Concat(pt.dirty, changed, pt.owed.Union(pt.doubted).Intersect(private)))
}

// stageFilePages stages the owed pages of file mappings, a slice in each stop. Only a failed cut leaves any.
func (r *round) stageFilePages(ctx context.Context, throttle Throttle) error {
	for {
		due, size := make([]page.Ranges, len(r.sweeps)), uint64(0)
		for i := 0; i < len(due) && size < fileSlice; i++ {
			w := &r.sweeps[i]
			for first := range w.owed.Intersect(w.filePages.pages).Subtract(w.shared).Batches(fileSlice - size) {
				due[i], size = first, size+first.Len()
				break
			}
		}
		if size == 0 {
			return nil
		}
		r.stage.Reserve(int64(size))
		err := throttle.Still(func() error {
			defer r.stage.Hurry()()
			return parallel.All(len(due), func(i int) error {
				w := &r.sweeps[i]
				w.filePages.forget(due[i])
				w.saved = w.saved.Union(due[i])
				private, err := w.privateIn(due[i])
				var unread page.Ranges
				if err == nil {
					unread, err = r.copyPages(ctx, w.space, source{mem: w.mem, live: w.space}, private, atOnce)
				}
				if errors.Is(err, errGone) {
					private = nil
				} else if err != nil {
					return err
				}
				w.owed, w.doubted = w.owed.Subtract(due[i]), w.doubted.Union(due[i].Subtract(private)).Union(unread)
				return nil
			})
		})
		if err != nil {
			return err
		}
	}
}
