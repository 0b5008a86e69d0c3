package snapshot

import (
	"maps"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/page"
)

const (
	framePages = 64
	frameBytes = framePages * page.Size
)

// A frame is up to framePages pages, compressed together unless that does not pay.
// It is stored as it is exactly when its length is that of its pages.
type frame struct {
	Ref
	pages uint32
	// hashes identify each page's content. Only the writer that made the frame has them.
	hashes []xxh3.Uint128
}

// Two frames stand for pages that take no storage.
var (
	absent = &frame{}
	zeros  = &frame{}
)

func (f *frame) stored() bool { return f != absent && f != zeros }

// An extent maps consecutive pages of a space to consecutive pages of a frame.
type extent struct {
	page.Range
	frame *frame
	// skip is the offset of the first page in the frame.
	skip uint64
}

// clip returns the part of e inside r, which must overlap it.
func (e extent) clip(r page.Range) extent {
	if r.Start > e.Start {
		if e.frame.stored() {
			e.skip += r.Start - e.Start
		}
		e.Start = r.Start
	}
	e.End = min(e.End, r.End)
	return e
}

// extents are sorted and do not overlap. Once built they never change.
type extents []extent

func (s extents) append(e extent) extents {
	if n := len(s) - 1; n >= 0 && s[n].End == e.Start && s[n].frame == e.frame && (!e.frame.stored() || s[n].skip+s[n].Len() == e.skip) {
		s[n].End = e.End
		return s
	}
	return append(s, e)
}

// from drops the extents that end at or before off.
func (s extents) from(off uint64) extents {
	return s[sort.Search(len(s), func(i int) bool { return s[i].End > off }):]
}

func (s extents) within(want page.Ranges) (out extents) {
	for _, r := range want {
		for _, e := range s.from(r.Start) {
			if e.Start >= r.End {
				break
			}
			out = append(out, e.clip(r))
		}
	}
	return out
}

// prefix returns how many of the first extents it takes to reach size bytes.
func (s extents) prefix(size uint64) (n int) {
	for sum := uint64(0); n < len(s) && sum < size; n++ {
		sum += s[n].Len()
	}
	return n
}

func (s extents) ranges() (out page.Ranges) {
	for _, e := range s {
		out = out.Append(e.Range)
	}
	return out
}

// under returns s with top laid over it.
func (s extents) under(top extents) extents {
	out := make(extents, 0, len(s)+len(top))
	var done uint64
	showUntil := func(end uint64) {
		for ; len(s) > 0 && s[0].Start < end; s = s[1:] {
			if s[0].End > done && done < end {
				out = out.append(s[0].clip(page.Range{Start: done, End: end}))
			}
			if s[0].End > end {
				return
			}
		}
	}
	for _, e := range top {
		showUntil(e.Start)
		out, done = out.append(e), e.End
	}
	showUntil(page.All()[0].End)
	return out
}

// An index maps the pages of each space. As a layer above another it may mark pages absent.
type index map[string]extents

// under returns x with top laid over it. If x is a bottom layer, so is the result.
func (x index) under(top index, bottom bool) index {
	out := make(index, len(x))
	maps.Copy(out, x)
	for name, s := range top {
		s = x[name].under(s)
		if bottom {
			s = slices.DeleteFunc(s, func(e extent) bool { return e.frame == absent })
		}
		if out[name] = s; len(s) == 0 {
			delete(out, name)
		}
	}
	return out
}

// format returns the first stored format that can hold x.
func (x index) format() int {
	for name := range x {
		if isPatches(name) {
			return Format
		}
	}
	return firstFormat
}

// weight estimates the cost of writing x.
func (x index) weight() int {
	n := 64
	for _, s := range x {
		n += len(s)
	}
	return n
}

// weigh notes how much of each pack g's pages take, and returns the sum.
func (g *Generation) weigh() (stored uint64) {
	byFrame := map[*frame]uint64{}
	for _, s := range g.index {
		for _, e := range s {
			if e.frame.stored() {
				byFrame[e.frame] += e.Len()
			}
		}
	}
	g.live = map[string]uint64{}
	for f, size := range byFrame {
		share := max(1, size/page.Size*f.Length/uint64(f.pages))
		g.live[f.Key] += share
		g.pages, stored = g.pages+size, stored+share
	}
	return stored
}
