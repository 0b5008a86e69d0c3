package roster

import (
	"cmp"
	"slices"
)

// A founding is the first placement in the making.
type founding struct {
	groups [][]string
	nodes  []string
	load   map[string]int
	zone   map[string]string
	// perZone is how many of a group's replicas one zone may hold.
	perZone int
}

// placeFirst spreads each group of a new store over as many zones as it can, and within that rule the groups evenly
// over the founders. Each founder works that out for itself, whatever its release, so it must never change.
func placeFirst(groups int, members []Member) [][]string {
	l := &founding{groups: make([][]string, groups), load: map[string]int{}, zone: map[string]string{}}
	zones := map[string]bool{}
	for _, m := range members {
		zone := m.Domain()
		l.nodes, l.zone[m.Name], zones[zone] = append(l.nodes, m.Name), zone, true
	}
	l.perZone = (Copies + len(zones) - 1) / len(zones)
	for g := range l.groups {
		for len(l.groups[g]) < Copies {
			free := slices.DeleteFunc(slices.Clone(l.nodes), func(name string) bool { return !l.fits(l.groups[g], name) })
			l.add(g, slices.MinFunc(free, l.byLoad))
		}
	}
	for g, moved := 0, true; moved; {
		g, moved = l.relieve(g)
	}
	clear(l.load) // now counts leaders
	for _, holders := range l.groups {
		i := slices.Index(holders, slices.MinFunc(holders, l.byLoad))
		holders[0], holders[i] = holders[i], holders[0]
		l.load[holders[0]]++
	}
	return l.groups
}

func (l *founding) byLoad(a, b string) int { return cmp.Compare(l.load[a], l.load[b]) }

func (l *founding) add(group int, name string) {
	l.groups[group] = append(l.groups[group], name)
	l.load[name]++
}

// fits reports whether a node may join these holders of a group.
func (l *founding) fits(holders []string, name string) bool {
	neighbours := 0
	for _, holder := range holders {
		if l.zone[holder] == l.zone[name] {
			neighbours++
		}
	}
	return neighbours < l.perZone && !slices.Contains(holders, name)
}

// relieve moves one replica to a node that has at least two fewer, if any may move. It looks at
// the groups from first on, and returns where to go on.
func (l *founding) relieve(first int) (next int, moved bool) {
	nodes := slices.SortedStableFunc(slices.Values(l.nodes), l.byLoad)
	for _, from := range slices.Backward(nodes) {
		for _, to := range nodes {
			if l.load[from]-l.load[to] < 2 {
				break
			}
			for step := range l.groups {
				g := (first + step) % len(l.groups)
				holders := l.groups[g]
				if i := slices.Index(holders, from); i >= 0 && l.fits(slices.Concat(holders[:i], holders[i+1:]), to) {
					holders[i] = to
					l.load[from]--
					l.load[to]++
					return g + 1, true
				}
			}
		}
	}
	return 0, false
}
