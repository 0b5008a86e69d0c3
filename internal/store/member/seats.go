package member

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/roster"
)

// holdings returns the replicas of a group that have a state, those with the newest seats first.
func (v *View) holdings(group int) []holding {
	all := []holding{v.holding(group)}
	v.gossip.mu.RLock()
	for _, node := range v.gossip.byGroup[group] {
		all = append(all, v.gossip.heard[node].Replicas[group])
	}
	v.gossip.mu.RUnlock()
	all = slices.DeleteFunc(all, func(h holding) bool { return h.Seats.Since == 0 })
	slices.SortFunc(all, func(a, b holding) int { return cmp.Compare(b.Seats.Since, a.Seats.Since) })
	return all
}

// Seats implements replicator.Store.
func (v *View) Seats(group int) groups.Seats { return v.SeatsKnownTo(1, group) }

// SeatsKnownTo returns the newest seats that so many replicas have applied, or none.
func (v *View) SeatsKnownTo(replicas, group int) groups.Seats {
	if all := v.holdings(group); len(all) >= replicas {
		return all[replicas-1].Seats
	}
	return groups.Seats{}
}

// Arbiter implements replicator.Store.
func (v *View) Arbiter(group int) roster.NodeID {
	arbiter, _ := v.roster.Load().OverflowOf(group)
	return arbiter
}

// Spare implements replicator.Store. A node that leaves is waited for, so its copies are never spare.
func (v *View) Spare(group int) bool {
	r := v.roster.Load()
	if mine := v.local.Host.Report(group); slices.Contains(mine.Seats.Voters, mine.Replica) {
		return false
	}
	arbiter, _ := r.OverflowOf(group)
	replaces, sound := false, 0
	for _, replica := range v.Seats(group).Voters {
		switch m, known := r.ByID(roster.NodeOf(replica)); {
		case !known:
		case m.ID == v.local.Self.ID:
			return false
		case m.Away || !v.local.Mesh.Alive(m.ID): // A seat can come before the news that its reason is away.
			replaces = replaces || !m.Leaving
		case m.ID != arbiter && !v.Stuck(m.ID) && !v.FillOf(m.ID).Full:
			sound++
		}
	}
	return replaces && sound >= catalog.MinCopies
}

// Excused implements replicator.Store.
func (v *View) Excused(group int, index uint64) bool {
	r := v.roster.Load()
	_, member := r.ByID(v.local.Self.ID)
	holders := r.BlobHolders(group)
	if r.Former[v.local.Self.ID] != roster.Removed && (!member || slices.Contains(holders, v.local.Self.ID)) {
		return false
	}
	return v.survey(holders) && v.whole(r, group, index)
}

// whole reports whether all that should hold a group's blobs have their seats, and have said that they had every blob as of an index.
func (v *View) whole(r *roster.Roster, group int, index uint64) bool {
	all := v.holdings(group)
	_, host := r.OverflowOf(group)
	return !slices.ContainsFunc(r.BlobHolders(group), func(node roster.NodeID) bool {
		return !slices.ContainsFunc(all, func(h holding) bool {
			seats := all[0].Seats
			seated := slices.Contains(seats.Voters, h.Replica) || node == host && slices.Contains(seats.Learners, h.Replica)
			return roster.NodeOf(h.Replica) == node && seated && h.WholeAt >= max(seats.Since, index)
		})
	})
}

// A knowledge is what a node knows of one group's replicas, as groups.Peers.
type knowledge struct {
	*View
	all []holding
}

func (s knowledge) Steady(node roster.NodeID) bool {
	return s.local.Mesh.Steady(node) && !s.Stuck(node)
}

func (s knowledge) WholeAt(replica uint64) uint64 {
	if i := slices.IndexFunc(s.all, func(h holding) bool { return h.Replica == replica }); i >= 0 {
		return s.all[i].WholeAt
	}
	return 0
}

// Candidates returns the nodes of a group's voters, the most promising first.
func (v *View) Candidates(group int) ([]roster.NodeID, error) {
	all := v.holdings(group)
	var nodes []roster.NodeID
	rank := map[roster.NodeID]int{}
	for _, h := range all {
		switch node := roster.NodeOf(h.Replica); {
		case h.Leader == 0 || !v.local.Mesh.Alive(node) || v.Stuck(node):
		case node == v.local.Self.ID:
			rank[node] = 3
		case h.Leader == h.Replica:
			rank[node] = 2
		default:
			rank[node] = 1
		}
	}
	var voters []uint64
	if len(all) > 0 {
		voters = all[0].Seats.Voters
	}
	if holders := v.roster.Load().Holders(group); slices.ContainsFunc(voters, func(id uint64) bool { return !slices.Contains(holders, roster.NodeOf(id)) }) {
		v.Refresh(group) // It is moving, or has moved.
	}
	for _, replica := range voters {
		if node := roster.NodeOf(replica); v.local.Mesh.Silent(node) < cutOffAfter {
			nodes = append(nodes, node)
		}
	}
	if 2*len(nodes) <= len(voters) {
		v.Refresh(group)
		return nil, fmt.Errorf("%w: most nodes of group %d are silent", catalog.ErrUnavailable, group)
	}
	if alive := slices.DeleteFunc(slices.Clone(nodes), func(node roster.NodeID) bool { return !v.local.Mesh.Alive(node) }); len(alive) > 0 {
		nodes = alive
	}
	if sound := slices.DeleteFunc(slices.Clone(nodes), v.Stuck); 2*len(sound) > len(voters) {
		nodes = sound
	}
	slices.SortFunc(nodes, func(a, b roster.NodeID) int { return rank[b] - rank[a] })
	return nodes, nil
}

// AskTimeout bounds a question to a group or to a member.
const AskTimeout = 10 * time.Second

// cutOffAfter is how long most of a group may be silent before questions are refused at once.
const cutOffAfter = 2 * time.Second

// concerned returns the nodes that have these seats in a group, and those that its placement names.
func (v *View) concerned(r *roster.Roster, group int, seats groups.Seats) []roster.NodeID {
	nodes := slices.Concat(r.Holders(group), r.BlobHolders(group))
	for _, replica := range seats.All() {
		nodes = append(nodes, roster.NodeOf(replica))
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// Refresh has the nodes of a group pinged soon. What a node knows of others' groups can be a minute old.
func (v *View) Refresh(group int) {
	for _, node := range v.concerned(v.roster.Load(), group, v.Seats(group)) {
		v.local.Mesh.Hasten(node)
	}
}

// Steer brings each group that this node leads one step closer to its placement.
func (v *View) Steer() {
	r := v.roster.Load()
	v.chooseNear()
	for _, g := range v.ownGroups(r) {
		all := v.holdings(g)
		// Until a second replica knows that this one was removed, an election may still need it.
		if len(all) > 1 {
			v.local.Host.Learn(g, all[1].Seats)
		}
		v.local.Host.Steer(g, r, knowledge{v, all})
	}
}

// seated reports whether any group may still count on a node.
func (v *View) seated(node roster.NodeID) bool {
	for g := range v.Groups() {
		if v.seatedIn(g, node) {
			v.Refresh(g)
			return true
		}
	}
	return false
}

func (v *View) seatedIn(group int, node roster.NodeID) bool {
	replicas := slices.Concat(v.SeatsKnownTo(1, group).All(), v.SeatsKnownTo(2, group).All())
	return len(v.holdings(group)) < 2 || slices.ContainsFunc(replicas, func(id uint64) bool { return roster.NodeOf(id) == node })
}
