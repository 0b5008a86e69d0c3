package roster

import (
	"maps"
	"slices"
)

const (
	// SeatsPerNode is the least mean number of replicas on a node. One more is then under 15% more.
	SeatsPerNode = 7
	// MaxGroups bounds the groups of a store.
	MaxGroups = 4096
)

// GroupsFor doubles groups until so many nodes have so many seats each.
func GroupsFor(groups, nodes, seats int) int {
	for groups*Copies < nodes*seats && 2*groups <= MaxGroups {
		groups *= 2
	}
	return groups
}

// Doubled returns a roster with twice the groups if the nodes have fewer than so many seats each, or else nil.
// Each new group begins on the nodes of its parent.
func (r *Roster) Doubled(seats int) *Roster {
	count := len(r.Placement)
	if r.Splitting || GroupsFor(count, len(active(r.Members)), seats) == count {
		return nil
	}
	return r.changed(func(n *Roster) {
		n.Placement, n.Overflows = slices.Concat(r.Placement, r.Placement), maps.Clone(r.Overflows)
		for g, o := range r.Overflows {
			n.Overflows[g+count] = o
		}
		n.Splits, n.Splitting, n.Room.Group = r.Splits+1, true, r.Room.Group/2
	})
}

// SplitDone returns the roster that follows once every group has split, in which the new groups go their own ways.
func (r *Roster) SplitDone() *Roster {
	return r.next(func(n *Roster) { n.Splitting, n.Repeats = false, 0 })
}

// Origin returns the group that another was split off, and how many there were after that. A founding group is its own parent.
func (r *Roster) Origin(group int) (parent, among int) {
	for parent, among = group, len(r.Placement)>>r.Splits; among <= group; among *= 2 {
		parent = group - among
	}
	return parent, among
}

// Established returns how many groups, from the first on, need no parent.
func (r *Roster) Established() int {
	if !r.Splitting {
		return len(r.Placement)
	}
	return len(r.Placement) >> max(1, r.Repeats)
}

// Parent returns the group that may still have the keys or blobs of a new one.
func (r *Roster) Parent(group int) (parent int, ok bool) {
	parent, _ = r.Origin(group)
	return parent, r.Splitting && group >= r.Established()
}

// recoveryGap is more versions than can have been lost.
const recoveryGap = 1 << 20

// Recovered returns the roster that follows a recovery, in which the given groups, in order, have yet to be split off.
func (r *Roster) Recovered(forgotten []int) *Roster {
	next := *r
	next.Version += recoveryGap
	for len(forgotten) > 0 && forgotten[0] < len(r.Placement)>>next.Repeats {
		next.Splitting, next.Repeats = true, next.Repeats+1
	}
	return &next
}

// RecoveredSince reports whether a recovery lies between an older roster and r.
func (r *Roster) RecoveredSince(old *Roster) bool { return r.Version >= old.Version+recoveryGap/2 }
