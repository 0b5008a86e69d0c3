package groups

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
)

// Pieces passes the data of a snapshot to emit. Each piece is a Pebble batch that sets the next records of the group's
// space, and is valid only during the call.
type Pieces = func(emit func(piece []byte) error) error

const pieceBytes = 1 << 20

// startSnapshotLocked has the snapshot sent that m asks for. If too many are under way, Raft will ask again.
func (r *replica) startSnapshotLocked(m *raftpb.Message) {
	select {
	case r.host.transfer <- struct{}{}:
	default:
		r.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		return
	}
	hold := r.retention.hold(m.GetTo(), m.GetSnapshot().GetMetadata().GetIndex())
	r.host.wg.Go(func() {
		defer func() { <-r.host.transfer }()
		err := r.view(func(v catalog.View) error { return r.sendSnapshot(m, v, hold) })
		if err != nil {
			r.host.cfg.Log.Debug("snapshot not sent", "group", r.group, "err", err)
		}
		r.do(func() {
			status := raft.SnapshotFinish
			if hold.moved = time.Now(); err != nil {
				status, hold.failed = raft.SnapshotFailure, true
			}
			r.raft.ReportSnapshot(m.GetTo(), status)
		})
	})
}

// sendSnapshot sends the state as it is now, which is at least as new as m asks for.
func (r *replica) sendSnapshot(m *raftpb.Message, v catalog.View, hold *hold) error {
	var at Position
	if _, err := record.Load(v.Reader, v.Space.Position(), &at); err != nil {
		return err
	} else if at.Term > m.GetTerm() {
		return errors.New("no longer the leader")
	}
	m = &raftpb.Message{Type: m.Type, To: m.To, From: m.From, Term: m.Term, Snapshot: at.snapshot()}
	return r.host.cfg.Transport.Deliver(r.ctx, r.group, m, cut(v, hold))
}

// cut returns a state in pieces, and counts them as sent.
func cut(v catalog.View, hold *hold) Pieces {
	return func(emit func([]byte) error) error {
		return Records(v.Reader, []byte(v.Space), nil)(func(piece []byte) error {
			hold.sent.Add(int64(len(piece)))
			return emit(piece)
		})
	}
}

// Records returns those that [record.ScanFrom] visits, in pieces that end once they have reached pieceBytes.
// All those before a damaged block are emitted.
func Records(r pebble.Reader, prefix, from []byte) Pieces {
	return func(emit func([]byte) error) error {
		var batch pebble.Batch
		flush := func() error { return emit(batch.Repr()) }
		err := record.ScanFrom(r, prefix, from, func(key, value []byte) error {
			if batch.Len() >= pieceBytes {
				if err := flush(); err != nil {
					return err
				}
				batch.Reset()
			}
			return batch.Set(slices.Concat(prefix, key), value, nil)
		})
		if err != nil && !pebble.IsCorruptionError(err) {
			return err
		}
		return cmp.Or(err, flush())
	}
}
