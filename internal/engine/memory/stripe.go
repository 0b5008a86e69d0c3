package memory

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// stripeSize is the span of addresses in which one goroutine at a time installs pages.
const stripeSize = 2 << 20

type stripe struct {
	mu      sync.Mutex // Held while any of missing is being installed.
	missing [stripeSize / page.Size]bool
}

// pages returns the entries of missing for a part of the stripe.
func (st *stripe) pages(r page.Range) []bool {
	return st.missing[r.Start%stripeSize/page.Size:][:r.Len()/page.Size]
}

// firstMissing returns the first run of missing pages in a part of the stripe, or an empty range.
func (st *stripe) firstMissing(r page.Range) page.Range {
	first := slices.Index(st.pages(r), true)
	if first < 0 {
		return page.Range{}
	}
	r.Start += uint64(first) * page.Size
	if n := slices.Index(st.pages(r), false); n >= 0 {
		r.End = r.Start + uint64(n)*page.Size
	}
	return r
}

// stripesOf yields the number of each stripe that meets a range, and that part of it.
func stripesOf(rs page.Ranges) iter.Seq2[uint64, page.Range] {
	return func(yield func(uint64, page.Range) bool) {
		for _, r := range rs {
			for n := r.Start / stripeSize; n*stripeSize < r.End; n++ {
				if !yield(n, page.Range{Start: max(r.Start, n*stripeSize), End: min(r.End, (n+1)*stripeSize)}) {
					return
				}
			}
		}
	}
}

// missAll begins with every saved page missing.
func (s *lazySpace) missAll() {
	s.stripes = map[uint64]*stripe{}
	for n, part := range stripesOf(s.saved) {
		if s.stripes[n] == nil {
			s.stripes[n] = new(stripe)
		}
		pages := s.stripes[n].pages(part)
		for i := range pages {
			pages[i] = true
		}
	}
}

// eachMissing calls f for each run of missing pages in the sorted ranges, with its stripe's lock held.
func (s *lazySpace) eachMissing(rs page.Ranges, f func(*stripe, page.Range) error) (err error) {
	for n, part := range stripesOf(s.saved.Intersect(rs)) {
		st := s.stripes[n]
		st.mu.Lock()
		for run := st.firstMissing(part); run.Len() > 0 && err == nil; run = st.firstMissing(page.Range{Start: run.End, End: part.End}) {
			err = f(st, run)
		}
		if st.mu.Unlock(); err != nil {
			return err
		}
	}
	return nil
}

// missing returns the saved pages in the sorted ranges that have yet to be installed.
func (s *lazySpace) missing(rs ...page.Range) (missing page.Ranges) {
	_ = s.eachMissing(rs, func(_ *stripe, run page.Range) error { missing = missing.Append(run); return nil })
	return missing
}

// install puts those of the pages that are missing in place.
func (s *lazySpace) install(p []byte, addr uint64) error {
	return s.eachMissing(page.Ranges{{Start: addr, End: addr + uint64(len(p))}}, func(st *stripe, run page.Range) error {
		if err := s.uffd.copy(s.loader.ctx, p[run.Start-addr:run.End-addr], run.Start); err != nil && !errors.Is(err, unix.ESRCH) {
			s.loader.fail(fmt.Errorf("fill %#x: %w", run.Start, err))
			return err
		}
		clear(st.pages(run))
		return nil
	})
}
