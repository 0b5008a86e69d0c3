package memory

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Only a fork can share private pages, so pages that processes had in common are loaded while the tree is
// being built: each just before the fork that passes it to all who need it. See journal/shared-after-forks.md.

// A Fork is one step in building a tree, with its processes as the actor numbers them.
// Unless they share an address space, the child begins with a copy of the parent's.
type Fork struct {
	Parent, Child int
	SameSpace     bool
}

// A Site is what a restore works with.
type Site struct {
	Init   *tracee.Process
	Opener *fileref.Opener
	Source page.Source
	// Forked says that the tree is a copy, in which memory under MADV_WIPEONFORK begins empty.
	Forked bool
	// Mapped may add calls for each descriptor through which a process has mapped a file.
	Mapped func(*script.Script, fileref.ID, int)
}

// A Rebuild is the memory of a tree that is being restored. Call BeforeFork while the tree is built, and then Finish.
type Rebuild struct {
	Site
	tracker *Tracker
	state   *State

	plots []Mapping // in order: see findPlots
	// bequests holds what is left to do for each process, one for each of its forks that copies memory.
	bequests map[int][]*bequest
	shares   map[*AddressSpace]share
}

// A bequest is what a process does before one fork.
type bequest struct {
	plots          []Mapping   // to map
	pass, withhold page.Ranges // the plots that this child needs, and that it does not
	pages          map[*AddressSpace]page.Ranges
}

// A share is what an address space keeps of what it has when the tree is built.
type share struct{ mappings, pages page.Ranges }

// Rebuild plans a restore whose tree is built by forks from init. The addresses in taken are kept free.
func (t *Tracker) Rebuild(ctx context.Context, state *State, site Site, forks []Fork, taken page.Ranges) (*Rebuild, error) {
	b := &Rebuild{Site: site, tracker: t, state: state}
	vmas, err := readMaps(site.Init.Path("maps"))
	if err != nil {
		return nil, err
	}
	candidates := b.findCandidates(taken.Union(spansOf(vmas, func(*vma) bool { return true })))
	if candidates == nil {
		return b, nil
	}
	tree := newPedigree(state, forks)
	if err := tree.compare(ctx, state, site.Source, candidates); err != nil {
		return nil, fmt.Errorf("compare the memory of forks: %w", err)
	}
	b.planBequests(tree)
	// Huge pages would fill the gaps between shared pages. Each process gets its own setting later.
	return b, site.Init.Run(tracee.NewCall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1))
}

// worthSharing is the least that relatives may have in common for it to be looked for.
const worthSharing = 256 << 10

// findCandidates returns each space's pages that a relative has too, or nil if those are few. It sets the plots.
func (b *Rebuild) findCandidates(taken page.Ranges) []page.Ranges {
	// Relatives have their stack at the same random address. A wrong guess only costs time.
	families := map[uint64][]int{}
	for i := range b.state.Spaces {
		stack := b.state.Spaces[i].Layout.StartStack
		families[stack] = append(families[stack], i)
	}
	fits := func(m *Mapping) bool {
		return m.Kind.private() && m.Flags&(Droppable|WipeOnFork) == 0 && !m.meets(taken)
	}
	candidates := make([]page.Ranges, len(b.state.Spaces))
	var sum uint64
	for _, family := range families {
		if len(family) < 2 {
			continue
		}
		var seen, common page.Ranges
		for _, i := range family {
			as := &b.state.Spaces[i]
			candidates[i] = b.Source.Space(as.Space).Present().Intersect(spans(as.Mappings, fits))
			again := seen.Intersect(candidates[i])
			common, seen, sum = common.Union(again), seen.Union(candidates[i]), sum+again.Len()
		}
		for _, i := range family {
			candidates[i] = candidates[i].Intersect(common)
		}
	}
	if sum < worthSharing {
		return nil
	}
	b.findPlots(candidates)
	for i := range candidates {
		candidates[i] = candidates[i].Intersect(spans(b.state.Spaces[i].Mappings, func(m *Mapping) bool { return b.plotOf(m) >= 0 }))
	}
	return candidates
}

// A stock is what a mapping has from its mmap, and no later call can change.
type stock struct {
	file        fileref.ID
	description int
	base        uint64 // where the start of that file would be
	flags       Flags
}

func (m *Mapping) stock() stock {
	s := stock{file: m.File, description: m.Description, flags: m.Flags & (Accounted | NoReserve | GrowsDown)}
	if m.File != 0 {
		s.base = m.Start - m.Offset
	}
	return s
}

// findPlots joins the mappings that hold candidates into plots, from which each process can cut its own.
// Where plots of different stock would overlap, the one with fewer candidates is left out.
func (b *Rebuild) findPlots(candidates []page.Ranges) {
	areas, weights := map[stock][]page.Range{}, map[stock]uint64{}
	for i := range candidates {
		for _, m := range b.state.Spaces[i].Mappings {
			if m.meets(candidates[i]) {
				areas[m.stock()] = append(areas[m.stock()], m.span())
				weights[m.stock()] += candidates[i].Intersect(page.Ranges{m.span()}).Len()
			}
		}
	}
	var all []Mapping
	for s, spans := range areas {
		for _, r := range page.Normalize(spans) {
			plot := Mapping{Start: r.Start, End: r.End, Flags: s.flags, File: s.file, Description: s.description}
			if s.file != 0 {
				plot.Kind, plot.Offset = PrivateFile, r.Start-s.base
			}
			all = append(all, plot)
		}
	}
	slices.SortFunc(all, func(m, n Mapping) int { return cmp.Compare(m.Start, n.Start) })
	for _, plot := range all {
		switch last := len(b.plots) - 1; {
		case last < 0 || b.plots[last].End <= plot.Start:
			b.plots = append(b.plots, plot)
		case weights[plot.stock()] > weights[b.plots[last].stock()]:
			b.plots[last] = plot
		}
	}
}

// plotOf returns the index of the plot from which m can be cut, or -1.
func (b *Rebuild) plotOf(m *Mapping) int {
	i, _ := slices.BinarySearchFunc(b.plots, m.End, func(plot Mapping, end uint64) int { return cmp.Compare(plot.End, end) })
	if i == len(b.plots) || b.plots[i].Start > m.Start || !m.Kind.private() || b.plots[i].stock() != m.stock() {
		return -1
	}
	return i
}

// planBequests works out where each plot is mapped, and who inherits it.
func (b *Rebuild) planBequests(tree *pedigree) {
	b.shares, b.bequests = map[*AddressSpace]share{}, map[int][]*bequest{}
	// All sets here are of whole plots.
	needs := make([]page.Ranges, tree.nodes) // of a node and all that it forks, from the fork at hand on
	for i := range b.state.Spaces {
		as, pages, own := &b.state.Spaces[i], tree.inherits[i], &needs[tree.leaves[i]]
		b.shares[as] = share{spans(as.Mappings, func(m *Mapping) bool { return m.meets(pages) }), pages}
		for _, m := range as.Mappings {
			if m.meets(pages) {
				*own = own.Append(b.plots[b.plotOf(&m)].span())
			}
		}
	}
	wanted := make([]page.Ranges, len(tree.forks))
	for i, f := range slices.Backward(tree.forks) {
		wanted[i], needs[f.parent] = needs[f.child], needs[f.parent].Union(needs[f.child])
	}
	has, passing := make([]page.Ranges, tree.nodes), make([]page.Ranges, tree.nodes)
	for i, f := range tree.forks {
		q := &bequest{pages: f.pages}
		inherited := has[f.parent].Intersect(wanted[i])
		q.pass, q.withhold = inherited.Subtract(passing[f.parent]), passing[f.parent].Subtract(inherited)
		fresh := page.Normalize(slices.Concat(slices.Collect(maps.Values(f.pages))...)).Subtract(has[f.parent])
		for n := 0; n < len(b.plots) && len(fresh) > 0; n++ {
			if b.plots[n].meets(fresh) {
				q.plots = append(q.plots, b.plots[n])
			}
		}
		has[f.parent], has[f.child] = has[f.parent].Union(spans(q.plots, nil)), inherited.Union(spans(q.plots, nil))
		passing[f.parent], passing[f.child] = has[f.child], has[f.child]
		b.bequests[f.pid] = append(b.bequests[f.pid], q)
	}
}

// BeforeFork gives parent what its next child with an address space of its own is to inherit.
func (b *Rebuild) BeforeFork(ctx context.Context, parent *tracee.Process) error {
	queue := b.bequests[parent.NSPid]
	if len(queue) == 0 {
		return nil
	}
	q := queue[0]
	b.bequests[parent.NSPid] = queue[1:]
	var p plan
	p.advise("pass on", q.pass, unix.MADV_DOFORK)
	p.advise("withhold", q.withhold, unix.MADV_DONTFORK) // Its page tables would take memory.
	if err := script.Steps(func() error { return p.run(parent, nil) }, func() error { return b.mapAll(parent, q.plots, nil) }); err != nil {
		return fmt.Errorf("memory that pid %d passes on: %w", parent.NSPid, err)
	}
	for as, pages := range q.pages {
		err := b.Source.Space(as.Space).Load(ctx, pages, func(p []byte, addr uint64) error {
			_, err := parent.WriteAt(p, int64(addr))
			return err
		})
		if err != nil {
			return fmt.Errorf("memory that pid %d shares: %w", as.Pids[0], err)
		}
	}
	return nil
}

// clearInit takes the plots out of init, once its forks have them.
func (b *Rebuild) clearInit() error {
	if b.bequests == nil {
		return nil
	}
	var p plan
	for _, r := range spans(b.plots, nil) {
		p.add("unmap from init", r.Start, unix.SYS_MUNMAP, r.Start, r.Len())
	}
	p.Add("allow huge pages", unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 0)
	return p.run(b.Init, nil)
}
