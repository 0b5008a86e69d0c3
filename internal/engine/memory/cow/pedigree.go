package cow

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
	"github.com/stet-run/stet/internal/engine/parallel"
)

// newTree returns a plan that has the forks, and no pages yet.
func newTree(spaces []Space, forks []Fork) *Plan {
	tree := &Plan{Nodes: 1}
	nodeOf := map[pidns.ActorPID]int{} // Init has node 0.
	for _, f := range forks {
		if nodeOf[f.Child] = nodeOf[f.Parent]; !f.SameSpace {
			tree.Forks = append(tree.Forks, Branch{Pid: f.Parent, childPid: f.Child, Parent: nodeOf[f.Parent], Child: tree.Nodes})
			nodeOf[f.Child] = tree.Nodes
			tree.Nodes++
		}
	}
	for _, as := range spaces {
		tree.Leaves = append(tree.Leaves, nodeOf[as.Pid])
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
func (tree *Plan) wants(holdings []holding) (wants, both []versionSet) {
	sets := versionSets(tree.Nodes+len(tree.Forks), highest(holdings))
	wants, both = sets[:tree.Nodes], sets[tree.Nodes:]
	for _, h := range holdings {
		wants[tree.Leaves[h.space]][h.version/64] = 1 << (h.version % 64)
	}
	for i, f := range slices.Backward(tree.Forks) {
		if f.Fresh {
			continue
		}
		for n, word := range wants[f.Child] {
			both[i][n] = wants[f.Parent][n] & word
			wants[f.Parent][n] |= word
		}
		if both[i].first() >= 0 {
			copy(wants[f.Parent], both[i])
		}
	}
	return wants, both
}

// route returns the fewest loads that give each holder its version. That is Fitch's rule for
// the fewest mutations in a tree: a fork takes a version that both of its sides want.
func (tree *Plan) route(holdings []holding) (r route) {
	source := make([]int, highest(holdings)+1)
	for _, h := range holdings {
		source[h.version] = h.space
	}
	_, both := tree.wants(holdings)
	has := slices.Repeat([]int{-1}, tree.Nodes)
	for i, f := range tree.Forks {
		if version := both[i].first(); version >= 0 && (has[f.Parent] < 0 || !both[i].has(has[f.Parent])) {
			has[f.Parent], r.loads = version, append(r.loads, load{i, source[version]})
		}
		if !f.Fresh {
			has[f.Child] = has[f.Parent]
		}
	}
	for _, h := range holdings {
		if has[tree.Leaves[h.space]] == h.version {
			r.heirs = append(r.heirs, h.space)
		}
	}
	return r
}

// HashesAtOnce bounds the memory that a comparison takes.
const HashesAtOnce = 1 << 20

// compare reads the pages of each space, and finds those that are equal. Going by
// content needs nothing of a cut, and also serves generations that earlier releases saved.
func compare(ctx context.Context, spaces []Space) (patterns []*pattern, _ error) {
	var all []page.Range
	for _, v := range spaces {
		all = append(all, v.Pages...)
	}
	seed, known := rand.Uint64(), map[string]*pattern{}
	for window := range page.Normalize(all).Batches(uint64(max(HashesAtOnce/len(spaces), 1)) * page.Size) {
		// The pages of a window are numbered in order.
		first := make([]uint64, len(window))
		for i := 1; i < len(window); i++ {
			first[i] = first[i-1] + window[i-1].Len()/page.Size
		}
		hashes := make([][]xxh3.Uint128, len(spaces))
		err := parallel.All(len(spaces), func(i int) error {
			want := spaces[i].Pages.Intersect(window)
			if len(want) == 0 {
				return nil
			}
			hashes[i] = make([]xxh3.Uint128, window.Len()/page.Size)
			return spaces[i].Load(ctx, want, func(p []byte, addr uint64) error {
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

// assign routes the pages of each pattern anew, past the fresh processes, and counts what that wastes and spares.
func (tree *Plan) assign(patterns []*pattern, fresh map[pidns.ActorPID]bool) {
	tree.Waste, tree.Spared, tree.Inherits = 0, 0, make([]page.Ranges, len(tree.Leaves))
	for i := range tree.Forks {
		f := &tree.Forks[i]
		f.Pages, f.Fresh = map[int]page.Ranges{}, fresh[f.childPid]
	}
	for _, p := range patterns {
		r := tree.route(p.holdings)
		tree.Waste += tree.waste(p)
		tree.Spared += uint64(len(r.heirs)-len(r.loads)) * p.size
		for _, l := range r.loads {
			pages := tree.Forks[l.fork].Pages
			pages[l.space] = append(pages[l.space], p.pages...)
		}
		for _, space := range r.heirs {
			tree.Inherits[space] = append(tree.Inherits[space], p.pages...)
		}
	}
	for _, f := range tree.Forks {
		for space, pages := range f.Pages {
			f.Pages[space] = page.Normalize(pages)
		}
	}
	for i, pages := range tree.Inherits {
		tree.Inherits[i] = page.Normalize(pages)
	}
}
