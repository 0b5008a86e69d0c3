package snapshot

import (
	"math/bits"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/page"
)

const (
	// Prints are kept in blocks, at most maxBlocks for a space: 34 MiB, for 1 GiB of pages.
	blockPages, maxBlocks = 16, 16 << 10
	blockBytes            = blockPages * page.Size
	// Where patches save under 1/worthwhile of the rewritten parts, only one block in sampled is kept.
	worthwhile, sampled = 12, 16
	// That verdict takes trialPages rewritten pages, and is then taken afresh.
	trialPages = 256
)

// A pagePrint describes a base by the hash of each part, so that the writer can tell
// which parts of a page have changed without keeping its old content.
type pagePrint struct {
	// of is from the base's own hash. A print of any other content is ignored.
	of    uint64
	parts [pageParts]uint64
}

func printOf(content []byte, hash xxh3.Uint128) pagePrint {
	p := pagePrint{of: hash.Lo}
	for i := range p.parts {
		p.parts[i] = xxh3.Hash(content[i*partSize:][:partSize])
	}
	return p
}

// prints are those of one space's rewritten pages. They are a cache: a page without its
// print is stored whole. Goroutines may share them, each for pages of its own.
type prints struct {
	mu     sync.Mutex // guards the fields below, but not what is in a block
	blocks map[uint64]*[blockPages]pagePrint
	sparse bool
	// compared counts the parts that had a print, and saved those that a patch left out.
	compared, saved int
}

func isSampled(block uint64) bool { return block*0x9e3779b97f4a7c15>>32%sampled == 0 }

// slot returns the place of a page's print, or nil if it is to have none.
func (s *prints) slot(off uint64) *pagePrint {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := off / blockBytes
	if s.blocks[n] == nil {
		if len(s.blocks) >= maxBlocks || s.sparse && !isSampled(n) {
			return nil
		}
		s.blocks[n] = new([blockPages]pagePrint)
	}
	return &s.blocks[n][off%blockBytes/page.Size]
}

// differing returns the parts in which a page differs from its base, given the hashes of
// both. If the page should be stored whole it returns 0, and takes it for the new base.
func (s *prints) differing(off uint64, content []byte, hash, base xxh3.Uint128) (mask uint16) {
	old := s.slot(off)
	if old == nil {
		return 0
	}
	now := printOf(content, hash)
	if old.of == base.Lo && old.of != 0 {
		for i := range now.parts {
			if now.parts[i] != old.parts[i] {
				mask |= 1 << i
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.compared += pageParts
		if n := bits.OnesCount16(mask); n > 0 && n <= mostParts {
			s.saved += pageParts - n
			return mask
		}
	}
	*old = now
	return 0
}

// trim frees the prints of pages that are gone, and most of them where patches do not pay.
// Precondition: no page is being compared.
func (s *prints) trim(gone extents) {
	for _, e := range gone {
		for n := e.Start / blockBytes; n*blockBytes < e.End; n++ {
			delete(s.blocks, n)
		}
	}
	if s.compared < trialPages*pageParts {
		return
	}
	s.sparse, s.compared, s.saved = s.saved*worthwhile < s.compared, 0, 0
	for n := range s.blocks {
		if s.sparse && !isSampled(n) {
			delete(s.blocks, n)
		}
	}
}

// printsFor returns the prints of each space of a cut, and forgets those of other spaces.
func printsFor(old map[string]*prints, changes []page.Change) map[string]*prints {
	all := make(map[string]*prints, len(changes))
	for _, c := range changes {
		if all[c.Space] = old[c.Space]; all[c.Space] == nil {
			all[c.Space] = &prints{blocks: map[uint64]*[blockPages]pagePrint{}}
		}
	}
	return all
}
