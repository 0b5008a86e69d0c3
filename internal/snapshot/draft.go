package snapshot

import (
	"slices"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// A draft is a generation whose pages are packed, and whose records are not.
type draft struct {
	from *baseline
	// change is the layer that takes the index of from to index.
	change, index format.Index
	// dirty is the position of the first layer of from that must be written again.
	dirty int
	// state is that of from, unless the draft must do without its pack.
	state stateBase
	// compaction is the one that it takes up, or nil.
	compaction *compaction
}

func (g *baseline) draft(change format.Index) *draft {
	return &draft{from: g, change: change, index: g.index.Under(change, true), dirty: len(g.layers), state: g.state}
}

// move has the draft do without some packs, given a layer with copies of the pages that it reads of them.
func (d *draft) move(emptied map[string]bool, copies format.Index) {
	d.change, d.index = d.change.Under(copies, false), d.index.Under(copies, true)
	if emptied[d.state.ref.Key] {
		d.state = stateBase{}
	}
	if i := slices.IndexFunc(d.from.layers, func(l format.Layer) bool { return emptied[l.Ref.Key] }); i >= 0 {
		d.dirty = min(d.dirty, i)
	}
}

// empty copies what the draft reads of some packs to p, as [packer.repack] does.
func (d *draft) empty(p *packer, packs map[string]bool, deadPercent int) (relocation, error) {
	if len(packs) == 0 {
		return nil, nil
	}
	live := d.index.In(packs)
	moved, err := p.repack(live, deadPercent)
	if err == nil {
		d.move(packs, moved.layer(live))
	}
	return moved, err
}

// takeUp has the draft read the copies that c has made, unless that is nil.
func (d *draft) takeUp(c *compaction) {
	if d.compaction = c; c != nil {
		d.move(c.victims, c.layer(d.index))
	}
}

// stacked returns the draft as a baseline with no manifest, whose top layer may have no ref yet.
func (d *draft) stacked() *baseline {
	return &baseline{index: d.index, weight: d.from.weightUnder(d.change), layers: slices.Clone(format.Stack(d.from.layers, d.change, d.dirty))}
}
