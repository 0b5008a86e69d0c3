package memory

import (
	"context"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
)

// A pedigree is the forks that build a tree. Its nodes are address spaces: init's, and one for each fork.
type pedigree struct {
	nodes  int
	forks  []branch
	leaves []int // the node that each saved address space ends up in

	// inherits holds, for each saved address space, the pages that it has from these forks.
	inherits []page.Ranges
}

type branch struct {
	pid, childPid pidns.ActorPID // of the process that forks, and of the one that it makes
	parent, child int
	// pages are those that the parent loads first, by where they are saved.
	pages map[*view]page.Ranges
}

func newPedigree(state *State, forks []Fork) *pedigree {
	tree := &pedigree{nodes: 1, inherits: make([]page.Ranges, len(state.Spaces))}
	nodeOf := map[pidns.ActorPID]int{} // Init has node 0.
	for _, f := range forks {
		if nodeOf[f.Child] = nodeOf[f.Parent]; !f.SameSpace {
			tree.forks = append(tree.forks, branch{f.Parent, f.Child, nodeOf[f.Parent], tree.nodes, map[*view]page.Ranges{}})
			nodeOf[f.Child] = tree.nodes
			tree.nodes++
		}
	}
	for _, as := range state.Spaces {
		tree.leaves = append(tree.leaves, nodeOf[as.Pids[0]])
	}
	return tree
}

// A holding says that a saved address space has one version of a page. Versions count from zero.
type holding struct{ space, version int }

// A route is how the versions of a page come to their holders.
type route struct {
	loads []load
	heirs []int // the spaces that need no load of their own
}

type load struct{ fork, space int }

// A versionSet has a bit for each version.
type versionSet []uint64

func versionSets(count, highest int) []versionSet {
	words := highest/64 + 1
	return slices.AppendSeq(make([]versionSet, 0, count), slices.Chunk(make(versionSet, count*words), words))
}

func (s versionSet) has(version int) bool { return s[version/64]>>(version%64)&1 != 0 }

// first returns the lowest version, or -1.
func (s versionSet) first() int {
	for i, word := range s {
		if word != 0 {
			return i*64 + bits.TrailingZeros64(word)
		}
	}
	return -1
}

func (s versionSet) size() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// highest returns the highest version that is held.
func highest(holdings []holding) (version int) {
	for _, h := range holdings {
		version = max(version, h.version)
	}
	return version
}

// wants returns the versions that each node is best made with, and those that both sides of each fork want.
func (tree *pedigree) wants(holdings []holding) (wants, both []versionSet) {
	sets := versionSets(tree.nodes+len(tree.forks), highest(holdings))
	wants, both = sets[:tree.nodes], sets[tree.nodes:]
	for _, h := range holdings {
		wants[tree.leaves[h.space]][h.version/64] = 1 << (h.version % 64)
	}
	for i, f := range slices.Backward(tree.forks) {
		for n, word := range wants[f.child] {
			both[i][n] = wants[f.parent][n] & word
			wants[f.parent][n] |= word
		}
		if both[i].first() >= 0 {
			copy(wants[f.parent], both[i])
		}
	}
	return wants, both
}

// route returns the fewest loads that give each holder its version. That is Fitch's rule for
// the fewest mutations in a tree: a fork takes a version that both of its sides want.
func (tree *pedigree) route(holdings []holding) (r route) {
	source := make([]int, highest(holdings)+1)
	for _, h := range holdings {
		source[h.version] = h.space
	}
	_, both := tree.wants(holdings)
	has := slices.Repeat([]int{-1}, tree.nodes)
	for i, f := range tree.forks {
		if version := both[i].first(); version >= 0 && (has[f.parent] < 0 || !both[i].has(has[f.parent])) {
			has[f.parent], r.loads = version, append(r.loads, load{i, source[version]})
		}
		has[f.child] = has[f.parent]
	}
	for _, h := range holdings {
		if has[tree.leaves[h.space]] == h.version {
			r.heirs = append(r.heirs, h.space)
		}
	}
	return r
}

// hashesAtOnce bounds the memory that a comparison takes.
const hashesAtOnce = 1 << 20

// compare reads the pages of each view, and finds those that are equal. Going by
// content needs nothing of a cut, and also serves generations that earlier releases saved.
func compare(ctx context.Context, views []*view) (patterns []*pattern, _ error) {
	var all []page.Range
	for _, v := range views {
		all = append(all, v.pages...)
	}
	seed, known := rand.Uint64(), map[string]*pattern{}
	for window := range batches(page.Normalize(all), uint64(max(hashesAtOnce/len(views), 1))*page.Size) {
		// The pages of a window are numbered in order.
		first := make([]uint64, len(window))
		for i := 1; i < len(window); i++ {
			first[i] = first[i-1] + window[i-1].Len()/page.Size
		}
		hashes := make([][]xxh3.Uint128, len(views))
		err := each(len(views), func(i int) error {
			want := views[i].pages.Intersect(window)
			if len(want) == 0 {
				return nil
			}
			hashes[i] = make([]xxh3.Uint128, window.Len()/page.Size)
			return views[i].load(ctx, want, func(p []byte, addr uint64) error {
				run := sort.Search(len(window), func(i int) bool { return window[i].End > addr })
				n := first[run] + (addr-window[run].Start)/page.Size
				for one := range slices.Chunk(p, page.Size) {
					hashes[i][n] = xxh3.Hash128Seed(one, seed)
					n++
				}
				return nil
			})
		})
		if err != nil {
			return nil, err
		}
		for run, r := range window {
			for addr := r.Start; addr < r.End; addr += page.Size {
				holdings := versions(hashes, first[run]+(addr-r.Start)/page.Size)
				key := keyOf(holdings)
				p := known[key]
				if p == nil { // Most pages go as another did.
					p = &pattern{holdings: holdings}
					known[key], patterns = p, append(patterns, p)
				}
				p.pages, p.size = p.pages.Append(page.Range{Start: addr, End: addr + page.Size}), p.size+page.Size
			}
		}
	}
	return patterns, nil
}

func keyOf(holdings []holding) string {
	var key []byte
	for _, h := range holdings {
		key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(h.space)), uint64(h.version))
	}
	return string(key)
}

// versions returns who holds the nth page in common with another. The zero hash is no page.
func versions(hashes [][]xxh3.Uint128, n uint64) (holdings []holding) {
	firsts := map[xxh3.Uint128]holding{}
	count := 0
	for space, h := range hashes {
		if h == nil || h[n] == (xxh3.Uint128{}) {
			continue
		}
		first, ok := firsts[h[n]]
		switch {
		case !ok:
			firsts[h[n]] = holding{space, -1}
		case first.version >= 0:
			holdings = append(holdings, holding{space, first.version})
		default:
			firsts[h[n]] = holding{first.space, count}
			holdings = append(holdings, holding{first.space, count}, holding{space, count})
			count++
		}
	}
	return holdings
}

// assign routes the pages of each pattern.
func (tree *pedigree) assign(views []*view, patterns []*pattern) {
	for _, p := range patterns {
		r := tree.route(p.holdings)
		for _, l := range r.loads {
			pages, v := tree.forks[l.fork].pages, views[l.space]
			pages[v] = append(pages[v], p.pages...)
		}
		for _, space := range r.heirs {
			tree.inherits[space] = append(tree.inherits[space], p.pages...)
		}
	}
	for _, f := range tree.forks {
		for v, pages := range f.pages {
			f.pages[v] = page.Normalize(pages)
		}
	}
	for i, pages := range tree.inherits {
		tree.inherits[i] = page.Normalize(pages)
	}
}
