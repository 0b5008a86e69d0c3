package memory

import (
	"github.com/stet-run/stet/internal/base/page"
)

// The first write to a protected page costs the actor about as much as copying and hashing a page costs the worker. So
// after a cut the hot regions are opened: unprotected, to count as written in the next, whose writer drops the pages that are
// unchanged. A few sentinel pages stay protected, and show when a region has cooled. None of this can lose a write.
// See journal/hot-cuts.md.
const (
	// In a space that has rewritten busySpace bytes, faults would take a share of the actor's time that is worth more of the worker's.
	busySpace = 96 << 20
	// leastHot is the least that a region must have had rewritten.
	leastHot = 1 << 20
	// Each sentinel takes one more call, which interrupts the actor to flush its TLB.
	sentinelsInRegion = 8
)

// A heatRule calls a region of its size hot if so many eighths of it are rewritten.
type heatRule struct{ size, eighths uint64 }

var calmRule, busyRule = heatRule{4 << 20, 7}, heatRule{32 << 20, 2}

// heat tells how one space is being rewritten.
type heat struct {
	// had held data at the last cut. Of that, open was unprotected since, and sentinels stand for it.
	had, open, sentinels page.Ranges
	copied               page.Ranges // by the rounds since
	cuts                 uint64
}

// estimate returns how many bytes have been written, given the pages that count as written.
func (h *heat) estimate(written page.Ranges) uint64 {
	if len(h.open) == 0 {
		return written.Len()
	}
	return written.Subtract(h.open).Len() + h.open.Len()/h.sentinels.Len()*written.Intersect(h.sentinels).Len()
}

// next takes a cut's pages that may be opened and those that its pause found dirty, and chooses the open ones.
func (h *heat) next(data, dirty page.Ranges) {
	rewritten := h.copied.Union(dirty).Intersect(h.had) // Filling new memory is no sign of more to come.
	total, rule := h.estimate(rewritten), calmRule
	if total >= busySpace {
		rule = busyRule
	}
	var hot, sentinels page.Ranges
	if h.cuts++; total >= leastHot {
		watched, seen := less(h.had, h.open), less(rewritten, h.open)
		for _, r := range regionsOf(seen, rule.size) {
			region := page.Ranges{r}
			pages, all, written := data.Intersect(region), watched.Intersect(region).Len(), seen.Intersect(region).Len()
			if 8*written >= rule.eighths*all && pages.Len()*written >= leastHot*all {
				hot, sentinels = append(hot, pages...), append(sentinels, h.sample(pages, rule.size/sentinelsInRegion)...)
			}
		}
	}
	*h = heat{had: data, open: hot.Subtract(sentinels), sentinels: page.Normalize(sentinels), cuts: h.cuts}
}

// regionsOf returns each region that has any of the pages.
func regionsOf(pages page.Ranges, regionSize uint64) (regions []page.Range) {
	var done uint64
	for _, r := range pages {
		for at := max(done, r.Start/regionSize*regionSize); at < r.End; at += regionSize {
			regions, done = append(regions, page.Range{Start: at, End: at + regionSize}), at+regionSize
		}
	}
	return regions
}

// sample picks the sentinels of some pages: others at each cut, so that no pattern of writes can hide from them for long.
func (h *heat) sample(pages page.Ranges, every uint64) (picked page.Ranges) {
	for batch := range pages.Batches(every) {
		skip := (batch[0].Start/page.Size + h.cuts) * 0x9e3779b97f4a7c15 >> 32 % (batch.Len() / page.Size) * page.Size
		for ; skip >= batch[0].Len(); batch = batch[1:] {
			skip -= batch[0].Len()
		}
		picked = append(picked, page.Range{Start: batch[0].Start + skip, End: batch[0].Start + skip + page.Size})
	}
	return picked
}

// leaveHotOpen unprotects the hot regions of a part whose cut is staged.
func (t *Tracker) leaveHotOpen(pt *part) {
	t.openHot(pt.space, pt.vmas, pt.dirty)
}

// Expect opens the regions of spaces that have just been restored whole, as a cut would have that found some of their pages rewritten.
func (t *Tracker) Expect(rewritten func(space string) page.Ranges) {
	for _, s := range t.spaces {
		if pages := rewritten(s.name); pages.Len() >= busySpace {
			vmas, _ := listMappings(s.tid, false) // Without them nothing is opened.
			s.heat.had = s.saved
			t.openHot(s, vmas, pages)
		}
	}
}

func (t *Tracker) openHot(s *space, vmas []vma, dirty page.Ranges) {
	if s.uffd < 0 || t.Leaving || t.Method != Auto {
		s.heat = heat{}
		return
	}
	staged := s.heat.copied.Intersect(s.heat.had).Len() // What it has only filled will not come again.
	s.heat.next(s.saved.Intersect(spansOf(vmas, func(v *vma) bool { return v.Kind == Anonymous })), dirty)
	for _, r := range s.heat.open {
		_ = s.uffd.unprotect(r) // Its mapping may have gone.
	}
	if open := s.heat.open.Len(); open > 0 {
		t.recopied, t.hotCut = t.recopied+int64(open), t.hotCut+int64(max(open, staged))
	}
}
