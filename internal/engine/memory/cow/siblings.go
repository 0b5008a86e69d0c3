package cow

import (
	"cmp"
	"maps"
	"slices"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
)

// A parent passes on one version of a page at a time. So siblings that share a version must be forked one after another, or
// it is loaded twice. A cut does not show the order of the real forks: any thread may have made them, and an orphan has lost its parent.

// An Order settles what a saved tree leaves open about its forks. The zero value is the usual one.
type Order struct {
	// Turns lists pids in the order in which siblings are made.
	Turns []pidns.ActorPID
	// Foster, unless it is 0, is the process from which orphans are forked.
	Foster pidns.ActorPID
	// Fosters takes its place for some pids.
	Fosters map[pidns.ActorPID]pidns.ActorPID
	// Refork has those also fork processes that their own parents could, which changes the order of siblings.
	Refork bool
}

// A Lineage says by which forks a tree can be built.
type Lineage interface {
	// Arrange chooses and returns the forks for an order. Only the usual one is sure to have any.
	Arrange(Order) ([]Fork, error)
	// Births returns all pids, the oldest first.
	Births() []pidns.ActorPID
	// Fresh returns the pids of the processes that are better made without any inheritance.
	Fresh() map[pidns.ActorPID]bool
}

const (
	// WorthArranging is the least waste for which siblings change places, which changes the order in which wait finds them.
	WorthArranging = 256 << 10
	// The search tries at most mostOrders for each of mostFosters, and judges them by the mostPatterns with the most pages.
	mostOrders, mostFosters, mostPatterns = 256, 4, 128
)

// An arrangement is one way to build the tree.
type arrangement struct {
	order Order
	tree  *Plan
	waste uint64 // the bytes that it loads more than once
}

// An arranger searches for the arrangement that wastes least.
type arranger struct {
	spaces   []Space
	lineage  Lineage
	patterns []*pattern
	tries    int
	best     arrangement
}

// arrange chooses the order of forks, and returns their tree.
func arrange(spaces []Space, lineage Lineage, patterns []*pattern, room uint64) (*Plan, error) {
	a := &arranger{spaces: spaces, lineage: lineage}
	a.patterns = slices.DeleteFunc(slices.Clone(patterns), func(p *pattern) bool { return p.versions() < 2 })
	slices.SortStableFunc(a.patterns, func(p, q *pattern) int { return cmp.Compare(q.size, p.size) })
	a.patterns = a.patterns[:min(len(a.patterns), mostPatterns)]
	var err error
	if a.best, err = a.judge(Order{}); err != nil {
		return nil, err
	}
	if a.best.waste >= WorthArranging {
		a.search()
	}
	a.keepFresh(patterns, room)
	_, err = lineage.Arrange(a.best.order)
	return a.best.tree, err
}

// search looks for the order that wastes least.
func (a *arranger) search() {
	var err error
	best := a.best
	for _, foster := range a.fosters() {
		if a.best, err = a.judge(Order{Foster: foster}); err != nil {
			continue
		}
		a.tries = 0
		for a.try(a.lineage.Births()); a.improve(); {
		}
		if a.best.waste < best.waste {
			best = a.best
		}
		if best.waste < WorthArranging {
			break
		}
	}
	for a.best, a.tries = best, 0; a.best.waste >= WorthArranging && (a.refoster() || a.improve()); {
	}
}

// keepFresh forks the orphans that share pages with a fresh process's family from that, if fewer then inherit and no more is wasted.
// It may waste up to room, if the copies for the fresh would otherwise take more.
func (a *arranger) keepFresh(patterns []*pattern, room uint64) {
	fresh := a.lineage.Fresh()
	fosters, heirs := a.strays(a.best.tree, fresh, patterns)
	if heirs == 0 {
		return
	}
	order := a.best.order
	order.Fosters = map[pidns.ActorPID]pidns.ActorPID{}
	maps.Copy(order.Fosters, a.best.order.Fosters)
	maps.Copy(order.Fosters, fosters)
	copiesLess := func(tree *Plan) bool {
		if a.best.tree.assign(patterns, fresh); a.best.tree.Waste < WorthArranging {
			return false
		}
		tree.assign(patterns, fresh)
		return tree.Waste <= min(room, a.best.tree.Waste-WorthArranging)
	}
	for _, order.Refork = range []bool{false, true} {
		if it, err := a.judge(order); err == nil {
			if _, left := a.strays(it.tree, fresh, patterns); left < heirs && it.waste <= a.best.waste || copiesLess(it.tree) {
				a.best, heirs = it, left
			}
		}
	}
}

// strays maps each process that holds a page with a later family to a member of that, and counts those families.
// A family is a fresh process and all that are forked from it, down to the next.
func (a *arranger) strays(tree *Plan, fresh map[pidns.ActorPID]bool, patterns []*pattern) (map[pidns.ActorPID]pidns.ActorPID, int) {
	founder := make([]int, tree.Nodes)
	for _, f := range tree.Forks {
		if founder[f.Child] = founder[f.Parent]; fresh[f.childPid] {
			founder[f.Child] = f.Child
		}
	}
	family := func(space int) int { return founder[tree.Leaves[space]] }
	fosters, heirs := map[pidns.ActorPID]pidns.ActorPID{}, map[int]bool{}
	for _, p := range patterns {
		latest := slices.Repeat([]int{-1}, p.versions())
		for _, h := range p.holdings {
			if l := &latest[h.version]; *l < 0 || family(h.space) > family(*l) {
				*l = h.space
			}
		}
		for _, h := range p.holdings {
			if l := latest[h.version]; family(h.space) != family(l) {
				fosters[a.spaces[h.space].Pid], heirs[family(l)] = a.spaces[l].Pid, true
			}
		}
	}
	return fosters, len(heirs)
}

// refoster looks for a better order, in which the orphans that hold one version are forked from another of its holders.
func (a *arranger) refoster() bool {
	for _, p := range a.patterns {
		if a.best.tree.waste(p) == 0 {
			continue
		}
		holders := make([][]pidns.ActorPID, p.versions())
		for _, h := range p.holdings {
			holders[h.version] = append(holders[h.version], a.spaces[h.space].Pid)
		}
		for _, pids := range holders {
			// The deepest are last, and the least likely to be orphans.
			for _, foster := range slices.Backward(pids[max(len(pids)-mostFosters, 0):]) {
				order := a.best.order
				order.Fosters = map[pidns.ActorPID]pidns.ActorPID{}
				maps.Copy(order.Fosters, a.best.order.Fosters)
				for _, pid := range pids {
					if pid != foster {
						order.Fosters[pid] = foster
					}
				}
				if a.tries >= mostOrders {
					return false
				} else if a.tryOrder(order) {
					return true
				}
			}
		}
	}
	return false
}

// fosters returns 0, and then the processes that are likeliest to have forked orphans: the oldest that share any of the pages.
func (a *arranger) fosters() []pidns.ActorPID {
	shares := map[pidns.ActorPID]bool{}
	for _, p := range a.patterns {
		for _, h := range p.holdings {
			shares[a.spaces[h.space].Pid] = true
		}
	}
	for _, f := range a.best.tree.Forks { // A parent may have rewritten all that it passed on.
		shares[f.Pid] = shares[f.Pid] || shares[f.childPid] && f.Parent != 0
	}
	pids := append([]pidns.ActorPID{0}, slices.DeleteFunc(a.lineage.Births(), func(pid pidns.ActorPID) bool { return !shares[pid] })...)
	return pids[:min(len(pids), mostFosters)]
}

func (a *arranger) judge(order Order) (arrangement, error) {
	forks, err := a.lineage.Arrange(order)
	if err != nil {
		return arrangement{}, err
	}
	it := arrangement{order: order, tree: newTree(a.spaces, forks)}
	for _, p := range a.patterns {
		it.waste += it.tree.waste(p)
	}
	return it, nil
}

// try takes other turns if they are better than the best so far.
func (a *arranger) try(turns []pidns.ActorPID) bool {
	order := a.best.order
	order.Turns = turns
	return a.tryOrder(order)
}

func (a *arranger) tryOrder(order Order) bool {
	a.tries++
	it, err := a.judge(order)
	if err != nil || it.waste >= a.best.waste {
		return false
	}
	a.best = it
	return true
}

// improve looks for a better order, in which those who want one version have been brought together.
func (a *arranger) improve() bool {
	tree := a.best.tree
	for _, p := range a.patterns {
		if tree.waste(p) == 0 {
			continue
		}
		wants, _ := tree.wants(p.holdings)
		for version := range p.versions() {
			var together, others []pidns.ActorPID
			var first, last int
			for _, f := range tree.Forks {
				if w := wants[f.Child]; !w.has(version) || w.size() > 1 {
					others = append(others, f.childPid)
					continue
				}
				if last = len(others); len(together) == 0 {
					first = last
				}
				together = append(together, f.childPid)
			}
			for _, at := range slices.Compact([]int{0, first, last, len(others)}) {
				if a.tries >= mostOrders {
					return false
				} else if a.try(slices.Concat(others[:at], together, others[at:])) {
					return true
				}
			}
		}
	}
	return false
}

// A pattern is the pages of which the same address spaces hold the same versions.
type pattern struct {
	holdings []holding
	pages    page.Ranges
	size     uint64
}

func (p *pattern) versions() int {
	if len(p.holdings) == 0 {
		return 0
	}
	return highest(p.holdings) + 1
}

// waste returns the bytes that a pattern's pages take beyond one copy of each version.
func (tree *Plan) waste(p *pattern) uint64 {
	r := tree.route(p.holdings)
	return uint64(len(r.loads)+len(p.holdings)-len(r.heirs)-p.versions()) * p.size
}
