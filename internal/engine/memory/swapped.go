package memory

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/cgroup"
)

// Neither a cut nor a restore may make all of an actor resident whose host has room only for its working set. A cut notes which chunks
// are in swap, and sends back what it reads from there. A restore sends those chunks to its own host's swap as it installs them.
// None of that changes a page's content or protection. See journal/reclaim.md.
const (
	// leastSwapped is the least that is worth any of that.
	leastSwapped = 4 << 20
	// A pager frees the pages that it has sent after each freeEvery bytes.
	freeEvery = 16 << 20
)

// chunkRuns lists chunks of an address space, by the lengths of a gap and of a run in turn.
type chunkRuns []uint64

func chunkRunsOf(chunks []uint64) (runs chunkRuns) {
	slices.Sort(chunks)
	var end uint64
	for _, n := range chunks {
		if n > end || runs == nil {
			runs = append(runs, n-end, 0)
		}
		runs[len(runs)-1], end = runs[len(runs)-1]+1, n+1
	}
	return runs
}

func (c chunkRuns) ranges() (out page.Ranges) {
	var end uint64
	for ; len(c) >= 2 && max(c[0], c[1]) < top/chunkSize && end < top; c = c[2:] {
		start := end + c[0]*chunkSize
		end = start + c[1]*chunkSize
		out = out.Append(page.Range{Start: start, End: end})
	}
	return out
}

// coldestChunks returns the chunks that have the largest share of their data in swap, until they hold as much as is there.
func coldestChunks(data, swapped page.Ranges) chunkRuns {
	has, out := bytesByChunk(data), bytesByChunk(swapped)
	chunks := slices.SortedFunc(maps.Keys(out), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(out[b]*has[a], out[a]*has[b]), cmp.Compare(a, b))
	})
	n := 0
	for taken, want := uint64(0), swapped.Len(); n < len(chunks) && taken < want; n++ {
		taken += has[chunks[n]]
	}
	return chunkRunsOf(chunks[:n])
}

func bytesByChunk(pages page.Ranges) map[uint64]uint64 {
	bytes := map[uint64]uint64{}
	for _, r := range pages {
		for n := r.Start / chunkSize; n*chunkSize < r.End; n++ {
			bytes[n] += min(r.End, (n+1)*chunkSize) - max(r.Start, n*chunkSize)
		}
	}
	return bytes
}

// inSwap returns those of some sorted pages that are in swap.
func (s *space) inSwap(pages page.Ranges) page.Ranges {
	if len(pages) == 0 {
		return nil
	}
	found, _ := matches(s.pagemap, page.Range{Start: pages[0].Start, End: pages[len(pages)-1].End}, query{all: isSwapped, report: isSwapped}) // A process may end at any time.
	return found.Intersect(pages)
}

// sampleSwap returns the chunks that are in swap, by the last sample unless the actor's bytes there have changed much since, or that is old.
func (s *space) sampleSwap(actors int64, hurry bool) chunkRuns {
	const changeShare, old = 32, time.Minute
	if actors < leastSwapped {
		s.swapped, s.swapSize = nil, 0
	} else if max(actors-s.swapSize, s.swapSize-actors) > actors/changeShare || !hurry && time.Since(s.swapSampled) >= old {
		s.swapped, s.swapSampled, s.swapSize = coldestChunks(s.saved, s.inSwap(s.saved)), time.Now(), actors
	}
	return s.swapped
}

// checkFit refuses the cut of an actor that has only just outgrown its limit into swap. No host without swap could restore it.
func (c *Pending) checkFit() error {
	if c.has.Swapped == 0 {
		return nil
	}
	return c.tracker.cgroup.CheckFit()
}

// A pager sends an actor's pages to swap. A nil one does nothing. Goroutines may share it.
type pager struct {
	group *cgroup.Group
	sent  atomic.Uint64
}

func (t *Tracker) newPager() *pager {
	if !t.cgroup.Swaps() {
		return nil
	}
	return &pager{group: t.cgroup}
}

// fetch returns those of the pages that are in swap, and has the kernel read them all at once.
func (p *pager) fetch(s *space, pages page.Ranges) page.Ranges {
	if p == nil {
		return nil
	}
	cold := s.inSwap(pages)
	for _, r := range cold {
		adviseOn(s.pidfd, r, unix.MADV_WILLNEED)
	}
	return cold
}

// send pages them out. One that has to be written to a disk keeps its memory until the group is reclaimed.
func (p *pager) send(s *space, pages page.Ranges) {
	if p == nil || len(pages) == 0 {
		return
	}
	for _, r := range pages {
		adviseOn(s.pidfd, r, unix.MADV_PAGEOUT)
	}
	if n := pages.Len(); p.sent.Add(n)%freeEvery < n {
		if has, err := p.group.Resident(); err == nil && has.Lingering > freeEvery {
			_ = p.group.Reclaim(has.Lingering - freeEvery/2) // The worker's reclaim takes what this leaves.
		}
	}
}

// sendPart sends those of the pages at addr that are cold.
func (p *pager) sendPart(s *space, cold page.Ranges, pages []byte, addr uint64) {
	if p != nil {
		p.send(s, cold.Intersect(page.Ranges{{Start: addr, End: addr + uint64(len(pages))}}))
	}
}

// installUnasked is install for pages that nothing waits for.
func (s *lazySpace) installUnasked(p []byte, addr uint64) error {
	defer s.pager.sendPart(s.space, s.cold, p, addr)
	return s.install(p, addr)
}
