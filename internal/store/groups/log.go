package groups

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

func groupKey(kind byte, group int) []byte {
	return binary.BigEndian.AppendUint16([]byte{kind}, uint16(group))
}

func headerKey(group int) []byte { return groupKey('h', group) }
func floorKey(group int) []byte  { return groupKey('f', group) }
func logPrefix(group int) []byte { return groupKey('l', group) }
func entryKey(group int, index uint64) []byte {
	return binary.BigEndian.AppendUint64(logPrefix(group), index)
}

// A header is what a replica must remember besides its entries.
type header struct {
	_                     struct{} `cbor:",toarray"`
	ID                    uint64
	Term, Vote, Commit    uint64
	StartIndex, StartTerm uint64 // of the entry before the log's first
	LastIndex             uint64
}

type savedReplica struct {
	header   header
	position Position
	entries  []*raftpb.Entry
}

func loadReplica(db *pebble.DB, group int) (s savedReplica, found bool, err error) {
	if found, err = record.Load(db, headerKey(group), &s.header); !found || err != nil {
		return s, found, err
	}
	if _, err = record.Load(db, catalog.SpaceOf(group).Position(), &s.position); err != nil {
		return s, true, err
	}
	return s, true, record.Scan(db, logPrefix(group), func(_, value []byte) error {
		e := &raftpb.Entry{}
		s.entries = append(s.entries, e)
		return proto.Unmarshal(value, e)
	})
}

// Found adds to batch the replicas that a node starts with under a store's first roster.
func Found(batch *pebble.Batch, first *roster.Roster, node roster.NodeID) (err error) {
	for g := range first.Placement {
		var at Position
		for _, holder := range first.Holders(g) {
			at.Seats.Voters = append(at.Seats.Voters, roster.ReplicaID(holder, 0))
		}
		if id := roster.ReplicaID(node, 0); slices.Contains(at.Seats.Voters, id) {
			_, failed := stageFirst(batch, g, id, at)
			err = errors.Join(err, failed)
		}
	}
	return err
}

// stageFirst adds to batch a replica that begins its group.
func stageFirst(batch *pebble.Batch, group int, id uint64, at Position) (savedReplica, error) {
	first := max(at.Index, 1)
	at.Index, at.Term, at.Seats.Since = first, 1, first
	h := header{ID: id, Term: 1, Commit: first, StartIndex: first, StartTerm: 1, LastIndex: first}
	return savedReplica{header: h, position: at},
		errors.Join(batch.Set(headerKey(group), record.Encode(h), nil), batch.Set(catalog.SpaceOf(group).Position(), record.Encode(at), nil))
}

// A write is work for the log of one replica. It is one of five kinds.
type write struct {
	replica  *replica
	message  *raftpb.Message // a MsgStorageAppend
	truncate Position
	destroy  bool
	done     chan struct{} // to be closed once all earlier writes are made
	forced   chan struct{} // to be closed once the replica is forced
	// survivors keep their seats when it is.
	survivors []uint64
}

func (w write) replacesState() bool {
	return w.destroy || w.forced != nil || !raft.IsEmptySnap(w.message.GetSnapshot())
}

func (h *Host) writeLogs() {
	for writes := h.writes.take(h.ctx); writes != nil; writes = h.writes.take(h.ctx) {
		for len(writes) > 0 {
			// A write that replaces a state goes alone; all others share a sync.
			n := slices.IndexFunc(writes, write.replacesState)
			if n < 0 {
				n = len(writes)
			}
			n = max(n, 1)
			if err := h.commit(writes[:n]); err != nil {
				h.cfg.Fail(fmt.Errorf("write log: %w", err))
				return
			}
			writes = writes[n:]
		}
	}
}

func (h *Host) commit(writes []write) error {
	first := writes[0]
	if first.forced != nil {
		defer close(first.forced)
		return h.force(first.replica, first.survivors)
	}
	batch := h.cfg.DB.NewBatch()
	defer batch.Close()
	if first.replacesState() {
		first.replica.applyMu.Lock()
		defer first.replica.applyMu.Unlock()
	}
	for _, w := range writes {
		if err := w.stage(batch); err != nil {
			return err
		}
	}
	size := batch.Len() // Pebble takes a large batch's bytes away as it commits them.
	if !batch.Empty() {
		if err := h.cfg.Stamp.Commit(batch); err != nil {
			return err
		}
	}
	if first.replacesState() {
		if err := first.replica.reload(); err != nil {
			return err
		}
	}
	for _, w := range writes {
		if w.done != nil {
			close(w.done)
		}
		if r := w.replica; w.message != nil {
			if err := r.log.Append(w.message.GetEntries()); err != nil {
				return err
			}
			r.do(func() { r.respondLocked(w.message) })
		}
	}
	return h.cfg.Budget.Logged(h.ctx, h.cfg.DB, size)
}

func (w write) stage(batch *pebble.Batch) error {
	r, m := w.replica, w.message
	g, h := r.group, &r.header
	before := *h
	var err error
	note := func(e error) { err = errors.Join(err, e) }
	if w.replacesState() {
		size, failed := r.host.cfg.DB.EstimateDiskUsage([]byte(catalog.SpaceOf(g)), []byte(catalog.SpaceOf(g+1)))
		r.host.cfg.Budget.Deleted(int(size))
		note(failed)
		note(batch.DeleteRange(logPrefix(g), logPrefix(g+1), nil))
	}
	if w.destroy {
		note(batch.DeleteRange([]byte(catalog.SpaceOf(g)), []byte(catalog.SpaceOf(g+1)), nil))
		note(batch.Delete(headerKey(g), nil))
		note(batch.Set(floorKey(g), record.Encode(roster.SerialOf(r.id)+1), nil))
		return err
	}
	if snap := m.GetSnapshot(); !raft.IsEmptySnap(snap) {
		note(r.host.ingest(batch, snap))
		h.StartIndex, h.StartTerm = snap.GetMetadata().GetIndex(), snap.GetMetadata().GetTerm()
		h.LastIndex = h.StartIndex
	}
	if w.truncate.Index > h.StartIndex {
		note(batch.DeleteRange(entryKey(g, h.StartIndex+1), entryKey(g, w.truncate.Index+1), nil))
		h.StartIndex, h.StartTerm = w.truncate.Index, w.truncate.Term
	}
	entries := m.GetEntries()
	for _, e := range entries {
		data, merr := proto.Marshal(e)
		note(errors.Join(merr, batch.Set(entryKey(g, e.GetIndex()), data, nil)))
	}
	if len(entries) > 0 {
		last := entries[len(entries)-1].GetIndex()
		for i := last + 1; i <= h.LastIndex; i++ {
			note(batch.Delete(entryKey(g, i), nil))
		}
		h.LastIndex = last
	}
	if m.GetTerm() != 0 {
		h.Term, h.Vote, h.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	// A new commit index alone promises nothing, and waits for the next write.
	if before.Commit = h.Commit; *h != before || len(entries) > 0 || w.replacesState() {
		note(batch.Set(headerKey(g), record.Encode(h), nil))
	}
	return err
}
