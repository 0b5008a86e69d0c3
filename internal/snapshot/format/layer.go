package format

import (
	"fmt"
	"slices"

	"github.com/stet-run/stet/internal/base/page"
)

// A Layer is one stored part of an index.
type Layer struct {
	Index Index
	Ref   Ref
}

// Stack lays change on layers. It merges the top ones until each is much lighter than
// the one below, and at least all from position dirty up, so the stack stays logarithmic.
// The new top layer has no ref yet.
func Stack(layers []Layer, change Index, dirty int) []Layer {
	n := len(layers)
	if len(change) == 0 && dirty >= n {
		return layers
	}
	for ; n > 0 && (n > dirty || layers[n-1].Index.cost() < 4*change.cost()); n-- {
		change = layers[n-1].Index.Under(change, n == 1)
	}
	return append(layers[:n:n], Layer{Index: change})
}

// A StoredLayer is an index in columns of numbers, which compress well.
type StoredLayer struct {
	Packs []string `json:"packs"`
	// Frames has five numbers for each: pack, offset, length, pages and checksum.
	Frames []uint64 `json:"frames"`
	// Codecs and Keys have one for each frame, from format 5 on. Either is left out if all of it is zero.
	Codecs []Codec `json:"codecs,omitempty"`
	Keys   []KeyID `json:"keys,omitempty"`
	// Spaces has four numbers for each extent: the pages since the last one, its own
	// pages, its frame (0 for absent, 1 for zeros, then 2 and up) and the pages to skip there.
	Spaces map[string][]uint64 `json:"spaces"`
}

// Columns returns x as it is stored.
func (x Index) Columns() StoredLayer {
	l := StoredLayer{Spaces: make(map[string][]uint64, len(x))}
	packs := map[string]uint64{}
	frames := map[*Frame]uint64{Absent: 0, Zeros: 1}
	for name, s := range x {
		row := make([]uint64, 0, 4*len(s))
		var end uint64
		for _, e := range s {
			f := e.Frame
			if _, ok := frames[f]; !ok {
				if _, ok := packs[f.Key]; !ok {
					packs[f.Key] = uint64(len(l.Packs))
					l.Packs = append(l.Packs, f.Key)
				}
				frames[f] = uint64(len(frames))
				l.Frames = append(l.Frames, packs[f.Key], f.Offset, f.Length, uint64(f.Pages), f.Sum)
				l.Codecs, l.Keys = append(l.Codecs, f.Codec), append(l.Keys, f.KeyID)
			}
			row = append(row, (e.Start-end)/page.Size, e.Len()/page.Size, frames[f], e.Skip/page.Size)
			end = e.End
		}
		l.Spaces[name] = row
	}
	l.Codecs, l.Keys = unlessZero(l.Codecs), unlessZero(l.Keys)
	return l
}

func unlessZero[T Codec | KeyID](column []T) []T {
	if !slices.ContainsFunc(column, func(v T) bool { return v != 0 }) {
		return nil
	}
	return column
}

// Index undoes [Index.Columns]. It accepts only extents that are in order and within their frames,
// and returns [ErrUnknown] for a codec or a key that this build does not know.
func (l StoredLayer) Index() (Index, error) {
	malformed := fmt.Errorf("%w: malformed index", ErrCorrupt)
	count := len(l.Frames) / 5
	if len(l.Frames)%5 != 0 || len(l.Codecs) > 0 && len(l.Codecs) != count || len(l.Keys) > 0 && len(l.Keys) != count {
		return nil, malformed
	}
	frames := []*Frame{Absent, Zeros}
	for i := range count {
		row := l.Frames[5*i:]
		pack, off, length, pages, sum := row[0], row[1], row[2], row[3], row[4]
		if pack >= uint64(len(l.Packs)) {
			return nil, malformed
		}
		f := &Frame{Ref: Ref{l.Packs[pack], off, length, sum, NoKey}, Pages: uint32(pages)}
		if len(l.Codecs) > 0 {
			f.Codec = l.Codecs[i]
		}
		if len(l.Keys) > 0 {
			f.KeyID = l.Keys[i]
		}
		if err := f.checkKnown(); err != nil { // First, as the bounds below need not hold for an unknown frame.
			return nil, err
		}
		if off > MaxRecord || pages > FramePages || length <= f.Overhead() || length > pages*page.Size+f.Overhead() {
			return nil, malformed
		}
		frames = append(frames, f)
	}
	limit := page.All()[0].End / page.Size
	x := make(Index, len(l.Spaces))
	for name, row := range l.Spaces {
		if len(row)%4 != 0 {
			return nil, malformed
		}
		s := make(Extents, 0, len(row)/4)
		for end := uint64(0); len(row) > 0; row = row[4:] {
			gap, pages, id, skip := row[0], row[1], row[2], row[3]
			if max(gap, pages, skip) > limit || pages == 0 || end+gap+pages > limit || id >= uint64(len(frames)) ||
				frames[id].Stored() && skip+pages > uint64(frames[id].Pages) {
				return nil, malformed
			}
			end += gap + pages
			s = append(s, Extent{page.Range{Start: (end - pages) * page.Size, End: end * page.Size}, frames[id], skip * page.Size})
		}
		x[name] = s
	}
	return x, nil
}
