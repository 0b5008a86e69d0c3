package groups

import "go.etcd.io/raft/v3/raftpb"

// This file lets what nobody waits for travel with the next heartbeat or entry. A message costs a node far more in waking up than in work.

// promptTicks is for how long a leader tells of each commit at once, after a follower has had a client.
const promptTicks = 4 * heartbeatTicks

// canWaitLocked reports whether a message only tells of a commit that the next heartbeat tells soon enough.
func (r *replica) canWaitLocked(m *raftpb.Message) bool {
	return r.acked && r.prompt == 0 && m.GetType() == raftpb.MsgApp && len(m.GetEntries()) == 0 && m.GetIndex() == m.GetCommit()
}
