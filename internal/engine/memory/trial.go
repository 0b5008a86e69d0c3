package memory

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"sort"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/memory/cow"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A restore may take twice the actor's limit and no more, so a family of forks that would come apart
// beyond that must not be acknowledged. Its cut plans the restore on trial. See journal/bugs/restore-over-twice-the-limit.md.

// TryRebuild refuses the cut that has just been finished if its restore would not fit. It may change the order of lineage.
func (t *Tracker) TryRebuild(ctx context.Context, state *State, lineage cow.Lineage) error {
	frames := &frameSource{spaces: map[string]*space{}, paused: t.pausedFrames}
	t.fleeting, t.pausedFrames = false, nil
	for _, s := range t.spaces {
		frames.spaces[s.name] = s
	}
	limit, unshared := t.room.Limit-t.room.Extra, unsharedSize(state, frames)
	most := uint64(max(2*limit-t.room.Shared-kernelSize(state, unshared), 0))
	if limit <= 0 || len(state.Spaces) < 2 || unshared <= most {
		return nil
	}
	forks, err := lineage.Arrange(cow.Order{})
	shape := shapeOf(state, forks)
	if err != nil || shape == t.fits {
		return err
	}
	t.fleeting = frames.paused != nil
	beforeWeighing()
	trial := *state
	trial.Spaces = append([]AddressSpace(nil), state.Spaces...)
	b, err := t.planWithin(ctx, limit, &trial, Site{Source: frames}, lineage, nil)
	if err != nil {
		return err
	}
	switch changed := frames.changed.Load(); {
	case !changed && b.waste < cow.WorthArranging || unshared-b.spared <= most:
		t.fits = shape
		return nil
	case changed:
		t.fleeting = true
		return fmt.Errorf("a family of forks has changed while it was weighed: %w", obstacle.Busy)
	default:
		return tracee.Unsupported("forks whose pages cannot be shared again: a restore would take over twice the memory limit")
	}
}

// beforeWeighing is for tests.
var beforeWeighing = func() {}

// unsharedSize returns the bytes of private pages, counted once for each address space that has them.
func unsharedSize(state *State, src page.Source) (size uint64) {
	for i := range state.Spaces {
		size += src.Space(state.Spaces[i].Space).Present().Len()
	}
	return size
}

// kernelSize returns about what the kernel charges for the mappings, and for the tables of so many bytes of pages.
func kernelSize(state *State, pages uint64) int64 {
	const perMapping = 256
	size := int64(pages / page.Size * entrySize)
	for i := range state.Spaces {
		size += perMapping * int64(len(state.Spaces[i].Mappings))
	}
	return size
}

var shapeSeed = maphash.MakeSeed()

// shapeOf hashes what can spoil a plan: the forks, the mappings that have been moved, and the room for parts.
// A write takes only a page that the limit has already allowed.
func shapeOf(state *State, forks []cow.Fork) uint64 {
	var h maphash.Hash
	h.SetSeed(shapeSeed)
	for _, f := range forks {
		maphash.WriteComparable(&h, f)
	}
	for _, as := range state.Spaces {
		maphash.WriteComparable(&h, len(as.Mappings)/64)
		for i := range as.Mappings {
			if m := &as.Mappings[i]; m.Kind == Anonymous && m.origin() != m.span() {
				maphash.WriteComparable(&h, *m)
			}
		}
	}
	return h.Sum64()
}

// A frameSource stands in for the saved pages of a running tree. Each holds only the number
// of its page frame, so two are equal if they are shared.
type frameSource struct {
	spaces  map[string]*space
	changed atomic.Bool   // A page has gone since the pause.
	gone    atomic.Uint64 // Numbers the pages without a frame, each of which counts as unshared.
	// paused has the frames of each space as its pause found them, or is nil.
	paused map[string]frameRuns
}

// frameRuns are the entries of a pagemap for some ranges.
type frameRuns struct {
	ranges  page.Ranges
	entries [][]byte
}

// readFrames keeps the frames of a family that has changed before it could be weighed. Otherwise a pool of short tasks would never be saved.
func (c *Pending) readFrames() error {
	t := c.tracker
	if t.pausedFrames = nil; !t.fleeting {
		return nil
	}
	all := make([]frameRuns, len(c.parts))
	err := parallel.All(len(all), func(i int) error {
		all[i].ranges = c.parts[i].data
		for _, r := range all[i].ranges {
			entries := make([]byte, r.Len()/page.Size*entrySize)
			readEntries(c.parts[i].pagemap, entries, r.Start)
			all[i].entries = append(all[i].entries, entries)
		}
		return nil
	})
	t.pausedFrames = map[string]frameRuns{}
	for i, pt := range c.parts {
		t.pausedFrames[pt.name] = all[i]
	}
	return err
}

// readEntries fills entries with those of the pages from addr on. A process that has ended has no pages.
func readEntries(pagemap int, entries []byte, addr uint64) {
	n, _ := unix.Pread(pagemap, entries, int64(addr/page.Size*entrySize))
	clear(entries[max(n, 0):])
}

// read is like readEntries for pages of one of the ranges.
func (f frameRuns) read(entries []byte, addr uint64) {
	clear(entries)
	if i := sort.Search(len(f.ranges), func(i int) bool { return f.ranges[i].End > addr }); i < len(f.ranges) && f.ranges[i].Start <= addr {
		copy(entries, f.entries[i][(addr-f.ranges[i].Start)/page.Size*entrySize:])
	}
}

func (f *frameSource) Space(name string) page.Space {
	s := frameSpace{source: f, saved: f.spaces[name].saved, read: f.paused[name].read}
	if f.paused == nil {
		s.read = func(entries []byte, addr uint64) { readEntries(f.spaces[name].pagemap, entries, addr) }
	}
	return s
}

type frameSpace struct {
	page.Space // A plan makes no call of Read.
	source     *frameSource
	saved      page.Ranges
	read       func(entries []byte, addr uint64)
}

func (s frameSpace) Present() page.Ranges { return s.saved }

func (frameSpace) Together(want page.Ranges) page.Ranges { return want }

func (s frameSpace) Load(ctx context.Context, want page.Ranges, put func([]byte, uint64) error) error {
	const atOnce, presentOrSwapped = 512, 3 << 62
	entries, content := make([]byte, entrySize*atOnce), make([]byte, page.Size)
	for _, r := range s.saved.Intersect(want) {
		for addr := r.Start; addr < r.End && ctx.Err() == nil; {
			batch := entries[:entrySize*min(atOnce, (r.End-addr)/page.Size)]
			for s.read(batch, addr); len(batch) > 0; batch, addr = batch[entrySize:], addr+page.Size {
				entry := binary.LittleEndian.Uint64(batch) & (presentOrSwapped | entryFrame)
				if entry&presentOrSwapped == 0 {
					entry = s.source.gone.Add(1)
					s.source.changed.Store(s.source.paused == nil)
				}
				binary.LittleEndian.PutUint64(content, entry)
				if err := put(content, addr); err != nil {
					return err
				}
			}
		}
	}
	return ctx.Err()
}
