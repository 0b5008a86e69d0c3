package snapshot

import (
	"cmp"
	"maps"
	"math/bits"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/format"
)

const (
	// Prints are kept in blocks.
	blockPages = 16
	blockBytes = blockPages * page.Size
	// Where patches save under 1/worthwhile of the rewritten parts, only one block in sampled
	// is kept.
	worthwhile, sampled = 12, 16
	// That verdict takes trialPages rewritten pages, and is then taken afresh.
	trialPages = 256
)

// A pagePrint describes a base by the hash of each part, so that the writer can tell
// which parts of a page have changed without keeping its old content.
type pagePrint struct {
	// of is from the base's own hash. A print of any other content is ignored.
	of    uint64
	parts [format.PageParts]uint64
}

func printOf(content []byte, hash xxh3.Uint128) pagePrint {
	p := pagePrint{of: hash.Lo}
	for i := range p.parts {
		p.parts[i] = xxh3.Hash(content[i*format.PartSize:][:format.PartSize])
	}
	return p
}

type printBlock struct {
	pages [blockPages]pagePrint
	// used says that it has led to a patch.
	used bool
}

// prints are those of one space's rewritten pages. They are a cache: a page without its
// print is stored whole. Goroutines may share them, each for pages of its own.
type prints struct {
	mu     sync.Mutex // guards the fields below, but not a block's pages
	blocks map[uint64]*printBlock
	limit  int // of blocks
	sparse bool
	// compared counts the parts that had a print, and saved those that a patch left out.
	compared, saved int
}

func isSampled(block uint64) bool { return block*0x9e3779b97f4a7c15>>32%sampled == 0 }

// block returns the place of a page's print, or nil if it is to have none.
func (s *prints) block(off uint64) *printBlock {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := off / blockBytes
	if s.blocks[n] == nil && len(s.blocks) < s.limit && (!s.sparse || isSampled(n)) {
		s.blocks[n] = &printBlock{}
	}
	return s.blocks[n]
}

// differing returns the parts in which a page differs from its base, given the hashes of
// both. If the page should be stored whole it returns 0, and takes it for the new base.
func (s *prints) differing(off uint64, content []byte, hash, base xxh3.Uint128) (mask uint16) {
	block := s.block(off)
	if block == nil {
		return 0
	}
	old, now := &block.pages[off%blockBytes/page.Size], printOf(content, hash)
	if old.of == base.Lo && old.of != 0 {
		for i := range now.parts {
			if now.parts[i] != old.parts[i] {
				mask |= 1 << i
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.compared += format.PageParts
		if n := bits.OnesCount16(mask); n > 0 && n <= format.MostParts {
			s.saved, block.used = s.saved+format.PageParts-n, true
			return mask
		}
	}
	*old = now
	return 0
}

// trim frees the prints of pages that are gone, and most of them where patches do not pay.
// At the limit, those that have not been of use make room.
// Precondition: no page is being compared.
func (s *prints) trim(gone format.Extents) {
	for _, e := range gone {
		for n := e.Start / blockBytes; n*blockBytes < e.End; n++ {
			delete(s.blocks, n)
		}
	}
	if s.compared < trialPages*format.PageParts {
		return
	}
	full := len(s.blocks) >= s.limit
	s.sparse, s.compared, s.saved = s.saved*worthwhile < s.compared, 0, 0
	maps.DeleteFunc(s.blocks, func(n uint64, b *printBlock) bool { return full && !b.used || s.sparse && !isSampled(n) })
}

// printsFor returns the prints of each space of a cut that may have some, and forgets the others.
func printsFor(old map[string]*prints, cut Cut) map[string]*prints {
	if cut.Patchable == nil {
		return nil
	}
	all := make(map[string]*prints, len(cut.Changes))
	for _, c := range cut.Changes {
		if limit := int(cut.Patchable(c.Space) / blockBytes); limit > 0 {
			s := cmp.Or(old[c.Space], &prints{blocks: map[uint64]*printBlock{}})
			s.limit, all[c.Space] = limit, s
		}
	}
	return all
}
