package groups

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
)

// sendSnapshot sends the state as it is now, which is at least as new as m asks for.
// The data of a snapshot is a Pebble batch that sets every record of the group's space.
func (r *replica) sendSnapshot(m *raftpb.Message) {
	select {
	case r.host.transfer <- struct{}{}:
		defer func() { <-r.host.transfer }()
	case <-r.ctx.Done():
		return
	}
	var at Position
	var batch pebble.Batch
	err := r.view(func(v catalog.View) error {
		_, err := record.Load(v.Reader, v.Space.Position(), &at)
		return errors.Join(err, record.Scan(v.Reader, []byte(v.Space), func(key, value []byte) error {
			return batch.Set(append([]byte(v.Space), key...), value, nil)
		}))
	})
	if err == nil && at.Term > m.GetTerm() {
		err = errors.New("no longer the leader")
	}
	if err == nil {
		snap := at.snapshot()
		snap.Data = batch.Repr()
		err = r.host.cfg.Transport.Deliver(r.ctx, r.group,
			&raftpb.Message{Type: m.Type, To: m.To, From: m.From, Term: m.Term, Snapshot: snap})
	}
	status := raft.SnapshotFinish
	if err != nil {
		status = raft.SnapshotFailure
		r.host.cfg.Log.Debug("snapshot not sent", "group", r.group, "err", err)
	}
	r.do(func() { r.raft.ReportSnapshot(m.GetTo(), status) })
}

func stageSnapshot(batch *pebble.Batch, snap *raftpb.Snapshot) error {
	var records pebble.Batch
	if err := records.SetRepr(snap.GetData()); err != nil {
		return err
	}
	return batch.Apply(&records, nil)
}

// reload takes up the state that a snapshot has put in the space. The caller holds r.applyMu.
func (r *replica) reload() error {
	r.host.cfg.Observer.Reset(r.group)
	var at Position
	if found, err := record.Load(r.host.cfg.DB, catalog.SpaceOf(r.group).Position(), &at); !found || err != nil {
		return err // not found: it was destroyed
	}
	if err := r.log.ApplySnapshot(at.snapshot()); err != nil {
		return err
	}
	r.stored = at
	r.do(func() {
		r.position = at
		r.releaseLocked()
	})
	return nil
}
