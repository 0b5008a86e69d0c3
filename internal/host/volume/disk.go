package volume

import (
	"errors"
	"sync"

	"github.com/stet-run/stet/internal/base/page"
)

// minFree is the shortest run that is worth a hole in the block file.
const minFree = 64 << 10

// storage holds a disk's blocks.
type storage interface {
	read(p []byte, off uint64) error
	write(p []byte, off uint64) error
	free(r page.Range) error
}

// A disk is the state of a volume's blocks. Goroutines may share it. After an error
// from its storage it must not be used again.
//
// A block has two slots in the storage, at its offset and size bytes further. The
// first write to a block of the open cut goes to its other slot, so that a cut costs
// no copying and its blocks stay where they are.
type disk struct {
	size  uint64
	store storage

	// To change what follows takes changing and then mu, and to read it either. The storage is never
	// written under mu, so that no read waits behind a write that a busy host holds up.
	changing, mu sync.Mutex

	local  blockSet // content is in the storage
	remote blockSet // content is in the base only; blocks in neither are zeros
	// mirrored blocks that are remote should be in their first slots too, if they match sums.
	mirrored blockSet
	sums     blockSums
	second   blockSet // the second slot is the current one
	since    changes  // since the open cut, or else the last committed one
	cut      *changes // the open cut, if any
	moved    blockSet // blocks of the open cut whose current slot is no longer the cut's
	copies   uint64   // their size
}

// changes are two disjoint sets.
type changes struct{ written, discarded blockSet }

// A layout says what a cut changed and where its blocks are.
type layout struct {
	Written, Discarded page.Ranges
	// Second is the part of Written that is in second slots.
	Second page.Ranges
	// Zeroed is the part of Discarded that must be saved as zeros.
	Zeroed page.Ranges
	// Held is the slots whose content is in the [overflow].
	Held page.Ranges
	// History, if not nil, is to be saved with the cut.
	History []byte
}

func newDisk(size uint64, store storage, base page.Ranges) *disk {
	d := &disk{size: size, store: store}
	for _, r := range base {
		d.remote.add(r)
	}
	return d
}

func span(p []byte, off uint64) page.Range { return page.Range{Start: off, End: off + uint64(len(p))} }

// part returns the bytes of p, which starts at off, that r covers.
func part(p []byte, off uint64, r page.Range) []byte { return p[r.Start-off : r.End-off] }

func (d *disk) slot(r page.Range, second bool) page.Range {
	if second {
		return page.Range{Start: r.Start + d.size, End: r.End + d.size}
	}
	return r
}

var errRemote = errors.New("block has not been fetched")

// read fills p, or returns errRemote if any of it must be fetched first.
// As on any disk, a read that overlaps a write in flight may see either content.
func (d *disk) read(p []byte, off uint64) error {
	missing, err := d.readLocal(p, off)
	if err == nil && len(missing) > 0 {
		return errRemote
	}
	return err
}

// readLocal is like read, but fills what it can, and returns the other blocks.
func (d *disk) readLocal(p []byte, off uint64) (page.Ranges, error) {
	type piece struct {
		p  []byte
		at uint64
	}
	var pieces []piece
	d.mu.Lock()
	missing := d.remote.within(span(p, off))
	mirrored, sums := d.mirrored.within(span(p, off)).Intersect(missing), d.sums
	for run, local := range d.local.split(span(p, off)) {
		if !local {
			for _, zeros := range (page.Ranges{run}).Subtract(mirrored) {
				clear(part(p, off, zeros))
			}
			continue
		}
		for r, second := range d.second.split(run) {
			pieces = append(pieces, piece{part(p, off, r), d.slot(r, second).Start})
		}
	}
	d.mu.Unlock()
	for _, piece := range pieces {
		if err := d.store.read(piece.p, piece.at); err != nil {
			return nil, err
		}
	}
	if len(mirrored) > 0 {
		missing = missing.Subtract(d.readMirrored(p, off, mirrored, sums))
	}
	return missing, nil
}

// A writeFunc is a write to a disk's storage.
type writeFunc = func(p []byte, off uint64) error

func (d *disk) write(p []byte, off uint64) error { return d.writeBy(d.store.write, p, off) }

func (d *disk) writeBy(write writeFunc, p []byte, off uint64) error {
	all := span(p, off)
	d.changing.Lock()
	defer d.changing.Unlock()
	leaving := d.inCut(all)
	if err := errors.Join(d.put(write, p, off, page.Ranges{all}.Subtract(leaving), false), d.put(write, p, off, leaving, true)); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.leaveCutLocked(leaving)
	d.since.written.add(all)
	d.since.discarded.remove(all)
	d.local.add(all)
	d.remote.remove(all)
	return nil
}

// fill stores content from the base, except for blocks that have changed meanwhile.
func (d *disk) fill(p []byte, off uint64) error { return d.fillBy(d.store.write, p, off) }

func (d *disk) fillBy(write writeFunc, p []byte, off uint64) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	missing := d.remote.within(span(p, off))
	if err := d.put(write, p, off, missing, false); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range missing {
		d.local.add(r)
		d.remote.remove(r)
	}
	return nil
}

// put writes some ranges of p, which starts at off, to their current slots or the others. Precondition: changing is held.
func (d *disk) put(write writeFunc, p []byte, off uint64, ranges page.Ranges, others bool) error {
	for _, all := range ranges {
		for r, second := range d.second.split(all) {
			if err := write(part(p, off, r), d.slot(r, second != others).Start); err != nil {
				return err
			}
		}
	}
	return nil
}

// discard makes the blocks of all read as zeros, and absent from later cuts.
func (d *disk) discard(all page.Range) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	var unused []page.Range
	d.mu.Lock()
	d.leaveCutLocked(d.inCut(all))
	for _, r := range d.remote.within(all) {
		d.remote.remove(r)
		d.since.discarded.add(r)
	}
	for _, r := range d.local.within(all) {
		d.local.remove(r)
		d.since.written.remove(r)
		d.since.discarded.add(r)
		unused = append(unused, d.slotsLocked(r, false)...)
	}
	d.mu.Unlock()
	return d.free(unused)
}

// inCut returns the blocks of all whose current slot is the open cut's. Precondition: changing is held.
func (d *disk) inCut(all page.Range) (blocks page.Ranges) {
	if d.cut == nil {
		return nil
	}
	for _, written := range d.cut.written.within(all) {
		for run, moved := range d.moved.split(written) {
			if !moved {
				blocks = blocks.Append(run)
			}
		}
	}
	return blocks
}

// copiesOver reports whether a write to r would make second copies, and bring those of the open cut to over limit bytes.
func (d *disk) copiesOver(limit uint64, r page.Range) bool {
	d.changing.Lock()
	defer d.changing.Unlock()
	more := d.inCut(r).Len()
	return more > 0 && d.copies+more > limit
}

// leaveCutLocked makes the other slots of blocks from inCut their current ones.
func (d *disk) leaveCutLocked(blocks page.Ranges) {
	for _, run := range blocks {
		d.moved.add(run)
		d.copies += run.Len()
		for r, second := range d.second.split(run) {
			d.second.assign(r, !second)
		}
	}
}

// slotsLocked returns the current slots of all, or the others, where they are worth freeing.
func (d *disk) slotsLocked(all page.Range, others bool) (slots []page.Range) {
	for r, second := range d.second.split(all) {
		if r.Len() >= minFree {
			slots = append(slots, d.slot(r, second != others))
		}
	}
	return slots
}

func (d *disk) free(slots []page.Range) error {
	for _, r := range slots {
		if err := d.store.free(r); err != nil {
			return err
		}
	}
	return nil
}

// unstored returns how many bytes of r the storage lacks.
func (d *disk) unstored(r page.Range) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return r.Len() - d.local.within(r).Len()
}

// missing returns the blocks inside r that are still to be fetched.
func (d *disk) missing(r page.Range) page.Ranges {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.remote.within(r).Subtract(d.mirrored.within(r))
}

var (
	errCutOpen    = errors.New("the last cut is still open")
	errOutsideCut = errors.New("read outside the cut")
	errNoCut      = errors.New("no cut is open")
)

// mark opens a cut, in constant time unless it must first abandon an open one.
func (d *disk) mark() error {
	if err := d.release(false); err != nil {
		return err
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cut, d.since = new(d.since), changes{}
	return nil
}

// layout describes the open cut. It holds until release.
func (d *disk) layout() (l layout, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.cut == nil {
		return l, errNoCut
	}
	l.Written, l.Discarded = d.cut.written.ranges(), d.cut.discarded.ranges()
	for _, written := range l.Written {
		for run, moved := range d.moved.split(written) {
			for r, second := range d.second.split(run) {
				if second != moved {
					l.Second = l.Second.Append(r)
				}
			}
		}
	}
	return l, nil
}

// release closes the open cut, if any. Unless it was committed, the next one includes it.
// It must not overlap mark.
func (d *disk) release(committed bool) error {
	// Nothing uses those slots before the next mark, so the actor's reads need not wait.
	return d.free(d.closeCut(committed))
}

func (d *disk) closeCut(committed bool) (unused []page.Range) {
	d.changing.Lock()
	defer d.changing.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.cut == nil {
		return nil
	}
	if !committed {
		for _, changed := range d.cut.written.ranges().Union(d.cut.discarded.ranges()) {
			for r, local := range d.local.split(changed) {
				d.since.written.assign(r, local)
				d.since.discarded.assign(r, !local)
			}
		}
	}
	moved := d.moved.ranges()
	d.cut, d.moved, d.copies = nil, blockSet{}, 0
	for _, r := range moved {
		unused = append(unused, d.slotsLocked(r, true)...)
	}
	return unused
}

// readCut fills p with content of the cut that l describes, from the storage of a
// disk of that size.
func (l layout) readCut(store storage, size uint64, p []byte, off uint64) error {
	want := page.Ranges{}.Append(span(p, off))
	if len(want.Subtract(l.Written)) > 0 {
		return errOutsideCut
	}
	for shift, ranges := range map[uint64]page.Ranges{0: want.Subtract(l.Second), size: l.Second.Intersect(want)} {
		for _, r := range ranges {
			if err := store.read(part(p, off, r), r.Start+shift); err != nil {
				return err
			}
		}
	}
	return nil
}
