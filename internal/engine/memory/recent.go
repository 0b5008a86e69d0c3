package memory

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// A load on demand begins with the chunks that the process has used most of late. Most of what a program needs in
// order to answer it only reads, so that takes the accessed bits of its page tables. All of this is only a hint.
const (
	chunkSize = 256 << 10
	// The working set is at most one part in recentShare of a space, and none is kept for a small one.
	recentShare, leastForRecent = 8, 64 << 20
	sampleEvery                 = 10 * time.Second
)

// A WorkingSet lists chunks of an address space, each by its distance from the one before.
type WorkingSet []uint64

func workingSetOf(chunks []uint64) WorkingSet {
	slices.Sort(chunks)
	for i := len(chunks) - 1; i > 0; i-- {
		chunks[i] -= chunks[i-1]
	}
	return chunks
}

func (w WorkingSet) chunks() []uint64 {
	chunks := slices.Clone(w)
	for i := 1; i < len(chunks); i++ {
		chunks[i] += chunks[i-1]
	}
	return chunks
}

func (w WorkingSet) ranges() (out page.Ranges) {
	for _, n := range w.chunks() {
		out = out.Append(page.Range{Start: n * chunkSize, End: (n + 1) * chunkSize})
	}
	return out
}

// sample brings the working set up to date, if that is due or the actor is leaving.
func (s *space) sample(leaving bool) {
	size := s.saved.Len()
	if size < leastForRecent || !leaving && time.Since(s.sampled) < sampleEvery {
		return
	}
	s.sampled = time.Now()
	var r kernel.Reader
	var total uint64
	used, rest := map[uint64]uint64{}, s.saved
	r.Accessed(s.tid, int(size/chunkSize), func(pages page.Range) {
		for len(rest) > 0 && rest[0].End <= pages.Start {
			rest = rest[1:]
		}
		for at := pages.Start; at < pages.End && len(rest) > 0 && rest[0].Start < pages.End; at += chunkSize {
			n := min(pages.Len(), chunkSize)
			used[at/chunkSize], total = used[at/chunkSize]+n, total+n
		}
	})
	// The bits add up for as long as they single something out, so that a program which
	// has been waiting for a while still shows what it used before.
	if total > size/recentShare && !leaving {
		_ = os.WriteFile(pidDir(s.tid)+"/clear_refs", []byte("2"), 0) // A process may end at any time.
	}
	if r.Err != nil || total > size/2 {
		return
	}
	for _, n := range s.recent.chunks() {
		used[n]++
	}
	chunks := slices.SortedFunc(maps.Keys(used), func(a, b uint64) int { return cmp.Or(cmp.Compare(used[b], used[a]), cmp.Compare(a, b)) })
	s.recent = workingSetOf(chunks[:min(len(chunks), int(size/recentShare/chunkSize))])
}
