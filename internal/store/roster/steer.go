package roster

import "slices"

// A Seat is what a group's leader knows about one of the group's replicas.
type Seat struct {
	Replica uint64
	Voter   bool
	// Current means that the replica answers and has the log.
	Current bool
	// Whole means that it also had all the group's data at some time since the last change of seats.
	Whole bool
}

// An Action is a kind of [Step].
type Action uint8

// The actions.
const (
	Rest    Action = iota
	Add            // give Step.Node a replica without a vote
	Promote        // let Step.Replica vote
	Remove         // take Step.Replica out
	Demote         // take the vote from Step.Replica
	Lead           // hand the leadership to Step.Replica
)

// A Step is one change to a group.
type Step struct {
	Action  Action
	Node    NodeID
	Replica uint64
}

// Steer returns the next step that brings a group closer to its placement. A replica votes
// only once it has the log, and one that may hold the last copy of some data stays until
// all that remain are whole.
//
// A group of four voters stops for good if two are lost. So a wiped replica goes before its
// successor comes, a dead one before its successor votes, and a fourth voter is made only when
// the one it relieves can go at once.
func (r *Roster) Steer(group int, leader uint64, seats []Seat, alive func(NodeID) bool) Step {
	voters := slices.DeleteFunc(slices.Clone(seats), func(s Seat) bool { return !s.Voter })
	for _, s := range voters {
		if r.Former[NodeOf(s.Replica)] == Replaced && s.Replica != leader && len(voters) >= Copies {
			return Step{Action: Remove, Replica: s.Replica}
		}
	}
	arbiter, host := r.OverflowOf(group)
	wanted := r.Holders(group)
	if host != 0 {
		wanted = append(wanted, host)
	}
	var kept, surplus []Seat
	for _, node := range wanted {
		if i := slices.IndexFunc(seats, func(s Seat) bool { return NodeOf(s.Replica) == node }); i >= 0 {
			kept = append(kept, seats[i])
		} else if alive(node) {
			return Step{Action: Add, Node: node}
		}
	}
	unfit := func(s Seat) bool { return !s.Whole && NodeOf(s.Replica) != arbiter || !s.Current }
	whole := len(kept) == len(wanted) && !slices.ContainsFunc(kept, unfit)
	awaitsVote := func(s Seat) bool { return !s.Voter && NodeOf(s.Replica) != host }
	for _, s := range seats {
		switch {
		case s.Voter && NodeOf(s.Replica) == host:
			surplus = append(surplus, s)
		case slices.Contains(kept, s):
			if awaitsVote(s) && s.Current && len(voters) < Copies {
				return Step{Action: Promote, Replica: s.Replica}
			}
		case s.Voter:
			surplus = append(surplus, s)
		case whole || !s.Current: // It may have hosted the blobs.
			return Step{Action: Remove, Replica: s.Replica}
		}
	}
	if i := slices.IndexFunc(kept, func(s Seat) bool { return awaitsVote(s) && !unfit(s) }); i >= 0 {
		for _, s := range surplus {
			othersFit := !slices.ContainsFunc(voters, func(v Seat) bool { return v != s && unfit(v) })
			if !alive(NodeOf(s.Replica)) && s.Replica != leader && othersFit {
				return Step{Action: Remove, Replica: s.Replica}
			}
		}
		if whole {
			return Step{Action: Promote, Replica: kept[i].Replica}
		}
	}
	if len(kept) < len(wanted) || slices.ContainsFunc(kept, awaitsVote) {
		return Step{}
	}
	for _, s := range surplus {
		switch {
		case s.Replica == leader || !whole:
		case NodeOf(s.Replica) == host:
			return Step{Action: Demote, Replica: s.Replica}
		default:
			return Step{Action: Remove, Replica: s.Replica}
		}
	}
	if kept[0].Replica != leader && kept[0].Current {
		return Step{Action: Lead, Replica: kept[0].Replica}
	}
	return Step{}
}
