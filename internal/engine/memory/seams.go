package memory

import (
	"cmp"
	"slices"

	"github.com/stet-run/stet/internal/base/page"
)

// A mapping is cut from one carrier, so one that a process has joined from the pages of several gets copies of all but one's.
// Where those would not fit, it is restored in parts, which only mremap tells from the whole.

// mostParts keeps a process within the usual limit on mappings while it has each part both in a carrier and in its place.
const mostParts = mostCarriers / 2

// A seam is an address at which a mapping's pages begin to be shared with other mappings than those before it.
type seam struct {
	addr uint64
	run  uint64 // the longer of the two parts that meet there
}

// ownSeams returns its seams, at their addresses in the process.
func (p *parcel) ownSeams() (seams []seam) {
	if p.Flags&GrowsDown != 0 {
		return nil
	}
	whole := p.origin()
	edges := slices.Concat([]uint64{whole.Start}, p.seams, []uint64{whole.End})
	for i, at := range p.seams {
		seams = append(seams, seam{p.Start + at - whole.Start, max(at-edges[i], edges[i+2]-at)})
	}
	return seams
}

// part splits its mappings at as many seams as a process has room for, those of the longest runs first.
func (as *AddressSpace) part(seams []seam, present page.Ranges) {
	room := mostParts
	for i := range as.Mappings {
		if as.Mappings[i].meets(present) { // The others are mapped only once the carriers have gone.
			room--
		}
	}
	slices.SortStableFunc(seams, func(s, t seam) int { return cmp.Compare(t.run, s.run) })
	seams = seams[:min(len(seams), max(min(room, mostCarriers-len(as.Mappings)), 0))]
	slices.SortFunc(seams, func(s, t seam) int { return cmp.Compare(s.addr, t.addr) })
	parts := make([]Mapping, 0, len(as.Mappings)+len(seams))
	for _, m := range as.Mappings {
		for ; len(seams) > 0 && seams[0].addr < m.End; seams = seams[1:] {
			front := m
			front.End = seams[0].addr
			parts, m.Start, m.Offset = append(parts, front), front.End, front.origin().End
		}
		parts = append(parts, m)
	}
	as.Mappings = parts
}
