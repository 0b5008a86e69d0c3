package snapshot

import (
	"fmt"

	"github.com/stet-run/stet/internal/base/page"
)

// A layer is one stored part of an index.
type layer struct {
	index index
	ref   Ref
}

// stack lays change on layers. It merges the top ones until each is much lighter than
// the one below, and at least all from position dirty up, so the stack stays logarithmic.
// The new top layer has no ref yet.
func stack(layers []layer, change index, dirty int) []layer {
	n := len(layers)
	if len(change) == 0 && dirty >= n {
		return layers
	}
	for ; n > 0 && (n > dirty || layers[n-1].index.cost() < 4*change.cost()); n-- {
		change = layers[n-1].index.under(change, n == 1)
	}
	return append(layers[:n:n], layer{index: change})
}

// A storedLayer is an index in columns of numbers, which compress well.
type storedLayer struct {
	Packs []string `json:"packs"`
	// Frames has five numbers for each: pack, offset, length, pages and checksum.
	Frames []uint64 `json:"frames"`
	// Spaces has four numbers for each extent: the pages since the last one, its own
	// pages, its frame (0 for absent, 1 for zeros, then 2 and up) and the pages to skip there.
	Spaces map[string][]uint64 `json:"spaces"`
}

func (x index) columns() storedLayer {
	l := storedLayer{Spaces: make(map[string][]uint64, len(x))}
	packs := map[string]uint64{}
	frames := map[*frame]uint64{absent: 0, zeros: 1}
	for name, s := range x {
		row := make([]uint64, 0, 4*len(s))
		var end uint64
		for _, e := range s {
			f := e.frame
			if _, ok := frames[f]; !ok {
				if _, ok := packs[f.Key]; !ok {
					packs[f.Key] = uint64(len(l.Packs))
					l.Packs = append(l.Packs, f.Key)
				}
				frames[f] = uint64(len(frames))
				l.Frames = append(l.Frames, packs[f.Key], f.Offset, f.Length, uint64(f.pages), f.Sum)
			}
			row = append(row, (e.Start-end)/page.Size, e.Len()/page.Size, frames[f], e.skip/page.Size)
			end = e.End
		}
		l.Spaces[name] = row
	}
	return l
}

func (l storedLayer) index() (index, error) {
	malformed := fmt.Errorf("%w: malformed index", ErrCorrupt)
	if len(l.Frames)%5 != 0 {
		return nil, malformed
	}
	frames := []*frame{absent, zeros}
	for row := l.Frames; len(row) > 0; row = row[5:] {
		pack, off, length, pages, sum := row[0], row[1], row[2], row[3], row[4]
		if pack >= uint64(len(l.Packs)) || off > maxRecord || pages > framePages || length == 0 || length > pages*page.Size {
			return nil, malformed
		}
		frames = append(frames, &frame{Ref: Ref{l.Packs[pack], off, length, sum}, pages: uint32(pages)})
	}
	limit := page.All()[0].End / page.Size
	x := make(index, len(l.Spaces))
	for name, row := range l.Spaces {
		if len(row)%4 != 0 {
			return nil, malformed
		}
		s := make(extents, 0, len(row)/4)
		for end := uint64(0); len(row) > 0; row = row[4:] {
			gap, pages, id, skip := row[0], row[1], row[2], row[3]
			if max(gap, pages, skip) > limit || pages == 0 || end+gap+pages > limit || id >= uint64(len(frames)) ||
				frames[id].stored() && skip+pages > uint64(frames[id].pages) {
				return nil, malformed
			}
			end += gap + pages
			s = append(s, extent{page.Range{Start: (end - pages) * page.Size, End: end * page.Size}, frames[id], skip * page.Size})
		}
		x[name] = s
	}
	return x, nil
}
