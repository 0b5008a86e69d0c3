package stage

import (
	"maps"
	"slices"

	"github.com/stet-run/stet/internal/base/page"
)

// A slot names the room of one page, in memory or in the spill file.
type slot uint32

const (
	noSlot   slot = 0
	inMemory slot = 1 << 31
	onDisk   slot = 1 << 30
	maxSlots      = 1 << 30
)

func memorySlot(i int) slot { return inMemory | slot(i) }
func diskSlot(i int) slot   { return onDisk | slot(i) }

func (s slot) inMemory() bool { return s&inMemory != 0 }
func (s slot) index() int     { return int(s % maxSlots) }

// A table holds the slots of tableSpan consecutive bytes of a space.
type table [tableSpan / page.Size]slot

const tableSpan = 512 << 10

// A space is the staged change of one page space.
type space struct {
	reset     bool
	discarded []page.Range
	borrowed  []page.Loan
	shed      page.Ranges
	tables    map[uint64]*table // by offset / tableSpan
}

func (sp *space) lookup(off uint64) slot {
	if t := sp.tables[off/tableSpan]; t != nil {
		return t[off%tableSpan/page.Size]
	}
	return noSlot
}

func (sp *space) entry(off uint64) *slot {
	t := sp.tables[off/tableSpan]
	if t == nil {
		t = new(table)
		sp.tables[off/tableSpan] = t
	}
	return &t[off%tableSpan/page.Size]
}

// remove forgets the pages in r. Its cost follows what is staged, however large r is.
func (sp *space) remove(r page.Range, free func(slot)) {
	wipe := func(key uint64) {
		t := sp.tables[key]
		if t == nil {
			return
		}
		for off := max(r.Start, key*tableSpan); off < min(r.End, (key+1)*tableSpan); off += page.Size {
			at := &t[off%tableSpan/page.Size]
			free(*at)
			*at = noSlot
		}
	}
	if r.Len()/tableSpan > uint64(len(sp.tables)) {
		for key := range sp.tables {
			wipe(key)
		}
		return
	}
	for key := r.Start / tableSpan; key*tableSpan < r.End; key++ {
		wipe(key)
	}
}

// pages returns the staged pages whose slots pass keep.
func (sp *space) pages(keep func(slot) bool) (out page.Ranges) {
	for _, key := range slices.Sorted(maps.Keys(sp.tables)) {
		for i, at := range sp.tables[key] {
			if at != noSlot && keep(at) {
				off := key*tableSpan + uint64(i)*page.Size
				out = out.Append(page.Range{Start: off, End: off + page.Size})
			}
		}
	}
	return out
}
