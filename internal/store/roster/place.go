package roster

import (
	"cmp"
	"slices"
)

// A layout is a placement in the making.
type layout struct {
	groups [][]string
	nodes  []string
	load   map[string]int
	zone   map[string]string
	// perZone is how many of a group's replicas one zone may hold.
	perZone int
}

// place spreads each group over as many zones as it can, and within that rule the groups
// evenly over the nodes. It keeps what it can of the old placement.
//
// Founders compute the first placement each for itself, so for nodes without zones it must never change.
func place(old [][]string, members []Member) [][]string {
	l := &layout{groups: make([][]string, len(old)), load: map[string]int{}, zone: map[string]string{}}
	zones := map[string]bool{}
	for _, m := range members {
		zone := cmp.Or(m.Zone, "\x00"+m.Name)
		l.nodes, l.zone[m.Name], zones[zone] = append(l.nodes, m.Name), zone, true
	}
	l.perZone = (Copies + len(zones) - 1) / len(zones)
	for g, holders := range old {
		for _, name := range holders {
			if slices.Contains(l.nodes, name) && l.fits(l.groups[g], name) {
				l.add(g, name)
			}
		}
	}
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

func (l *layout) byLoad(a, b string) int { return cmp.Compare(l.load[a], l.load[b]) }

func (l *layout) add(group int, name string) {
	l.groups[group] = append(l.groups[group], name)
	l.load[name]++
}

// fits reports whether a node may join these holders of a group.
func (l *layout) fits(holders []string, name string) bool {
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
func (l *layout) relieve(first int) (next int, moved bool) {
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
