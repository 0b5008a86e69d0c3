package memory

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory/cow"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// Only a fork can share private pages, so pages that processes had in common are loaded while the tree is
// being built: each just before the fork that passes it to all who need it. See journal/shared-after-forks.md.

// A Site is what a restore works with.
type Site struct {
	Init    *tracee.Process
	Opener  *fileref.Opener
	Objects *shmem.Objects
	Source  page.Source
	// Forked says that the tree is a copy, in which memory under MADV_WIPEONFORK begins empty.
	Forked bool
	// Hollow says that the tree will never run, so that memory which could be loaded on demand is left out.
	Hollow bool
	// ClockData may be nil. ReturnPoints has, by space, where code goes on that may be in a clock reading which was not sent back.
	ClockData    *ClockData
	ReturnPoints map[string][]uint64
	// seen is set if the frames in the pages that are loaded may need that data too.
	seen *sightings
	// Mapped may add calls for each descriptor through which a process has mapped a file.
	Mapped func(*script.Script, fileref.ID, int)
}

// A Rebuild is the memory of a tree that is being restored. Call BeforeFork while the tree is built, and then Finish.
type Rebuild struct {
	Site
	tracker *Tracker
	state   *State

	*estate // nil if nothing is shared
	// bequests holds what is left to do for each process, one for each of its forks that copies memory.
	bequests map[pidns.ActorPID][]*bequest
	shares   []share // in the order of the saved address spaces
	waste    uint64  // at most the bytes that are loaded more than once
	spared   uint64  // the bytes of saved pages that are not loaded, because they are shared
}

// A bequest is what a process does before one fork.
type bequest struct {
	carriers       []Mapping           // to map
	pass, withhold page.Ranges         // the carriers that this child needs, and that it does not
	pages          map[int]page.Ranges // by view
	inherits       bool                // the child begins with some carrier
}

// A share is what an address space keeps of what it has when the tree is built.
type share struct {
	parcels         []parcel
	places          page.Ranges // where those are then
	mappings, pages page.Ranges // at its own addresses
}

// Rebuild plans a restore whose tree is built from init, and chooses the order of its forks. The addresses in taken are kept free.
func (t *Tracker) Rebuild(ctx context.Context, state *State, site Site, lineage cow.Lineage, taken page.Ranges) (*Rebuild, error) {
	vmas, err := readMaps(site.Init.Path("maps"))
	if err != nil {
		return nil, err
	}
	if site.ClockData != nil && !RepeatsAllReadings(state.VDSO) {
		site.seen = newSightings(state, site.Source)
		site.Source = site.seen
		if err := t.frames.load(ctx, state, site.seen); err != nil {
			return nil, err
		}
	}
	has, err := t.cgroup.Resident()
	if err != nil {
		return nil, err
	}
	b, err := t.planWithin(ctx, has.Limit-has.Extra, state, site, lineage, slices.Concat(taken, spansOf(vmas, func(*vma) bool { return true })))
	if err != nil || b.estate == nil {
		return b, err
	}
	// Huge pages would fill the gaps between shared pages. Each process gets its own setting later.
	return b, site.Init.Run(inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1))
}

// planWithin plans a restore, with mappings in parts if its copies would otherwise pass limit. It keeps the addresses in used free.
func (t *Tracker) planWithin(ctx context.Context, limit int64, state *State, site Site, lineage cow.Lineage, used []page.Range) (*Rebuild, error) {
	for i := range state.Spaces {
		used = append(used, spans(state.Spaces[i].Mappings, nil)...)
	}
	free := largestGap(page.Normalize(used))
	free.Start = page.Floor(free.Start + free.Len()/4) // A heap or the scratch memory may begin at its edge.
	b, seams, err := t.planRebuild(ctx, limit, state, site, lineage, free)
	if err == nil && limit > 0 && b.need() > limit && len(slices.Concat(seams...)) > 0 {
		for i := range state.Spaces {
			as := &state.Spaces[i]
			as.part(seams[i], site.Source.Space(as.Space).Present())
		}
		b, _, err = t.planRebuild(ctx, limit, state, site, lineage, free)
	}
	return b, err
}

// planRebuild plans with the mappings as they are, and also returns the seams at which to part them to share more.
func (t *Tracker) planRebuild(ctx context.Context, limit int64, state *State, site Site, lineage cow.Lineage, free page.Range) (*Rebuild, [][]seam, error) {
	b := &Rebuild{Site: site, tracker: t, state: state, shares: make([]share, len(state.Spaces))}
	layers, apart, seams, err := findLayers(ctx, state, site)
	if err != nil {
		return nil, nil, fmt.Errorf("match the mappings of forks: %w", err)
	}
	b.estate, b.waste = layOut(state, site.Source, layers, free)
	if b.waste += apart; b.estate == nil {
		return b, seams, nil
	}
	spaces := make([]cow.Space, len(b.views))
	for i, v := range b.views {
		spaces[i] = cow.Space{Pid: state.Spaces[i].Pids[0], Pages: v.pages, Load: v.load}
	}
	room := int64(math.MaxInt64)
	if limit > 0 {
		room = limit - state.Excess - int64(b.waste)
	}
	tree, err := cow.NewPlan(ctx, spaces, lineage, room)
	if err != nil {
		return nil, nil, err
	}
	b.planBequests(tree)
	b.waste, b.spared = b.waste+tree.Waste, tree.Spared
	return b, seams, nil
}

// planBequests works out where each carrier is mapped, and who inherits it.
func (b *Rebuild) planBequests(tree *cow.Plan) {
	b.bequests = map[pidns.ActorPID][]*bequest{}
	// All sets here are of whole carriers.
	needs := make([]page.Ranges, tree.Nodes) // of a node and all that it forks, from the fork at hand on
	for i, v := range b.views {
		s, need := &b.shares[i], &needs[tree.Leaves[i]]
		for _, p := range v.parcels {
			if len(tree.Inherits[i].Intersect(p.pages)) > 0 {
				s.parcels, *need = append(s.parcels, p), append(*need, p.carrier)
				s.places, s.mappings = append(s.places, p.place), append(s.mappings, p.span())
			}
		}
		*need, s.places, s.mappings = page.Normalize(*need), page.Normalize(s.places), page.Normalize(s.mappings)
		s.pages = v.own(tree.Inherits[i])
	}
	wanted := make([]page.Ranges, len(tree.Forks))
	for i, f := range slices.Backward(tree.Forks) {
		if !f.Fresh {
			wanted[i], needs[f.Parent] = needs[f.Child], needs[f.Parent].Union(needs[f.Child])
		}
	}
	has, passing := make([]page.Ranges, tree.Nodes), make([]page.Ranges, tree.Nodes)
	for i, f := range tree.Forks {
		q := &bequest{pages: f.Pages}
		inherited := has[f.Parent].Intersect(wanted[i])
		q.pass, q.withhold = inherited.Subtract(passing[f.Parent]), passing[f.Parent].Subtract(inherited)
		fresh := page.Normalize(slices.Concat(slices.Collect(maps.Values(f.Pages))...)).Subtract(has[f.Parent])
		for n := 0; n < len(b.carriers) && len(fresh) > 0; n++ {
			if b.carriers[n].meets(fresh) {
				q.carriers = append(q.carriers, b.carriers[n])
			}
		}
		has[f.Parent], has[f.Child] = has[f.Parent].Union(spans(q.carriers, nil)), inherited.Union(spans(q.carriers, nil))
		passing[f.Parent], passing[f.Child], q.inherits = has[f.Child], has[f.Child], len(has[f.Child]) > 0
		b.bequests[f.Pid] = append(b.bequests[f.Pid], q)
	}
}

// BeforeFork gives parent what its next child with an address space of its own is to inherit, and reports whether that is anything.
func (b *Rebuild) BeforeFork(ctx context.Context, parent *tracee.Process) (bool, error) {
	queue := b.bequests[parent.NSPid]
	if len(queue) == 0 {
		return false, nil
	}
	q := queue[0]
	b.bequests[parent.NSPid] = queue[1:]
	var p plan
	p.advise("pass on", q.pass, unix.MADV_DOFORK)
	p.advise("withhold", q.withhold, unix.MADV_DONTFORK) // Its page tables would take memory.
	if err := script.Steps(func() error { return p.run(parent, nil) }, func() error { return b.mapAll(parent, q.carriers, nil) }); err != nil {
		return false, fmt.Errorf("memory that pid %d passes on: %w", parent.NSPid, err)
	}
	for i, pages := range q.pages {
		err := b.views[i].load(ctx, pages, func(p []byte, addr uint64) error {
			return eachMapped(b.carriers, p, addr, func(m *Mapping, p []byte, addr uint64) error { return b.write(parent, m, p, addr) })
		})
		if err != nil {
			return false, fmt.Errorf("pages that pid %d passes on: %w", parent.NSPid, err)
		}
	}
	return q.inherits, nil
}

// clearInit takes the carriers out of init, once its forks have them.
func (b *Rebuild) clearInit() error {
	if b.estate == nil {
		return nil
	}
	var p plan
	for _, carrier := range b.carriers {
		p.add("unmap from init", carrier.Start, unix.SYS_MUNMAP, carrier.Start, carrier.End-carrier.Start)
	}
	p.Add("allow huge pages", unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 0)
	return p.run(b.Init, nil)
}
