package groups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// serialGap is more replicas than a lost majority can have added behind its survivor's back.
const serialGap = 1 << 10

// A LogEnd is the last entry of a replica's log, applied or not.
type LogEnd struct{ Term, Index uint64 }

// Compare orders logs as an election does: the greater has every entry that the other knows to be committed.
func (e LogEnd) Compare(o LogEnd) int {
	return cmp.Or(cmp.Compare(e.Term, o.Term), cmp.Compare(e.Index, o.Index))
}

// LogEnd returns where the durable log of the local replica ends, or zero if it has no state.
func (h *Host) LogEnd(group int) (end LogEnd) {
	r := h.replicas[group].Load()
	if r == nil || h.Report(group).Index == 0 {
		return end
	}
	for err := raft.ErrUnavailable; err != nil; { // The log may be cut between the two calls.
		end.Index, _ = r.log.LastIndex()
		end.Term, err = r.log.Term(end.Index)
	}
	return end
}

// Force leaves a group with the local replica and those others that have survived, all as voters. It commits
// all of the local log, and closes the group to clients until a [catalog.Reopen]. Whatever the rest committed
// without it is lost. The caller must know that they can never again form a quorum, and that no survivor has a greater log.
func (h *Host) Force(ctx context.Context, group int, survivors []uint64) error {
	r := h.replicas[group].Load()
	if r == nil || h.Report(group).Index == 0 {
		return fmt.Errorf("this node has no copy of group %d", group)
	}
	h.cfg.Log.Warn("rebuilding a group from this replica's log", "group", group)
	r.mu.Lock()
	r.stop()
	r.mu.Unlock()
	done := make(chan struct{})
	h.writes.push(write{replica: r, forced: done, survivors: survivors})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// FoundEmpty begins a group again without any key, closed and on this node alone. Serial is about that of its last replica.
// The caller must know that no replica of it has a state, and that no split is under way.
func (h *Host) FoundEmpty(ctx context.Context, group int, serial uint64) error {
	if err := h.eraseEmpty(ctx, group, math.MaxUint64); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.Replica(group) != 0 {
		return nil // An earlier call has done it.
	}
	h.cfg.Log.Warn("beginning a group again without any of its keys", "group", group)
	serial = max(serial, h.floors[group]) + serialGap
	id, span := roster.ReplicaID(h.cfg.Node, serial), catalog.Span{Group: group, Groups: int(h.count.Load())}
	// Nodes take the seats with the highest index for the newest, and may remember the lost ones.
	at := Position{Index: uint64(time.Now().UnixMicro()), Seats: Seats{Voters: []uint64{id}, Serial: serial}, Closed: true, Split: Split{Groups: span.Groups}}
	batch := h.cfg.DB.NewBatch()
	defer batch.Close()
	first, err := stageFirst(batch, group, id, at)
	if err = errors.Join(err, span.Stage(batch)); err == nil {
		err = h.cfg.Stamp.Commit(batch)
	}
	if err == nil {
		_, err = h.add(group, first)
	}
	h.cfg.Observer.Reset(group)
	return err
}

// force rewrites the log of a stopped replica, and starts it again.
func (h *Host) force(r *replica, survivors []uint64) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.replicas[r.group].Load() != r {
		return nil // An earlier call has done it.
	}
	r.applyMu.Lock()
	defer r.applyMu.Unlock()
	saved, _, err := loadReplica(h.cfg.DB, r.group)
	if err != nil {
		return err
	}
	entries, err := saved.coup(survivors)
	if err != nil {
		return err
	}
	batch := h.cfg.DB.NewBatch()
	defer batch.Close()
	last := entries[len(entries)-1]
	w := write{replica: r, message: &raftpb.Message{Term: last.Term, Commit: last.Index, Entries: entries}}
	if err := w.stage(batch); err != nil {
		return err
	}
	if err := h.cfg.Stamp.Commit(batch); err != nil {
		return err
	}
	return h.load(r.group)
}

// coup returns the entries, of a new term, that close the group and unseat all other replicas but the survivors.
// Those get a vote, since a group gives up a learner without asking what data it alone has.
func (s savedReplica) coup(survivors []uint64) (entries []*raftpb.Entry, err error) {
	seats := s.position.Seats
	for _, e := range s.entries {
		if e.GetIndex() > s.position.Index && e.GetType() == raftpb.EntryConfChange {
			change := &raftpb.ConfChange{}
			err = errors.Join(err, proto.Unmarshal(e.GetData(), change))
			seats = seats.after(change, e.GetIndex())
		}
	}
	add := func(kind raftpb.EntryType, data []byte) {
		index := s.header.LastIndex + 1 + uint64(len(entries))
		entries = append(entries, &raftpb.Entry{Type: &kind, Term: new(s.header.Term + 1), Index: &index, Data: data})
	}
	change := func(kind raftpb.ConfChangeType, id uint64) {
		data, failed := proto.Marshal(&raftpb.ConfChange{Type: &kind, NodeId: &id})
		err = errors.Join(err, failed)
		add(raftpb.EntryConfChange, data)
	}
	me := s.header.ID
	add(raftpb.EntryNormal, record.Encode(catalog.Command{Op: catalog.Close}))
	change(raftpb.ConfChangeAddNode, me)
	// Removing a replica that never was only raises the serial.
	for _, id := range append(seats.All(), roster.ReplicaID(roster.NodeOf(me), seats.Serial+serialGap)) {
		switch {
		case id == me:
		case slices.Contains(survivors, id):
			change(raftpb.ConfChangeAddNode, id)
		default:
			change(raftpb.ConfChangeRemoveNode, id)
		}
	}
	return entries, err
}
