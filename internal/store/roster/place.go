package roster

import (
	"cmp"
	"math"
	"slices"
)

// A Room says how much the nodes can hold. With the zero value they are of one size, and all but empty.
type Room struct {
	// Sizes has the bytes of each node, used or not. One that is missing counts as the median.
	Sizes map[NodeID]int64 `cbor:",omitempty"`
	// Group is the mean bytes of a replica.
	Group int64 `cbor:",omitempty"`
}

const (
	// A node lacks room if groups take more than crowded of it, and more than overFair times their share of all nodes.
	// Blobs come back to it only below roomy, so that they do not go to and fro.
	crowded, roomy, overFair = 0.5, 0.45, 1.1
	// A replica moves only if that leaves the taker under so much of the giver's load. Sizes waver on disks that others use too.
	worthMoving, worthMovingUnmeasured = 0.96, 0.9999
)

// A bin is a node in a layout.
type bin struct {
	name string
	zone int
	size float64
	// count is of the groups whose blobs it holds. It is crowded above most, and has room below takes.
	count, most, takes int
	// shared counts the groups that it has with each other node, by their indexes.
	index  int
	shared []int16
	// arbitrates and leads count groups too.
	arbitrates, leads int
}

func (b *bin) load(more int) float64 { return float64(b.count+more) / b.size }

// A layout is a placement of blobs in the making. The votes follow from it.
type layout struct {
	bins   []*bin
	byName map[string]*bin
	groups [][]*bin
	// span is the number of zones that a group's voters lie in, and leastSpan the least for its blobs.
	span, leastSpan int
	worth           float64
}

// place spreads each group's voters over as many zones as it can, and its blobs too unless a zone lacks room. Within those rules
// it fills the nodes evenly, keeps what it can of r's placement, and lets each node share groups with few others.
func place(r *Roster) ([][]string, map[int]Overflow) {
	l := newLayout(r)
	for g, voters := range r.Placement {
		for _, name := range voters {
			if o := r.Overflows[g]; o.Arbiter == name {
				name = o.Host
			}
			if b := l.byName[name]; b != nil && reach(l.groups[g], nil, b) >= l.leastSpan {
				l.move(g, nil, b)
			}
		}
	}
	for g := range l.groups {
		for len(l.groups[g]) < Copies {
			to := l.roomiest(g, nil)
			if to == nil {
				to = l.emptiest(g, func(b *bin) bool { return reach(l.groups[g], nil, b) >= l.leastSpan })
			}
			l.move(g, nil, to)
		}
	}
	// Each step can make room for another. What a few rounds leave undone, the next placement does.
	for range 4 {
		l.bringBack()
		for l.relieve(false) || l.relieve(true) {
			continue
		}
	}
	return l.vote(r)
}

func newLayout(r *Roster) *layout {
	l, members := &layout{worth: worthMovingUnmeasured, byName: map[string]*bin{}, groups: make([][]*bin, len(r.Placement))}, active(r.Members)
	var sizes []int64
	for _, m := range members {
		if size := r.Room.Sizes[m.ID]; size > 0 {
			sizes = append(sizes, size)
		}
	}
	usual, group := int64(1), 0.0
	if slices.Sort(sizes); len(sizes) > 0 {
		usual, group, l.worth = sizes[len(sizes)/2], float64(r.Room.Group), worthMoving
	}
	zones, total := map[string]int{}, 0.0
	for i, m := range members {
		zones[m.Domain()] = cmp.Or(zones[m.Domain()], len(zones)+1)
		b := &bin{name: m.Name, index: i, zone: zones[m.Domain()], size: float64(cmp.Or(max(r.Room.Sizes[m.ID], 0), usual)), shared: make([]int16, len(members))}
		l.bins, l.byName[m.Name], total = append(l.bins, b), b, total+b.size
	}
	l.span = min(len(zones), Copies)
	l.leastSpan = min(l.span, Copies-1)
	for _, b := range l.bins {
		fair := float64(Copies*len(l.groups)) * b.size / total
		within := func(share, even float64) int {
			return int(min(max(share*b.size/group, even, math.Ceil(fair)), float64(len(l.groups))))
		}
		b.most, b.takes = within(crowded, overFair*fair), within(roomy, fair)
	}
	return l
}

// reach returns how many zones a group can still span once to has joined its holders and from has left them, or zero if to is one of them.
func reach(holders []*bin, from, to *bin) int {
	zones, span := append(make([]int, 0, Copies+1), to.zone), Copies
	for _, b := range holders {
		switch {
		case b == to:
			return 0
		case b == from:
		case slices.Contains(zones, b.zone):
			span--
		default:
			zones = append(zones, b.zone)
		}
	}
	return span
}

// strangers counts the holders, but for from, that share no group with to yet. Nodes that share one talk many times a second.
func strangers(holders []*bin, from, to *bin) (n int) {
	for _, b := range holders {
		if b != from && to.shared[b.index] == 0 {
			n++
		}
	}
	return n
}

// move gives to a group's blobs, in place of from unless that is nil.
func (l *layout) move(group int, from, to *bin) {
	others := slices.DeleteFunc(l.groups[group], func(b *bin) bool { return b == from })
	count := func(b *bin, by int16) {
		b.count += int(by)
		for _, other := range others {
			b.shared[other.index] += by
			other.shared[b.index] += by
		}
	}
	if count(to, 1); from != nil {
		count(from, -1)
	}
	l.groups[group] = append(others, to)
}

// emptiest returns the node, of those that fit, which one more group leaves least full, or nil.
func (l *layout) emptiest(group int, fits func(*bin) bool) (best *bin) {
	for _, b := range l.bins {
		if best != nil && b.load(1) > best.load(1) || !fits(b) {
			continue
		}
		if best == nil || b.load(1) < best.load(1) || strangers(l.groups[group], nil, b) < strangers(l.groups[group], nil, best) {
			best = b
		}
	}
	return best
}

// roomiest returns a node with room that gives a group all its zones in place of from, or nil.
func (l *layout) roomiest(group int, from *bin) *bin {
	return l.emptiest(group, func(b *bin) bool { return b.count < b.takes && reach(l.groups[group], from, b) >= l.span })
}

// doubled returns the two holders of a group that lie in one zone though another zone has none, the fuller first, or nils.
func (l *layout) doubled(group int) (fuller, other *bin) {
	for _, a := range l.groups[group] {
		for _, b := range l.groups[group] {
			if l.span == Copies && a != b && a.zone == b.zone && a.load(0) >= b.load(0) {
				return a, b
			}
		}
	}
	return nil, nil
}

// bringBack returns blobs to the zones that have room for them.
func (l *layout) bringBack() {
	for g := range l.groups {
		if from, _ := l.doubled(g); from != nil {
			if to := l.roomiest(g, from); to != nil {
				l.move(g, from, to)
			}
		}
	}
}

// relieve lets each node, the emptiest first, take one group from a fuller one, and reports whether any did.
// With overflow, a crowded node may give a group to a zone that has it already.
func (l *layout) relieve(overflow bool) (moved bool) {
	byLoad := func(a, b *bin) int { return cmp.Compare(a.load(0), b.load(0)) }
	if overflow && !slices.ContainsFunc(l.bins, func(b *bin) bool { return b.count > b.most }) {
		return false
	}
	fullest, level := slices.MaxFunc(l.bins, byLoad).load(0), math.Inf(1)
	for _, to := range slices.SortedStableFunc(slices.Values(l.bins), byLoad) {
		if to.load(0) >= level { // One that is emptier takes its next first.
			break
		}
		if to.load(1) >= l.worth*fullest {
			continue
		}
		if group, from := l.giver(to, overflow); from != nil {
			l.move(group, from, to)
			moved, level = true, min(level, to.load(0))
		}
	}
	return moved
}

// giver returns the fullest node that can give a group to an emptier one, or nil.
func (l *layout) giver(to *bin, overflow bool) (group int, best *bin) {
	least, fewest := to.load(1)/l.worth, 0
	for g, holders := range l.groups {
		for _, from := range holders {
			load := from.load(0)
			if load < least || load == least && strangers(holders, from, to) >= fewest {
				continue
			}
			needed := l.span
			if fuller, _ := l.doubled(g); fuller != nil || overflow && from.count > from.most {
				needed = l.leastSpan
			}
			if reach(holders, from, to) >= needed {
				group, best, least, fewest = g, from, load, strangers(holders, from, to)
			}
		}
	}
	return group, best
}

// vote names each group's voters. Where two of its holders share a zone, an arbiter in a third votes in place of one.
func (l *layout) vote(old *Roster) ([][]string, map[int]Overflow) {
	arbiters, overflows := make([]*bin, len(l.groups)), map[int]Overflow{}
	var doubled []int
	for g := range l.groups {
		if host, _ := l.doubled(g); host != nil {
			doubled = append(doubled, g)
			for _, name := range old.Placement[g] {
				if b := l.byName[name]; b != nil && reach(l.groups[g], host, b) == Copies && arbiters[g] == nil {
					arbiters[g] = b
					b.arbitrates++
				}
			}
		}
	}
	for _, g := range doubled {
		host, other := l.doubled(g)
		if !slices.Contains(old.Placement[g], other.name) {
			host = other
		}
		third := slices.DeleteFunc(slices.Clone(l.bins), func(b *bin) bool { return reach(l.groups[g], host, b) < Copies })
		arbiters[g] = evenly(arbiters[g], third, func(b *bin) *int { return &b.arbitrates })
		overflows[g] = Overflow{Arbiter: arbiters[g].name, Host: host.name}
		l.groups[g] = slices.DeleteFunc(l.groups[g], func(b *bin) bool { return b == host })
	}
	leaders, placement := make([]*bin, len(l.groups)), make([][]string, len(l.groups))
	for g, voters := range l.groups {
		if b := l.byName[old.Placement[g][0]]; slices.Contains(voters, b) {
			leaders[g] = b
			b.leads++
		}
	}
	for before := []*bin(nil); !slices.Equal(before, leaders); {
		before = slices.Clone(leaders)
		for g, voters := range l.groups {
			leaders[g] = evenly(leaders[g], voters, func(b *bin) *int { return &b.leads })
		}
	}
	for g, voters := range l.groups {
		for _, b := range append(voters, arbiters[g]) {
			if b != nil && b != leaders[g] {
				placement[g] = append(placement[g], b.name)
			}
		}
		slices.SortStableFunc(placement[g], func(a, b string) int { return slices.Index(old.Placement[g], a) - slices.Index(old.Placement[g], b) })
		placement[g] = slices.Insert(placement[g], 0, leaders[g].name)
	}
	return placement, overflows
}

// evenly leaves a duty with its holder, unless that is nil or a candidate has two fewer, and returns who has it then.
func evenly(holder *bin, candidates []*bin, duties func(*bin) *int) *bin {
	idlest := slices.MinFunc(candidates, func(a, b *bin) int { return *duties(a) - *duties(b) })
	if holder != nil {
		if *duties(holder) < *duties(idlest)+2 {
			return holder
		}
		*duties(holder)--
	}
	*duties(idlest)++
	return idlest
}
