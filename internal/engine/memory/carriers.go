package memory

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/fileref"
)

// A carrier is a mapping through which shared pages are passed from fork to fork. It lies where no saved
// process has anything. At the end each process moves its parts of carriers into place, which keeps their
// pages shared. So relatives may have different mappings at one address, and one at different addresses.

// worthSharing is the least that relatives may have in common for it to be looked for.
const worthSharing = 64 << 10

// mostCarriers keeps a process that passes on all carriers within the usual limit on mappings.
const mostCarriers = 60_000

// A stock is what the mappings that can be cut from one carrier have in common.
type stock struct {
	family      uint64 // Relatives have their stack at the same random address. A wrong guess only costs time.
	lineage     int
	file        fileref.ID
	description int
	flags       Flags // those that no call can change after mmap
}

// origin returns where a private mapping's pages belong, however often it has been moved:
// their offsets in its file, or the addresses at which they were made.
func (m *Mapping) origin() page.Range {
	start := m.Offset
	if m.Kind == Anonymous && start == 0 {
		start = m.Start
	}
	return page.Range{Start: start, End: start + m.End - m.Start}
}

// A parcel is a saved mapping that may share pages with a relative's.
type parcel struct {
	*Mapping
	space int
	saved page.Space
	pages page.Ranges // by their origin, and once it has a place, by that
	// inner says that it lies in the carrier over a larger one of its process, which has no use for the pages there.
	inner bool
	seams []uint64 // by their origin
	// place is its address in its carrier.
	place   page.Range
	carrier page.Range
}

func shift(pages page.Ranges, by uint64) page.Ranges {
	out := make(page.Ranges, len(pages))
	for i, r := range pages {
		out[i] = page.Range{Start: r.Start + by, End: r.End + by}
	}
	return out
}

// findParcels returns the mappings of all processes that have relatives, by their stock and in the order of the processes.
// Those with any of the excluded flags are left out.
func findParcels(state *State, src page.Source, excluded Flags) map[stock][]parcel {
	members := map[uint64]int{}
	for i := range state.Spaces {
		members[state.Spaces[i].Layout.StartStack]++
	}
	found := map[stock][]parcel{}
	for i := range state.Spaces {
		as := &state.Spaces[i]
		if members[as.Layout.StartStack] < 2 {
			continue
		}
		saved := src.Space(as.Space)
		present := saved.Present()
		for n := range as.Mappings {
			if m := &as.Mappings[n]; m.Kind.private() && m.Flags&excluded == 0 && m.meets(present) {
				s := stock{as.Layout.StartStack, m.Lineage, m.File, m.Description, m.Flags & (Accounted | NoReserve | GrowsDown)}
				pages := shift(present.Intersect(page.Ranges{m.span()}), m.origin().Start-m.Start)
				found[s] = append(found[s], parcel{Mapping: m, space: i, saved: saved, pages: pages})
			}
		}
	}
	return found
}

// An estate is the carriers, in order, and each saved address space as it would lie in them.
type estate struct {
	carriers []Mapping
	views    []*view
}

// findLayers returns the layers of all stocks, the bytes that lie in more than one, and the seams of each saved address space.
func findLayers(ctx context.Context, state *State, site Site) (layers []layer, apart uint64, seams [][]seam, _ error) {
	seams = make([][]seam, len(state.Spaces))
	excluded := Droppable
	if site.Forked {
		excluded |= WipeOnFork
	}
	for s, parcels := range findParcels(state, site.Source, excluded) {
		stacked, copies, err := stack(ctx, s, parcels)
		if err != nil {
			return nil, 0, nil, err
		}
		layers, apart = append(layers, stacked...), apart+copies
		for i := 0; i < len(stacked) && copies > 0; i++ {
			for _, p := range stacked[i].parcels {
				seams[p.space] = append(seams[p.space], p.ownSeams()...)
			}
		}
	}
	return layers, apart, seams, nil
}

// layOut makes carriers in the free range for the pages that several relatives have of one origin.
// It returns nil if those are few. Apart is at most the bytes that cannot be shared for want of a carrier.
func layOut(state *State, src page.Source, layers []layer, free page.Range) (_ *estate, apart uint64) {
	e := &estate{views: make([]*view, len(state.Spaces))}
	for i := range e.views {
		e.views[i] = &view{saved: src.Space(state.Spaces[i].Space)}
	}
	var sum uint64
	slices.SortFunc(layers, func(k, l layer) int { return len(k.parcels) - len(l.parcels) }) // Scattered pages are the first to go without.
	for _, l := range layers {
		s, parcels := l.stock, l.parcels
		var all []page.Range
		for _, p := range parcels {
			all = append(all, p.pages...)
		}
		common, repeated := overlaps(all)
		sum += repeated
		var origins []page.Range
		for i := range parcels {
			if parcels[i].pages = common.Intersect(parcels[i].pages); len(parcels[i].pages) > 0 {
				origins = append(origins, parcels[i].origin())
			}
		}
		origins = page.Normalize(origins)
		first := len(e.carriers)
		for _, r := range origins {
			if r.Len()+page.Size > free.Len() || len(e.carriers) == mostCarriers {
				break
			}
			carrier := Mapping{Start: free.Start, End: free.Start + r.Len(), Flags: s.flags, File: s.file, Description: s.description}
			if s.file != 0 {
				carrier.Kind, carrier.Offset = PrivateFile, r.Start
			}
			e.carriers, free.Start = append(e.carriers, carrier), carrier.End+page.Size
		}
		for _, p := range parcels {
			n := sort.Search(len(origins), func(i int) bool { return origins[i].End >= p.origin().End })
			if len(p.pages) > 0 && first+n < len(e.carriers) {
				p.carrier = e.carriers[first+n].span()
				by := p.carrier.Start - origins[n].Start
				p.place, p.pages = shift(page.Ranges{p.origin()}, by)[0], shift(p.pages, by)
				v := e.views[p.space]
				v.parcels, v.pages = append(v.parcels, p), append(v.pages, p.pages...)
			} else {
				apart += p.pages.Len()
			}
		}
	}
	if sum < worthSharing {
		return nil, apart
	}
	for _, v := range e.views {
		v.pages = page.Normalize(v.pages)
		v.byAddress = slices.SortedFunc(slices.Values(v.parcels), func(p, q parcel) int { return cmp.Compare(p.Start, q.Start) })
		slices.Reverse(v.parcels)
	}
	return e, apart
}

// overlaps sorts all. It returns what lies in several of them, and the bytes that they have beyond one copy.
func overlaps(all []page.Range) (common page.Ranges, repeated uint64) {
	slices.SortFunc(all, func(a, b page.Range) int { return cmp.Compare(a.Start, b.Start) })
	var end uint64
	for _, r := range all {
		if r.Start < end {
			again := page.Range{Start: r.Start, End: min(r.End, end)}
			common, repeated = common.Append(again), repeated+again.Len()
		}
		end = max(end, r.End)
	}
	return common, repeated
}

// A view shows the pages of a saved address space that may be shared, at their places in the carriers.
type view struct {
	saved              page.Space
	pages              page.Ranges
	parcels, byAddress []parcel // the same, with each inner one before those that it lies over, and in order of their addresses
}

// own returns the addresses in the process of pages in the carriers.
func (v *view) own(pages page.Ranges) page.Ranges {
	var out []page.Range
	for _, p := range v.parcels {
		out = append(out, shift(pages.Intersect(p.pages), p.Start-p.place.Start)...)
	}
	return page.Normalize(out)
}

// load is [page.Space.Load] for some of its pages.
func (v *view) load(ctx context.Context, want page.Ranges, put func(p []byte, addr uint64) error) error {
	return v.saved.Load(ctx, v.own(want), func(data []byte, addr uint64) error {
		for len(data) > 0 {
			p := &v.byAddress[sort.Search(len(v.byAddress), func(i int) bool { return v.byAddress[i].End > addr })]
			n := min(uint64(len(data)), p.End-addr)
			if err := put(data[:n], p.place.Start+addr-p.Start); err != nil {
				return err
			}
			data, addr = data[n:], addr+n
		}
		return nil
	})
}

// surelySpare returns how much of a segment a restore can map from its start. It has only a part of the largest gap for that.
func surelySpare(used page.Ranges) uint64 { return largestGap(used).Len() / 16 }

// largestGap returns the longest range of addresses outside used.
func largestGap(used page.Ranges) (largest page.Range) {
	for _, gap := range (page.Ranges{everywhere}).Subtract(used) {
		if gap.Len() > largest.Len() {
			largest = gap
		}
	}
	return largest
}
