package roster

import (
	"maps"
	"slices"

	"github.com/stet-run/stet/internal/base/version"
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
	if r.Splitting || r.Format() < version.Named || GroupsFor(count, len(active(r.Members)), seats) == count {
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
func (r *Roster) SplitDone() *Roster { return r.next(func(n *Roster) { n.Splitting = false }) }

// Parent returns the group that may still have the keys or blobs of a new one.
func (r *Roster) Parent(group int) (parent int, ok bool) {
	half := len(r.Placement) / 2
	return group - half, r.Splitting && group >= half
}
