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
	out := make(extents, 0, len(s)+2*len(top))
	var done uint64
	showUntil := func(end uint64) {
		for ; len(s) > 0 && s[0].Start < end; s = s[1:] {
			if s[0].End > done && done < end {
				out = out.append(s[0].clip(page.Range{Start: done, End: end}))
			}
			if s[0].End > end {
				return
			}
			if s[0].End > done { // Those that follow and end in time are untouched.
				n := len(s) - len(s.from(end)) - 1
				out, s = append(out, s[1:1+n]...), s[n:]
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
		isAbsent := func(e extent) bool { return e.frame == absent }
		removes := bottom && slices.ContainsFunc(s, isAbsent)
		if s = x[name].under(s); removes {
			s = slices.DeleteFunc(s, isAbsent)
		}
		if out[name] = s; len(s) == 0 {
			delete(out, name)
		}
	}
	return out
}

// cost estimates the work of writing x.
func (x index) cost() int {
	n := 64
	for _, s := range x {
		n += len(s)
	}
	return n
}

// A weight is what an index reads.
type weight struct {
	// packs has the stored bytes that it reads of each, and stored their sum.
	packs  map[string]int64
	stored int64
	// pages is the size of those bytes as pages.
	pages int64
}

// add counts extents, or with a sign of -1 takes them out. Every page of a frame weighs the same and more than nothing,
// so a pack is listed exactly while the index reads it.
func (w *weight) add(s extents, sign int64) {
	for _, e := range s {
		if !e.frame.stored() {
			continue
		}
		share := sign * int64(e.Len()/page.Size*max(1, e.frame.Length/uint64(e.frame.pages)))
		w.stored, w.pages = w.stored+share, w.pages+sign*int64(e.Len())
		if w.packs[e.frame.Key] += share; w.packs[e.frame.Key] == 0 {
			delete(w.packs, e.frame.Key)
		}
	}
}

func weightOf(x index) weight {
	w := weight{packs: map[string]int64{}}
	for _, s := range x {
		w.add(s, 1)
	}
	return w
}

// weightUnder returns the weight of g's index with change laid over it, in time that follows the change.
func (g *baseline) weightUnder(change index) weight {
	w := g.weight
	if w.packs = maps.Clone(w.packs); w.packs == nil {
		w = weightOf(g.index)
	}
	for name, s := range change {
		w.add(g.index[name].within(s.ranges()), -1)
		w.add(s, 1)
	}
	return w
}
