package groups

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// This file makes a replica safe whose disk may have forgotten entries that it had acknowledged. Raft's voter
// refuses a candidate that lacks what it has itself. This one also refuses any that lacks what it may have had.

// Held is a bar that no log reaches. A replica under it takes no part in its group.
var Held = LogEnd{Term: math.MaxUint64, Index: math.MaxUint64}

// SetBar has the local replica of a group help elect only a log that reaches bar, its own included,
// and follow no leader of an earlier term. That ends once its own log reaches it, or it is forced.
func (h *Host) SetBar(group int, bar LogEnd) {
	if r := h.replicas[group].Load(); r != nil {
		r.bar.Store(&bar)
	}
}

// Bar returns the bar that the local replica of a group has yet to reach, if there is one.
func (h *Host) Bar(group int) (_ LogEnd, barred bool) {
	r := h.replicas[group].Load()
	if r == nil {
		return LogEnd{}, false
	}
	bar := r.bar.Load()
	if bar == nil || h.LogEnd(group).Compare(*bar) >= 0 {
		r.bar.CompareAndSwap(bar, nil)
		return LogEnd{}, false
	}
	return *bar, true
}

// bars reports whether a message to or from the replica must be dropped.
func (r *replica) bars(m *raftpb.Message) bool {
	bar := r.bar.Load()
	switch t := m.GetType(); {
	case bar == nil:
		return false
	case t == raftpb.MsgVote || t == raftpb.MsgPreVote:
		return LogEnd{Term: m.GetLogTerm(), Index: m.GetIndex()}.Compare(*bar) < 0
	}
	return m.GetTerm() != 0 && m.GetTerm() < bar.Term
}

// forgotLocked reports whether a message shows that the replica has acknowledged entries which it no longer has.
// A leader's heartbeat commits no more than its addressee has acknowledged.
func (r *replica) forgotLocked(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgHeartbeat {
		return false
	}
	last, _ := r.log.LastIndex()
	if m.GetCommit() <= last {
		return false
	}
	s := r.raft.BasicStatus()
	return m.GetTerm() >= s.GetTerm() && m.GetCommit() > s.GetCommit()
}
