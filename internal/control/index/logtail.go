package index

import (
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"google.golang.org/protobuf/proto"
)

// tailEntries is how many entries a logTail remembers at least. To one that lags by more, etcd sends a snapshot.
const tailEntries = 1 << 14

// An entryID tells Raft's entries apart, also those of two leaders that have had the same term.
type entryID struct {
	Index, Term uint64
	// Sum is 0 if the entry has no data, or if those are not known.
	Sum uint32
}

// A logTail follows the embedded etcd's write-ahead log, since etcd has no call that tells of its entries.
// That log has each entry before the member acknowledges it. Goroutines may share a logTail.
type logTail struct {
	dir string

	mu sync.Mutex
	// The next record is in file at offset, and its checksum goes on from crc.
	file   string
	offset int64
	crc    uint32
	// entries are consecutive, and end with the log's last.
	entries []entryID
	commit  uint64
}

// A logAccount is what a member says of its log. The zero value is that of one without a log, which has no vote.
type logAccount struct {
	Last uint64
	// Committed is zero if no such entry is known.
	Committed entryID
	// Near is the first entry that is known from the index on which was asked for, or else the last.
	Near entryID
}

// contradicts reports whether the log has gone another way than one with the entry that was asked for.
func (a logAccount) contradicts(e entryID) bool {
	n := a.Near
	switch {
	case n.Index == 0 || e.Index == 0:
		return false
	case n.Index < e.Index:
		return n.Term > e.Term
	case n.Index > e.Index:
		return n.Term < e.Term
	}
	return n.Term != e.Term || n.Sum != e.Sum && n.Sum != 0 && e.Sum != 0
}

// lacks reports whether the member has a log, and in it not the entry that was asked for.
func (a logAccount) lacks(e entryID) bool { return a.Last > 0 && a.Last < e.Index || a.contradicts(e) }

// account reads what has been written since the last call.
func (t *logTail) account(index uint64) (a logAccount, _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	files, err := fileutil.ReadDir(t.dir, fileutil.WithExt(".wal"))
	if err != nil {
		return a, err
	}
	for _, file := range files[max(0, len(files)-2):] { // The last may have no entry yet.
		if file > t.file {
			t.file, t.offset = file, 0
		}
		if file == t.file {
			if err := t.readLocked(); err != nil {
				return a, err
			}
		}
	}
	if len(t.entries) == 0 {
		return a, nil
	}
	a.Last, a.Near = t.entries[len(t.entries)-1].Index, t.nearLocked(index)
	if e := t.nearLocked(t.commit); e.Index == t.commit && e.Term > 1 { // Each founder makes those of the first term for itself.
		a.Committed = e
	}
	return a, nil
}

func (t *logTail) nearLocked(index uint64) entryID {
	if len(t.entries) == 0 {
		return entryID{}
	}
	first := t.entries[0].Index
	return t.entries[min(max(index, first)-first, uint64(len(t.entries)-1))]
}

func (t *logTail) readLocked() error {
	f, err := os.Open(filepath.Join(t.dir, t.file))
	if err != nil {
		return err
	}
	defer f.Close()
	start, err := f.Seek(t.offset, io.SeekStart)
	if err != nil {
		return err
	}
	records := wal.NewDecoder(fileutil.NewFileReader(f))
	records.UpdateCRC(t.crc)
	for r := new(walpb.Record); records.Decode(r) == nil; { // The last may be half written.
		switch r.GetType() {
		case wal.CrcType:
			records.UpdateCRC(r.GetCrc())
		case wal.StateType:
			t.commit = wal.MustUnmarshalState(r.Data).GetCommit()
		case wal.EntryType:
			e := wal.MustUnmarshalEntry(r.Data)
			t.putLocked(entryID{e.GetIndex(), e.GetTerm(), crc32.ChecksumIEEE(e.Data)})
		case wal.SnapshotType:
			var s walpb.Snapshot
			if err := proto.Unmarshal(r.Data, &s); err != nil {
				return err
			}
			// One that a leader has sent takes the place of the whole log.
			if e := t.nearLocked(s.GetIndex()); e.Index < s.GetIndex() || e.Index == s.GetIndex() && e.Term != s.GetTerm() {
				t.entries = []entryID{{Index: s.GetIndex(), Term: s.GetTerm()}}
			}
		}
		t.offset, t.crc = start+records.LastOffset(), records.LastCRC()
	}
	return nil
}

// putLocked makes an entry the last.
func (t *logTail) putLocked(e entryID) {
	kept := uint64(0)
	if len(t.entries) > 0 && t.nearLocked(e.Index-1).Index == e.Index-1 {
		kept = e.Index - t.entries[0].Index
	}
	if t.entries = append(t.entries[:kept], e); len(t.entries) > 2*tailEntries {
		t.entries = slices.Delete(t.entries, 0, tailEntries)
	}
}
