package groups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
)

// A snapshot that arrives is written to a table, which replaces the group's space in one step. The log follows in a
// second, which the next start makes up for if there is a crash in between.
//
// Only Pebble's manifest records the first step. So each step sets a key to the same stamp, and a first that is lost shows.
var ingestedKey, installedKey = []byte("i/ingested"), []byte("i/installed")

// Install hands over a leader's snapshot, and returns once it is on the disk or has been refused.
func (h *Host) Install(group int, m *raftpb.Message, pieces Pieces) error {
	r := h.addressee(group, m)
	if r == nil || m.GetSnapshot() == nil {
		return catalog.ErrUnavailable
	}
	name := h.tableName()
	defer func() { _ = h.cfg.FS.Remove(name) }() // Pebble has taken it, or else the next start removes it.
	// A snapshot that does not fit is refused: waiting, it would keep the room that the node needs.
	err := writeTable(h.cfg.FS, name, func(w *sstable.Writer) error {
		if err := w.DeleteRange([]byte(catalog.SpaceOf(group)), []byte(catalog.SpaceOf(group+1))); err != nil {
			return err
		}
		return pieces(func(piece []byte) error {
			for records := batchrepr.Read(piece); ; {
				_, key, value, more, err := records.Next()
				if !more {
					return err
				}
				if err := w.Set(key, value); err != nil {
					return err
				}
			}
		})
	})
	if err != nil {
		return fmt.Errorf("take a snapshot of group %d: %w", group, err)
	}
	m.Snapshot.Data = []byte(name)
	done := make(chan struct{})
	r.do(func() { _ = r.raft.Step(m) }) // Raft refuses messages from replicas that have left.
	h.writes.push(write{replica: r, done: done})
	select {
	case <-done:
		return nil
	case <-h.ctx.Done():
		return catalog.ErrUnavailable
	}
}

func (h *Host) tableName() string {
	return path.Join(h.cfg.Incoming, fmt.Sprint(h.tables.Add(1), ".sst"))
}

func writeTable(disk vfs.FS, name string, fill func(*sstable.Writer) error) error {
	f, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: 4 * pieceBytes}) // One long sync would look like a stuck disk.
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev4})
	return cmp.Or(fill(w), w.Close())
}

// ingest replaces a space with the table that a snapshot names, and notes that in the batch for its log.
func (h *Host) ingest(batch *pebble.Batch, snap *raftpb.Snapshot) error {
	stamp, note := record.Encode(h.cfg.Stamp.Load()+1), h.tableName()
	if err := writeTable(h.cfg.PatientFS, note, func(w *sstable.Writer) error { return w.Set(ingestedKey, stamp) }); err != nil {
		return err
	}
	if err := h.cfg.DB.Ingest(context.Background(), []string{note, string(snap.GetData())}); err != nil {
		return err
	}
	return batch.Set(installedKey, stamp, nil)
}

func checkIngested(db *pebble.DB) error {
	var ingested, installed uint64
	_, first := record.Load(db, ingestedKey, &ingested)
	_, second := record.Load(db, installedKey, &installed)
	if err := errors.Join(first, second); err != nil || ingested >= installed {
		return err
	}
	return fmt.Errorf("%w: it lacks a snapshot", ErrHole)
}

// finishInstall drops a log that does not lead to the replica's state, as its snapshot would have.
func (h *Host) finishInstall(group int, s *savedReplica) error {
	at, head := s.position, &s.header
	leadsThere := func(e *raftpb.Entry) bool { return e.GetIndex() == at.Index && e.GetTerm() == at.Term }
	if at.Index <= head.StartIndex || slices.ContainsFunc(s.entries, leadsThere) {
		return nil
	}
	if head.Term < at.Term {
		head.Term, head.Vote = at.Term, 0
	}
	head.Commit, head.StartIndex, head.StartTerm, head.LastIndex, s.entries = at.Index, at.Index, at.Term, at.Index, nil
	batch := h.cfg.DB.NewBatch()
	defer batch.Close()
	err := errors.Join(batch.DeleteRange(logPrefix(group), logPrefix(group+1), nil), batch.Set(headerKey(group), record.Encode(head), nil))
	if err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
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
		r.advanceLocked(at)
		r.releaseLocked()
	})
	return nil
}
