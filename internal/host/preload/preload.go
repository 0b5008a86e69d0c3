// Package preload holds an actor's pages in memory, decoded, on the worker to which it is about to move.
//
// The restore then only copies them, and fetches what has changed since. Each page is handed out once and
// its memory given back, so the copy and the actor together take little more than the actor. That also spares
// a virtual machine the faults at which its host backs fresh memory, which can take longer than all the rest.
package preload

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

const (
	blockSize  = 2 << 20 // one huge page
	blockPages = blockSize / page.Size
)

// A block is memory outside the Go heap, where garbage would double its cost.
type block struct {
	data []byte
	// used counts the pages that were ever put in it, and live those that are held or being read.
	used, live int
}

// A run is consecutive pages of a space that lie one after another in a block.
type run struct {
	page.Range
	block *block
	at    uint64
}

func (r run) bytes() []byte { return r.block.data[r.at:][:r.Len()] }

func (r run) clip(to page.Range) run {
	start := max(r.Start, to.Start)
	return run{page.Range{Start: start, End: min(r.End, to.End)}, r.block, r.at + start - r.Start}
}

// A Copy holds pages of some spaces. The zero value is empty. Goroutines may share it, but
// must not use a space in any other way while they fill it.
type Copy struct {
	mu     sync.Mutex
	spaces map[string][]run // each in order
	open   *block           // being filled
	size   uint64
}

// Size returns the bytes of memory that the copy takes.
func (c *Copy) Size() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.size
}

// Lacks returns those of the pages that the copy does not hold.
func (c *Copy) Lacks(name string, pages page.Ranges) page.Ranges {
	c.mu.Lock()
	defer c.mu.Unlock()
	var held page.Ranges
	for _, r := range c.spaces[name] {
		held = held.Append(r.Range)
	}
	return pages.Subtract(held)
}

// Fill loads the pages of a space that the copy lacks. After an error it holds some of them.
func (c *Copy) Fill(ctx context.Context, name string, from page.Space) error {
	var added []run
	err := from.Load(ctx, c.Lacks(name, from.Present()), func(p []byte, off uint64) error {
		for len(p) > 0 {
			r, err := c.reserve(page.Range{Start: off, End: off + uint64(len(p))}, &added)
			if err != nil {
				return err
			}
			p, off = p[copy(r.bytes(), p):], r.End
		}
		return nil
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.spaces == nil {
		c.spaces = map[string][]run{}
	}
	c.spaces[name] = append(c.spaces[name], added...)
	slices.SortFunc(c.spaces[name], func(a, b run) int { return cmp.Compare(a.Start, b.Start) })
	return err
}

// reserve finds room for the first of the pages at least, and notes it in runs.
func (c *Copy) reserve(pages page.Range, runs *[]run) (run, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		data, err := unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
		if err != nil {
			return run{}, fmt.Errorf("map memory: %w", err)
		}
		_ = unix.Madvise(data, unix.MADV_HUGEPAGE) // only for speed
		c.open, c.size = &block{data: data}, c.size+blockSize
	}
	b := c.open
	n := min(int(pages.Len()/page.Size), blockPages-b.used)
	r := run{page.Range{Start: pages.Start, End: pages.Start + uint64(n)*page.Size}, b, uint64(b.used) * page.Size}
	if b.used, b.live = b.used+n, b.live+n; b.used == blockPages {
		c.open = nil
	}
	*runs = append(*runs, r)
	return r, nil
}

// Discard forgets pages of a space.
func (c *Copy) Discard(name string, pages page.Ranges) { c.release(c.take(name, pages)) }

// Retain forgets all spaces but these.
func (c *Copy) Retain(names []string) {
	c.mu.Lock()
	var gone []run
	for name, runs := range c.spaces {
		if !slices.Contains(names, name) {
			gone = append(gone, runs...)
			delete(c.spaces, name)
		}
	}
	c.mu.Unlock()
	c.release(gone)
}

// take removes those of the pages that the copy holds, and returns them in order. The caller must release them.
func (c *Copy) take(name string, pages page.Ranges) (taken []run) {
	c.mu.Lock()
	defer c.mu.Unlock()
	runs := c.spaces[name]
	if len(runs) == 0 || len(pages) == 0 {
		return nil
	}
	// A fault asks for a few pages, and must not pay for all the others.
	first, _ := slices.BinarySearchFunc(runs, pages[0].Start+1, func(r run, end uint64) int { return cmp.Compare(r.End, end) })
	end, _ := slices.BinarySearchFunc(runs, pages[len(pages)-1].End, func(r run, start uint64) int { return cmp.Compare(r.Start, start) })
	var kept []run
	for _, r := range runs[first:end] {
		whole := page.Ranges{r.Range}
		for _, part := range pages.Intersect(whole) {
			taken = append(taken, r.clip(part))
		}
		for _, part := range whole.Subtract(pages) {
			kept = append(kept, r.clip(part))
		}
	}
	c.spaces[name] = slices.Replace(runs, first, end, kept...)
	return taken
}

func (c *Copy) release(runs []run) {
	var empty [][]byte
	c.mu.Lock()
	for _, r := range runs {
		if r.block.live -= int(r.Len() / page.Size); r.block.live == 0 {
			if empty, c.size = append(empty, r.block.data), c.size-blockSize; c.open == r.block {
				c.open = nil
			}
		}
	}
	c.mu.Unlock()
	for _, data := range empty {
		_ = unix.Munmap(data) // cannot fail for a whole mapping
	}
}

// Over returns src with the copy's pages in place of its own, which must be the same.
func (c *Copy) Over(src page.Source) page.Source { return source{c, src} }

type source struct {
	copy  *Copy
	below page.Source
}

func (s source) Space(name string) page.Space { return space{s.below.Space(name), s.copy, name} }

type space struct {
	page.Space
	copy *Copy
	name string
}

func (s space) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	var held page.Ranges
	byBlock := map[*block][]run{}
	for _, r := range s.copy.take(s.name, want) {
		held, byBlock[r.block] = held.Append(r.Range), append(byBlock[r.block], r)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + page.Width(ctx, runtime.GOMAXPROCS(0)))
	if rest := want.Subtract(held); len(rest) > 0 {
		group.Go(func() error { return s.Space.Load(ctx, rest, put) })
	}
	for _, runs := range byBlock {
		group.Go(func() error {
			defer s.copy.release(runs)
			if err := ctx.Err(); err != nil {
				return err
			}
			for _, r := range runs {
				if err := put(r.bytes(), r.Start); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
