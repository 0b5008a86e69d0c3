package groups

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/stet-run/stet/internal/store/roster"
)

// Seats are the replicas of a group. Their slices are never modified.
type Seats struct {
	_                struct{} `cbor:",toarray"`
	Voters, Learners []uint64
	Serial           uint64 // of the newest replica ever added
	Since            uint64 // index of the entry that last changed them
}

// All returns the voters, then the learners.
func (s Seats) All() []uint64 { return slices.Concat(s.Voters, s.Learners) }

func (s Seats) confState() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: slices.Clone(s.Voters), Learners: slices.Clone(s.Learners), AutoLeave: new(false)}
}

func (s Seats) after(change *raftpb.ConfChange, index uint64) Seats {
	id := change.GetNodeId()
	without := func(ids []uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(ids), func(other uint64) bool { return other == id })
	}
	next := Seats{Voters: without(s.Voters), Learners: without(s.Learners), Serial: max(s.Serial, roster.SerialOf(id)), Since: index}
	switch change.GetType() {
	case raftpb.ConfChangeAddNode:
		next.Voters = append(next.Voters, id)
	case raftpb.ConfChangeAddLearnerNode:
		next.Learners = append(next.Learners, id)
	}
	return next
}

// A Position is the last entry that a group's state reflects, and its seats as of then.
type Position struct {
	Index, Term uint64
	Seats       Seats
	// Closed means that the group was forced, and has not been reopened.
	Closed bool  `cbor:",omitempty"`
	Split  Split `cbor:",omitzero"`
}

func (p Position) snapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &p.Index, Term: &p.Term, ConfState: p.Seats.confState()}}
}

// Peers is what a leader needs to know about other nodes. Its methods must not call the [Host].
type Peers interface {
	// Steady reports whether a node has been answering for a while.
	Steady(roster.NodeID) bool
	// WholeAt returns the last index at which a replica is known to have had all its blobs.
	WholeAt(replica uint64) uint64
}

// Steer takes one step towards the roster's placement, if this node leads the group.
func (h *Host) Steer(group int, to *roster.Roster, peers Peers) {
	r := h.replicas[group].Load()
	if r == nil {
		return
	}
	r.do(func() {
		// A busy group's followers are always many entries behind, but not for long.
		steered := r.steered
		r.steered = r.position.Index
		// Until a leader has applied an entry of its own term, its seats may be out of date.
		if r.leader != r.id || r.position.Term != r.term {
			return
		}
		var seats []roster.Seat
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			seats = append(seats, roster.Seat{
				Replica: id,
				Voter:   !p.IsLearner,
				Current: peers.Steady(roster.NodeOf(id)) && p.State == tracker.StateReplicate &&
					p.Match >= r.position.Seats.Since && p.Match+keepEntries >= steered,
				Whole: peers.WholeAt(id) >= r.position.Seats.Since,
			})
		})
		// Raft drops a change while another is pending, and the next call then tries again.
		change := func(kind raftpb.ConfChangeType, id uint64) {
			_ = r.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
		}
		switch step := to.Steer(group, r.id, seats, peers.Steady); step.Action {
		case roster.Add:
			change(raftpb.ConfChangeAddLearnerNode, roster.ReplicaID(step.Node, r.position.Seats.Serial+1))
		case roster.Promote:
			change(raftpb.ConfChangeAddNode, step.Replica)
		case roster.Demote:
			change(raftpb.ConfChangeAddLearnerNode, step.Replica)
		case roster.Remove:
			change(raftpb.ConfChangeRemoveNode, step.Replica)
		case roster.Lead:
			r.raft.TransferLeader(step.Replica)
		}
	})
}
