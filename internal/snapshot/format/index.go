package format

import (
	"maps"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/page"
)

const (
	// FramePages is the most pages of a frame, and FrameBytes their size.
	FramePages = 64
	FrameBytes = FramePages * page.Size
)

// A Frame is up to framePages pages, compressed together unless that does not pay.
type Frame struct {
	Ref
	Pages uint32
	Codec Codec
	// Hashes identify each page's content. Only the writer that made the frame has them.
	Hashes []xxh3.Uint128
}

// Absent and Zeros stand for pages that take no storage.
var (
	Absent = &Frame{}
	Zeros  = &Frame{}
)

// Stored reports whether f is neither [Absent] nor [Zeros].
func (f *Frame) Stored() bool { return f != Absent && f != Zeros }

// An Extent maps consecutive pages of a space to consecutive pages of a frame.
type Extent struct {
	page.Range
	Frame *Frame
	// Skip is the offset of the first page in the frame.
	Skip uint64
}

// clip returns the part of e inside r, which must overlap it.
func (e Extent) clip(r page.Range) Extent {
	if r.Start > e.Start {
		if e.Frame.Stored() {
			e.Skip += r.Start - e.Start
		}
		e.Start = r.Start
	}
	e.End = min(e.End, r.End)
	return e
}

// Mask has a bit for each page of its frame that e reads.
func (e Extent) Mask() uint64 { return (1<<(e.Len()/page.Size) - 1) << (e.Skip / page.Size) }

// Extents are sorted and do not overlap. Once built they never change.
type Extents []Extent

// Append adds an extent that follows all of s, and joins it to the last if it can.
func (s Extents) Append(e Extent) Extents {
	if n := len(s) - 1; n >= 0 && s[n].End == e.Start && s[n].Frame == e.Frame && (!e.Frame.Stored() || s[n].Skip+s[n].Len() == e.Skip) {
		s[n].End = e.End
		return s
	}
	return append(s, e)
}

// From drops the extents that end at or before off.
func (s Extents) From(off uint64) Extents {
	n := 1 // Most callers walk through s, so the answer is near its start.
	for n < len(s) && s[n-1].End <= off {
		s, n = s[n:], 4*n
	}
	return s[sort.Search(min(n, len(s)), func(i int) bool { return s[i].End > off }):]
}

// Within returns the part of s that maps wanted pages.
func (s Extents) Within(want page.Ranges) (out Extents) {
	var rest Extents
	for i, r := range want {
		if i == 0 || r.Start < want[i-1].Start {
			rest = s
		}
		rest = rest.From(r.Start)
		for _, e := range rest {
			if e.Start >= r.End {
				break
			}
			out = append(out, e.clip(r))
		}
	}
	return out
}

// Prefix returns how many of the first extents it takes to reach size bytes.
func (s Extents) Prefix(size uint64) (n int) {
	for sum := uint64(0); n < len(s) && sum < size; n++ {
		sum += s[n].Len()
	}
	return n
}

// Ranges returns the pages that s maps.
func (s Extents) Ranges() (out page.Ranges) {
	for _, e := range s {
		out = out.Append(e.Range)
	}
	return out
}

// Under returns s with top laid over it.
func (s Extents) Under(top Extents) Extents {
	out := make(Extents, 0, len(s)+2*len(top))
	var done uint64
	showUntil := func(end uint64) {
		for ; len(s) > 0 && s[0].Start < end; s = s[1:] {
			if s[0].End > done && done < end {
				out = out.Append(s[0].clip(page.Range{Start: done, End: end}))
			}
			if s[0].End > end {
				return
			}
			if s[0].End > done { // Those that follow and end in time are untouched.
				n := len(s) - len(s.From(end)) - 1
				out, s = append(out, s[1:1+n]...), s[n:]
			}
		}
	}
	for _, e := range top {
		showUntil(e.Start)
		out, done = out.Append(e), e.End
	}
	showUntil(page.All()[0].End)
	return out
}

// An Index maps the pages of each space. As a layer above another it may mark pages absent.
type Index map[string]Extents

// Under returns x with top laid over it. If x is a bottom layer, so is the result.
func (x Index) Under(top Index, bottom bool) Index {
	out := make(Index, len(x))
	maps.Copy(out, x)
	for name, s := range top {
		isAbsent := func(e Extent) bool { return e.Frame == Absent }
		removes := bottom && slices.ContainsFunc(s, isAbsent)
		if s = x[name].Under(s); removes {
			s = slices.DeleteFunc(s, isAbsent)
		}
		if out[name] = s; len(s) == 0 {
			delete(out, name)
		}
	}
	return out
}

// WithFrames returns x with each stored frame replaced by one that has the same pages.
func (x Index) WithFrames(replace func(*Frame) *Frame) Index {
	out := make(Index, len(x))
	for name, s := range x {
		out[name] = slices.Clone(s)
		for i, e := range s {
			if e.Frame.Stored() {
				out[name][i].Frame = replace(e.Frame)
			}
		}
	}
	return out
}

// cost estimates the work of writing x.
func (x Index) cost() int {
	n := 64
	for _, s := range x {
		n += len(s)
	}
	return n
}

// A Weight is what an index reads.
type Weight struct {
	// Packs has the stored bytes that it reads of each, and stored their sum.
	Packs  map[string]int64
	Stored int64
	// Pages is the size of those bytes as pages.
	Pages int64
}

// Add counts extents, or with a sign of -1 takes them out. Every page of a frame weighs the same and more than nothing,
// so a pack is listed exactly while the index reads it.
func (w *Weight) Add(s Extents, sign int64) {
	for _, e := range s {
		if !e.Frame.Stored() {
			continue
		}
		share := sign * int64(e.Len()/page.Size*max(1, e.Frame.Length/uint64(e.Frame.Pages)))
		w.Stored, w.Pages = w.Stored+share, w.Pages+sign*int64(e.Len())
		if w.Packs[e.Frame.Key] += share; w.Packs[e.Frame.Key] == 0 {
			delete(w.Packs, e.Frame.Key)
		}
	}
}

// WeightOf weighs all of an index.
func WeightOf(x Index) Weight {
	w := Weight{Packs: map[string]int64{}}
	for _, s := range x {
		w.Add(s, 1)
	}
	return w
}

// In returns the part of x that lies in some packs.
func (x Index) In(packs map[string]bool) Index {
	part := Index{}
	for name, s := range x {
		for _, e := range s {
			if packs[e.Frame.Key] {
				part[name] = append(part[name], e)
			}
		}
	}
	return part
}

// Differences returns the pages that s and t do not have in the same place.
func (s Extents) Differences(t Extents) page.Ranges {
	var same page.Ranges
	for i, j := 0, 0; i < len(s) && j < len(t); {
		if both := (page.Range{Start: max(s[i].Start, t[j].Start), End: min(s[i].End, t[j].End)}); both.Start < both.End {
			e, f := s[i].clip(both), t[j].clip(both)
			if e.Frame == f.Frame && !e.Frame.Stored() || e.Frame.Stored() && e.Frame.Ref == f.Frame.Ref && e.Skip == f.Skip {
				same = same.Append(both)
			}
		}
		if s[i].End < t[j].End {
			i++
		} else {
			j++
		}
	}
	return s.Ranges().Union(t.Ranges()).Subtract(same)
}
