package groups

import (
	"maps"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stet-run/stet/internal/store/roster"
)

// This file notices within two heartbeats that a node has stopped, as a frozen one does without closing a connection.
// Only work that waits for that node acts on it. An idle group keeps its leader until the election's own timeout.

const (
	// A node is quiet once it has owed a message for quietTicks, and then for up to forgetTicks after it last owed one.
	quietTicks, forgetTicks = 2 * heartbeatTicks, 3 * electionTicks
	// calmLag is the lag beyond which the silence may be this node's own doing.
	calmLag = tick / 2
)

// silences counts the ticks for which leaders and followers of the node's replicas have sent nothing.
type silences struct {
	mu     sync.Mutex
	now    int64
	byNode map[roster.NodeID]silence
}

type silence struct{ ticks, counted int64 }

func (s *silences) hear(node roster.NodeID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byNode, node)
}

func (s *silences) tick(calm bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now++
	maps.DeleteFunc(s.byNode, func(_ roster.NodeID, one silence) bool {
		return s.now-one.counted > forgetTicks || !calm && one.ticks < quietTicks
	})
}

// expect counts this tick against the nodes of some replicas.
func (s *silences) expect(replicas ...uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, replica := range replicas {
		if one := s.byNode[roster.NodeOf(replica)]; one.counted < s.now {
			s.byNode[roster.NodeOf(replica)] = silence{one.ticks + 1, s.now}
		}
	}
}

func (s *silences) of(node roster.NodeID) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byNode[node].ticks
}

// Quiet reports whether another node has missed two heartbeats, or their answers.
func (h *Host) Quiet(node roster.NodeID) bool {
	return node != h.cfg.Node && h.silences.of(node) >= quietTicks
}

// watchLocked has a follower stand if clients wait and its leader is quiet. The voters take turns by the tick, so that no two split the vote.
func (r *replica) watchLocked() {
	switch r.leader {
	case r.id:
		r.host.silences.expect(r.position.Seats.Voters...)
		return
	case raft.None:
		return
	}
	r.host.silences.expect(r.leader)
	if ticks := r.leaderSilenceLocked(); ticks >= quietTicks && (len(r.waiters) > 0 || r.reads.asked != nil) {
		others := slices.DeleteFunc(slices.Clone(r.position.Seats.Voters), func(id uint64) bool { return id == r.leader })
		if len(others) > 1 && others[ticks%int64(len(others))] == r.id {
			_ = r.raft.Campaign() // It fails for no message of this kind.
		}
	}
}

// leaderSilenceLocked returns zero while the disks are slow, as a needless election then costs much.
func (r *replica) leaderSilenceLocked() int64 {
	if r.leader == r.id || r.host.slowdowns[r.group].Load() > 1 {
		return 0
	}
	return r.host.silences.of(roster.NodeOf(r.leader))
}

// yieldLocked lets a follower support another's candidacy if it misses their leader too. Its ticks may be one behind.
func (r *replica) yieldLocked(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgPreVote && r.leaderSilenceLocked() >= quietTicks-1 {
		_ = r.raft.ForgetLeader() // It fails for no message of this kind.
	}
}
