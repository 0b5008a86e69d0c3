package page

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
)

// A Range is the bytes from Start up to, but not including, End.
type Range struct{ Start, End uint64 }

// Len returns the number of bytes in r.
func (r Range) Len() uint64 { return r.End - r.Start }

// Ranges is a set of bytes: sorted, non-empty ranges that neither touch nor overlap.
// The zero value is the empty set. Only Append changes its receiver's array.
type Ranges []Range

// All returns the set of every page.
func All() Ranges { return Ranges{{0, Floor(math.MaxInt64)}} }

// Normalize turns ranges in any order into a set. It reuses rs.
func Normalize(rs []Range) Ranges {
	slices.SortFunc(rs, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	out := Ranges(rs[:0])
	for _, r := range rs {
		out = out.Append(r)
	}
	return out
}

// Append adds r, which must not start before the last range of s does.
func (s Ranges) Append(r Range) Ranges {
	if r.End <= r.Start {
		return s
	}
	if n := len(s); n > 0 && r.Start <= s[n-1].End {
		s[n-1].End = max(s[n-1].End, r.End)
		return s
	}
	return append(s, r)
}

// Len returns the number of bytes in s.
func (s Ranges) Len() (n uint64) {
	for _, r := range s {
		n += r.Len()
	}
	return n
}

// Contains reports whether the byte at off is in s.
func (s Ranges) Contains(off uint64) bool {
	i := s.firstEndingAfter(off)
	return i < len(s) && s[i].Start <= off
}

// Union returns the bytes that are in s or t.
func (s Ranges) Union(t Ranges) Ranges {
	out := slices.Grow(Ranges(nil), len(s)+len(t))
	for len(s)+len(t) > 0 {
		if len(s) == 0 || len(t) > 0 && t[0].Start < s[0].Start {
			s, t = t, s
		}
		out, s = out.Append(s[0]), s[1:]
	}
	return out
}

// Meets reports whether s has any byte of r, which is not empty.
func (s Ranges) Meets(r Range) bool {
	i := s.firstEndingAfter(r.Start)
	return i < len(s) && s[i].Start < r.End
}

// Intersect returns the bytes that are in both s and t.
func (s Ranges) Intersect(t Ranges) (out Ranges) {
	for _, r := range t {
		for i := s.firstEndingAfter(r.Start); i < len(s) && s[i].Start < r.End; i++ {
			out = append(out, Range{max(s[i].Start, r.Start), min(s[i].End, r.End)})
		}
	}
	return out
}

// Subtract returns the bytes that are in s and not in t.
func (s Ranges) Subtract(t Ranges) (out Ranges) {
	for _, r := range s {
		for i := t.firstEndingAfter(r.Start); i < len(t) && t[i].Start < r.End; i++ {
			out = out.Append(Range{r.Start, t[i].Start})
			r.Start = t[i].End
		}
		out = out.Append(r)
	}
	return out
}

func (s Ranges) firstEndingAfter(off uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].End > off })
}

// Batches splits the pages into sets of at most size bytes.
func (s Ranges) Batches(size uint64) iter.Seq[Ranges] {
	return func(yield func(Ranges) bool) {
		var batch Ranges
		room := size
		for _, run := range s {
			for run.Len() > 0 {
				n := min(run.Len(), room)
				batch = append(batch, Range{Start: run.Start, End: run.Start + n})
				run.Start += n
				if room -= n; room == 0 {
					if !yield(batch) {
						return
					}
					batch, room = nil, size
				}
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}
