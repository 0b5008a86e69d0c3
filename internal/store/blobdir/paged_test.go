package blobdir

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func paged(r Record) Record {
	padded := make([]byte, Paged(r.Size))
	copy(padded, r.Bytes)
	r.Bytes = padded
	return r
}

func TestADeletedShardGivesItsRoomBackWhileItsNeighboursLive(t *testing.T) {
	const count, size = 20, 200_000
	dir := t.TempDir()
	open := func() *Dir {
		s, err := Open(vfs.Default, dir, 2)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.Close)
		return s
	}
	check := func(s *Dir) {
		t.Helper()
		if err := s.Compact(t.Context(), Thrifty); err != nil {
			t.Fatal(err)
		}
		files, _ := filepath.Glob(dir + "/shards/*")
		var info syscall.Stat_t
		if len(files) != 1 || syscall.Stat(files[0], &info) != nil {
			t.Fatalf("the segments are %v", files)
		}
		want := count * 3 / 4 * Paged(size)
		for _, used := range []int64{s.Used(), info.Blocks * 512} {
			if used < want || used > want+size/2 {
				t.Errorf("%d bytes are in use, want %d", used, want)
			}
		}
		for n := range uint64(count) {
			var got []byte
			r := record(n, size)
			err := s.Shards().Read(r.Group, new(Whole(r.Extent)), collect(&got))
			if deleted := n%4 == 1; deleted != errors.Is(err, fs.ErrNotExist) || !deleted && !bytes.Equal(got, r.Frames()) {
				t.Errorf("shard %d has %d bytes: %v", n, len(got), err)
			}
		}
	}
	s := open()
	for n := range uint64(count) {
		r := paged(record(n, size))
		if err := s.Shards().Put(r, Upload); err != nil {
			t.Fatal(err)
		} else if n%4 == 1 {
			s.Shards().Remove(r.Group, r.Blob)
		}
	}
	check(s)
	check(open()) // As after a crash, the segment has no trailer.
	s.Close()
	check(open()) // The trailer lists the deleted shards too.
}
