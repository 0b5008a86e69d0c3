package memory

import (
	"bytes"
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// worthSharing is the least that a family of forks must have in common to be preloaded.
const worthSharing = 4 << 20

// An estate is the memory that Preload has put in init for its forks to inherit.
type estate struct {
	init   *tracee.Process
	mapped page.Ranges
	shares map[*AddressSpace]share
}

// A share is one address space's part of the estate.
type share struct {
	mappings page.Ranges // which it keeps instead of making them anew
	pages    page.Ranges // the pages that it inherits in them
	own      page.Ranges // those of the pages that were loaded from its own space
}

// Preload fills init with the pages that processes may have shared since a fork.
// Call it just before the tree is forked from init, and then Restore with the same
// state. Those pages are then shared again; without it, a tree could need many times
// the memory that it had.
func (t *Tracker) Preload(ctx context.Context, state *State, init *tracee.Process, src page.Source) error {
	// Relatives have their stack at the same random address. A wrong guess only costs time.
	families := map[uint64][]*AddressSpace{}
	for i := range state.Spaces {
		as := &state.Spaces[i]
		families[as.Layout.StartStack] = append(families[as.Layout.StartStack], as)
	}
	if _, err := init.Batch(nil); err != nil {
		return err
	}
	vmas, err := readMaps(init.Path("maps"))
	if err != nil {
		return err
	}
	t.estate = estate{init: init, shares: map[*AddressSpace]share{}}
	inits := spansOf(vmas, func(*vma) bool { return true })
	for _, family := range families {
		for _, accounting := range [...]Flags{Accounted, NoReserve} {
			if err := t.estate.add(ctx, family, accounting, inits.Union(t.estate.mapped), src); err != nil {
				return fmt.Errorf("memory that pid %v shares: %w", family[0].Pids, err)
			}
		}
	}
	return nil
}

// add preloads the pages that several of a family have at one address, each from the
// first that has it. It takes only mappings that are accounted alike and not in taken.
func (e *estate) add(ctx context.Context, family []*AddressSpace, accounting Flags, taken page.Ranges, src page.Source) error {
	if len(family) < 2 {
		return nil
	}
	fits := func(m *Mapping) bool {
		return m.Kind == Anonymous && m.Flags&(Accounted|NoReserve|GrowsDown|Droppable) == accounting && !m.meets(taken)
	}
	has := make([]page.Ranges, len(family))
	var seen, common page.Ranges
	for i, as := range family {
		has[i] = src.Space(as.Space).Present().Intersect(spans(as.Mappings, fits))
		common, seen = common.Union(seen.Intersect(has[i])), seen.Union(has[i])
	}
	if common.Len() < worthSharing {
		return nil
	}
	var all page.Ranges
	own, rest := make([]page.Ranges, len(family)), common
	for i, as := range family {
		mappings := spans(as.Mappings, func(m *Mapping) bool { return fits(m) && m.meets(common) })
		own[i] = rest.Intersect(has[i])
		all, rest = all.Union(mappings), rest.Subtract(own[i])
		s := e.shares[as]
		e.shares[as] = share{s.mappings.Union(mappings), s.pages.Union(common.Intersect(mappings)), s.own.Union(own[i])}
	}
	flags := unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_FIXED_NOREPLACE
	if accounting == NoReserve {
		flags |= unix.MAP_NORESERVE
	}
	var p plan
	for _, r := range all {
		p.add("map", r.Start, unix.SYS_MMAP, r.Start, r.Len(), unix.PROT_READ|unix.PROT_WRITE, flags, -1, 0)
	}
	if err := p.run(e.init, nil); err != nil {
		return err
	}
	e.mapped = e.mapped.Union(all)
	return each(len(family), func(i int) error {
		return src.Space(family[i].Space).Load(ctx, own[i], func(p []byte, addr uint64) error {
			_, err := e.init.WriteAt(p, int64(addr))
			return err
		})
	})
}

// leave takes the estate out of init, once its forks have it.
func (e *estate) leave() error {
	if len(e.mapped) == 0 {
		return nil
	}
	var p plan
	for _, r := range e.mapped {
		p.add("unmap from init", r.Start, unix.SYS_MUNMAP, r.Start, r.Len())
	}
	return p.run(e.init, nil)
}

// amend writes those of the pages in p that differ from what the process has at addr.
func amend(proc *tracee.Process, p []byte, addr uint64) error {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	for len(p) > 0 {
		has := (*buf)[:min(len(p), batchSize)]
		if _, err := proc.ReadAt(has, int64(addr)); err != nil {
			return err
		}
		var differing page.Ranges
		for at := uint64(0); at < uint64(len(has)); at += page.Size {
			if !bytes.Equal(has[at:at+page.Size], p[at:at+page.Size]) {
				differing = differing.Append(page.Range{Start: at, End: at + page.Size})
			}
		}
		for _, r := range differing {
			if _, err := proc.WriteAt(p[r.Start:r.End], int64(addr+r.Start)); err != nil {
				return err
			}
		}
		p, addr = p[len(has):], addr+uint64(len(has))
	}
	return nil
}
