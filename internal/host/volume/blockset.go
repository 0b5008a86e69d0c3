package volume

import (
	"iter"
	"math/bits"

	"github.com/stet-run/stet/internal/base/page"
)

const chunkBlocks = 1 << 15

type chunk [chunkBlocks / 64]uint64

// A blockSet is a sparse bitmap of blocks. Its ranges are in bytes, and aligned.
// The zero value is empty.
type blockSet struct{ chunks []*chunk }

func (s *blockSet) add(r page.Range)    { s.assign(r, true) }
func (s *blockSet) remove(r page.Range) { s.assign(r, false) }

func (s *blockSet) assign(r page.Range, in bool) {
	for b, end := r.Start/page.Size, r.End/page.Size; b < end; {
		i := int(b / chunkBlocks)
		if s.chunkOf(b) == nil {
			if !in {
				b = uint64(i+1) * chunkBlocks
				continue
			}
			s.chunks = append(s.chunks, make([]*chunk, max(0, i+1-len(s.chunks)))...)
			s.chunks[i] = new(chunk)
		}
		n := min(64-b%64, end-b)
		word, mask := &s.chunks[i][b%chunkBlocks/64], ^uint64(0)>>(64-n)<<(b%64)
		if in {
			*word |= mask
		} else {
			*word &^= mask
		}
		b += n
	}
}

func (s *blockSet) chunkOf(block uint64) *chunk {
	if i := block / chunkBlocks; i < uint64(len(s.chunks)) {
		return s.chunks[i]
	}
	return nil
}

// next returns the first block from b on whose membership is in, or end.
func (s *blockSet) next(b, end uint64, in bool) uint64 {
	for b < end {
		c := s.chunkOf(b)
		if c == nil {
			if !in {
				return b
			}
			b += chunkBlocks - b%chunkBlocks
			continue
		}
		word := c[b%chunkBlocks/64]
		if !in {
			word = ^word
		}
		if word >>= b % 64; word != 0 {
			return min(b+uint64(bits.TrailingZeros64(word)), end)
		}
		b += 64 - b%64
	}
	return end
}

// split cuts r into runs of blocks that are all in s or all outside it.
// The loop's body may change the run that it was given.
func (s *blockSet) split(r page.Range) iter.Seq2[page.Range, bool] {
	return func(yield func(page.Range, bool) bool) {
		for b, end := r.Start/page.Size, r.End/page.Size; b < end; {
			in := s.next(b, b+1, true) == b
			stop := s.next(b, end, !in)
			if !yield(page.Range{Start: b * page.Size, End: stop * page.Size}, in) {
				return
			}
			b = stop
		}
	}
}

// within returns the part of s that is inside r.
func (s *blockSet) within(r page.Range) (out page.Ranges) {
	for run, in := range s.split(r) {
		if in {
			out = append(out, run)
		}
	}
	return out
}

func (s *blockSet) ranges() page.Ranges {
	return s.within(page.Range{End: uint64(len(s.chunks)) * chunkBlocks * page.Size})
}
