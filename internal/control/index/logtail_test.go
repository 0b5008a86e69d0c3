package index

import (
	"hash/crc32"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
)

func TestATailFollowsEtcdsLog(t *testing.T) {
	dir, data := filepath.Join(t.TempDir(), "wal"), make([]byte, 2000)
	w, err := wal.Create(nil, dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	w.SetUnsafeNoFsync()
	save := func(term, first, last, commit uint64) {
		var entries []*raftpb.Entry
		for i := first; i <= last; i++ {
			entries = append(entries, &raftpb.Entry{Term: &term, Index: new(i), Data: data})
		}
		if err := w.Save(&raftpb.HardState{Term: &term, Commit: &commit}, entries); err != nil {
			t.Fatal(err)
		}
	}
	snapshot := func(term, index uint64) {
		if err := w.SaveSnapshot(&walpb.Snapshot{Term: &term, Index: &index, ConfState: &raftpb.ConfState{}}); err != nil {
			t.Fatal(err)
		}
	}
	id := func(term, index uint64) entryID { return entryID{index, term, crc32.ChecksumIEEE(data)} }
	following := &logTail{dir: dir}
	expect := func(index uint64, want logAccount) {
		t.Helper()
		for _, tail := range []*logTail{following, {dir: dir}} {
			if got, err := tail.account(index); got != want || err != nil {
				t.Errorf("got %+v, %v, want %+v", got, err, want)
			}
		}
	}
	expect(1, logAccount{})
	save(2, 1, 10, 5)
	expect(7, logAccount{10, id(2, 5), id(2, 7)})
	save(3, 7, 8, 7) // A new leader replaces the end.
	snapshot(2, 4)   // The member's own.
	expect(9, logAccount{8, id(3, 7), id(3, 8)})
	snapshot(4, 100) // A leader's.
	save(4, 101, 101, 101)
	expect(8, logAccount{101, id(4, 101), entryID{Index: 100, Term: 4}})
	save(4, 102, 40_000, 39_000) // That fills a file.
	expect(30_000, logAccount{40_000, id(4, 39_000), id(4, 30_000)})
	save(5, 40_001, 40_001, 40_001)
	expect(30_000, logAccount{40_001, id(5, 40_001), id(4, 30_000)})
}
