package roster

import (
	"cmp"
	"slices"
)

// place spreads groups over nodes, so that loads differ by one at most, and keeps what
// it can of the old placement.
func place(old [][]string, nodes []string) [][]string {
	load := map[string]int{}
	byLoad := func(a, b string) int { return cmp.Compare(load[a], load[b]) }
	groups := make([][]string, len(old))
	for g, holders := range old {
		for _, name := range holders {
			if slices.Contains(nodes, name) {
				groups[g] = append(groups[g], name)
				load[name]++
			}
		}
	}
	for g := range groups {
		for len(groups[g]) < Copies {
			free := slices.DeleteFunc(slices.Clone(nodes), func(n string) bool { return slices.Contains(groups[g], n) })
			name := slices.MinFunc(free, byLoad)
			groups[g] = append(groups[g], name)
			load[name]++
		}
	}
	for g := 0; ; g = (g + 1) % len(groups) {
		most, least := slices.MaxFunc(nodes, byLoad), slices.MinFunc(nodes, byLoad)
		if load[most]-load[least] <= 1 {
			break
		}
		if i := slices.Index(groups[g], most); i >= 0 && !slices.Contains(groups[g], least) {
			groups[g][i] = least
			load[most]--
			load[least]++
		}
	}
	clear(load) // now counts leaders
	for _, holders := range groups {
		i := slices.Index(holders, slices.MinFunc(holders, byLoad))
		holders[0], holders[i] = holders[i], holders[0]
		load[holders[0]]++
	}
	return groups
}
