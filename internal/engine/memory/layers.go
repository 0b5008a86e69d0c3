package memory

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sort"

	"github.com/stet-run/stet/internal/base/page"
)

// Two mappings of one process have the same origin when it has moved pages away, and has kept or filled
// their old place. Both can be cut from one carrier, as long as only one needs what the carrier has there.

// A layer is parcels of one stock that can be cut from the same carriers. Those of a process that overlap come largest first.
type layer struct {
	stock   stock
	parcels []parcel
}

// stack puts parcels in layers, those with the same pages together, wherever they have been moved.
// Only within a layer can a page be shared, and apart is the bytes of the further copies.
func stack(ctx context.Context, s stock, parcels []parcel) (layers []layer, apart uint64, _ error) {
	plain, parcels := splitOffContested(parcels)
	layers = []layer{{s, plain}}
	sharedSets, err := findSharedSets(ctx, parcels)
	if err != nil {
		return nil, 0, err
	}
	slices.SortStableFunc(sharedSets, func(b, c *sharedSet) int { return cmp.Compare(c.size, b.size) })
	k := newKinship(parcels)
	for _, vague := range []bool{false, true} {
		for _, b := range sharedSets {
			if b.vague == vague && ctx.Err() == nil {
				k.join(b.parcels)
			}
		}
	}
	var order []int
	for i := range parcels {
		if len(parcels[i].pages) > 0 {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, k.compare)
	k.join(order)
	layerOf := map[int]int{}
	for _, i := range order {
		n, ok := layerOf[k.clan[i]]
		if !ok {
			n, layerOf[k.clan[i]] = len(layerOf), len(layerOf)
		}
		if n == len(layers) {
			layers = append(layers, layer{stock: s})
		}
		for j := range k.overlapping(i) {
			parcels[i].inner = parcels[i].inner || k.clan[j] == k.clan[i] && k.compare(j, i) < 0
		}
		layers[n].parcels = append(layers[n].parcels, parcels[i])
	}
	for _, b := range sharedSets {
		clans := map[int]bool{}
		for _, i := range b.parcels {
			clans[k.clan[i]] = true
		}
		apart += uint64(len(clans)-1) * b.size
	}
	return layers, apart, ctx.Err()
}

// splitOffContested separates the parcels that lead, through any that they overlap, to an origin which some process has twice.
func splitOffContested(parcels []parcel) (plain, contested []parcel) {
	bySpace := map[int][]page.Range{}
	for _, p := range parcels {
		bySpace[p.space] = append(bySpace[p.space], p.origin())
	}
	var all, twice []page.Range
	for _, own := range bySpace {
		again, _ := overlaps(own)
		all, twice = append(all, own...), append(twice, again...)
	}
	if len(twice) == 0 {
		return parcels, nil
	}
	seeds := page.Normalize(twice)
	runs := slices.DeleteFunc(page.Normalize(all), func(r page.Range) bool { return !seeds.Meets(r) })
	for _, p := range parcels {
		if runs.Meets(p.origin()) {
			contested = append(contested, p)
		} else {
			plain = append(plain, p)
		}
	}
	return plain, contested
}

// A kinship gathers parcels in clans, each of which can be a layer. All of them go by their index.
type kinship struct {
	parcels []parcel
	clan    []int   // of each parcel
	members [][]int // of each clan
	bySpace map[int][]extent
	known   map[[2]int]bool // pairs of clans that have been found to be rivals
}

// An extent is a parcel in a list by origin, with the farthest that it and those before it reach.
type extent struct {
	parcel int
	origin page.Range
	reach  uint64
}

func newKinship(parcels []parcel) *kinship {
	k := &kinship{parcels: parcels, bySpace: map[int][]extent{}, known: map[[2]int]bool{}}
	for i, p := range parcels {
		k.clan, k.members = append(k.clan, i), append(k.members, []int{i})
		if len(p.pages) > 0 {
			k.bySpace[p.space] = append(k.bySpace[p.space], extent{parcel: i, origin: p.origin()})
		}
	}
	for _, own := range k.bySpace {
		slices.SortFunc(own, func(e, f extent) int { return cmp.Compare(e.origin.Start, f.origin.Start) })
		for i := range own {
			own[i].reach = max(own[i].origin.End, own[max(i-1, 0)].reach)
		}
	}
	return k
}

// compare puts larger parcels first.
func (k *kinship) compare(i, j int) int {
	return cmp.Or(cmp.Compare(k.parcels[j].span().Len(), k.parcels[i].span().Len()), i-j)
}

// overlapping yields the other parcels of the same process that have an origin in common with one.
func (k *kinship) overlapping(i int) iter.Seq[int] {
	return func(yield func(int) bool) {
		own, r := k.bySpace[k.parcels[i].space], k.parcels[i].origin()
		for n := sort.Search(len(own), func(n int) bool { return own[n].reach > r.Start }); n < len(own) && own[n].origin.Start < r.End; n++ {
			if own[n].parcel != i && own[n].origin.End > r.Start && !yield(own[n].parcel) {
				return
			}
		}
	}
}

// rivals yields the clans that one cannot join, because the larger of two parcels of a process has a page where the smaller would lie.
// It may yield one several times.
func (k *kinship) rivals(clan int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, i := range k.members[clan] {
			for j := range k.overlapping(i) {
				outer, inner := i, j
				if k.compare(i, j) > 0 {
					outer, inner = j, i
				}
				if k.parcels[outer].pages.Meets(k.parcels[inner].origin()) && !yield(k.clan[j]) {
					return
				}
			}
		}
	}
}

// bySize returns two clans, the smaller first.
func (k *kinship) bySize(a, b int) (smaller, larger int) {
	if len(k.members[a]) > len(k.members[b]) {
		return b, a
	}
	return a, b
}

// areRivals looks only at the smaller of two clans, and remembers a yes: clans only grow.
func (k *kinship) areRivals(a, b int) bool {
	pair := [2]int{min(a, b), max(a, b)}
	if k.known[pair] {
		return true
	}
	smaller, larger := k.bySize(a, b)
	for rival := range k.rivals(smaller) {
		if rival == larger {
			k.known[pair] = true
			return true
		}
	}
	return false
}

// firstAlly returns the index of the first of some other clans that is no rival of one, or -1.
func (k *kinship) firstAlly(clan int, others []int) int {
	const few = 8 // Beyond that, one look at the whole clan takes less than one for each.
	if len(others) <= few {
		return slices.IndexFunc(others, func(other int) bool { return !k.areRivals(clan, other) })
	}
	rivals := map[int]bool{}
	for rival := range k.rivals(clan) {
		rivals[rival] = true
	}
	return slices.IndexFunc(others, func(other int) bool { return !rivals[other] })
}

// join has the clan of each of some parcels join that of the first before it which is no rival.
func (k *kinship) join(parcels []int) {
	var kept []int
	for _, i := range parcels {
		clan := k.clan[i]
		if slices.Contains(kept, clan) {
			continue
		}
		n := k.firstAlly(clan, kept)
		if n < 0 {
			kept = append(kept, clan)
			continue
		}
		smaller, larger := k.bySize(clan, kept[n])
		for _, member := range k.members[smaller] {
			k.clan[member] = larger
		}
		kept[n], k.members[larger], k.members[smaller] = larger, append(k.members[larger], k.members[smaller]...), nil
	}
}
