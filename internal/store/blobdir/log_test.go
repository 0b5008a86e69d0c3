package blobdir

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/store/catalog"
)

type failer interface{ Fatalf(string, ...any) }

func record(n uint64, size int64) Record {
	r := Record{Group: int(n % 2), Extent: catalog.Extent{Blob: catalog.Ticket{Node: 1, Run: 2, N: n}, Size: size}, Bytes: make([]byte, HeaderSize+Framed(size))}
	if err := Fill(r.Bytes[HeaderSize:], r.Blob, 0, rand.NewChaCha8([32]byte{byte(n)})); err != nil {
		panic(err)
	}
	return r
}

func openMem(t failer, mem *vfs.MemFS, inject errorfs.InjectorFunc) *Dir {
	mem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40})
	var disk vfs.FS = mem
	if inject != nil {
		disk = errorfs.Wrap(mem, inject)
	}
	s, err := Open(disk, "/data", 2)
	if err != nil {
		t.Fatalf("open: %v", err)
	}
	return s
}

func read(s *Dir, r Record) error {
	var got []byte
	span := Whole(r.Extent)
	if err := s.Read(r.Group, &span, collect(&got)); err != nil || bytes.Equal(got, r.Bytes[HeaderSize:]) {
		return err
	}
	return errors.New("wrong bytes")
}

var always = Policy{Live: 1}

// Whatever fails or is cut off, an acknowledged blob stays, and any blob that the directory claims is whole.
func TestSegmentsKeepWhatTheyAcknowledge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mem, failIn := vfs.NewCrashableMem(), new(atomic.Int64)
		inject := func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				if failIn.Add(-1) == 0 {
					return syscall.EIO
				}
			}
			return nil
		}
		s := openMem(t, mem, inject)
		var all []Record
		kept := map[uint64]bool{}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				first := len(all)
				for _, size := range rapid.SliceOfN(rapid.Int64Range(1, 3*Block), 1, 3).Draw(t, "sizes") {
					all = append(all, record(uint64(len(all)), size))
				}
				err := s.Append(all[first:], Upload)
				for _, r := range all[first:] {
					kept[r.Blob.N] = err == nil
				}
			},
			"put a copy": func(t *rapid.T) {
				r := record(uint64(len(all)), rapid.Int64Range(1, 3*Block).Draw(t, "size"))
				all, kept[r.Blob.N] = append(all, r), s.PutCopy(paged(r), Upload) == nil
			},
			"remove": func(t *rapid.T) {
				n := rapid.Uint64Max(uint64(len(all))).Draw(t, "blob")
				_ = s.Remove(int(n%2), catalog.Ticket{Node: 1, Run: 2, N: n})
				delete(kept, n)
			},
			"compact": func(t *rapid.T) { _ = s.Compact(t.Context(), always) },
			"fail":    func(t *rapid.T) { failIn.Store(rapid.Int64Range(1, 8).Draw(t, "after")) },
			"restart": func(t *rapid.T) {
				if failIn.Store(0); rapid.Bool().Draw(t, "cleanly") {
					s.Close()
				}
				if percent := rapid.IntRange(-1, 100).Draw(t, "unsynced data kept"); percent >= 0 {
					mem = mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(uint64(percent), 0))})
				}
				s = openMem(t, mem, inject)
				for _, r := range all {
					kept[r.Blob.N] = kept[r.Blob.N] || s.Has(r.Group, r.Extent)
					if kept[r.Blob.N] && read(s, r) != nil {
						t.Fatalf("after a restart, blob %d: %v", r.Blob.N, read(s, r))
					}
				}
			},
		})
		failIn.Store(0)
		if err := s.Compact(t.Context(), always); err != nil {
			t.Fatal(err)
		}
		for _, r := range all {
			if err := read(s, r); kept[r.Blob.N] && err != nil {
				t.Fatalf("blob %d: %v", r.Blob.N, err)
			}
			_ = s.Remove(r.Group, r.Blob)
		}
		err := s.Compact(t.Context(), always)
		if used, _, _ := s.Room(); used != 0 || err != nil {
			t.Fatalf("without blobs it uses %d bytes: %v", used, err)
		}
	})
}

func TestAFlippedBitCostsOneBlobAtMost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mem := vfs.NewMem()
		s, all := openMem(t, mem, nil), []Record{record(0, 10), record(1, 100), record(2, 30)}
		if err := s.Append(all, Upload); err != nil {
			t.Fatal(err)
		}
		in, _ := s.log.find(0, all[0].Blob)
		if rapid.Bool().Draw(t, "sealed") {
			s.Close()
		}
		f, _ := mem.OpenReadWrite(s.log.path(in), vfs.WriteCategoryUnspecified)
		info, _ := f.Stat()
		b, at := []byte{0}, rapid.Int64Range(0, info.Size()-1).Draw(t, "at")
		_, _ = f.ReadAt(b, at)
		_, _ = f.WriteAt([]byte{b[0] ^ 1<<rapid.IntRange(0, 7).Draw(t, "bit")}, at)
		s, lost := openMem(t, mem, nil), 0
		for _, r := range all {
			if read(s, r) != nil {
				lost++
			}
		}
		if lost > 1 {
			t.Fatalf("%d blobs are lost", lost)
		}
	})
}

func TestBlobsStayReadableWhileTheyAreCopiedOut(t *testing.T) {
	s := openMem(t, vfs.NewMem(), nil)
	var writers sync.WaitGroup
	for w := range uint64(4) {
		writers.Go(func() {
			lasting := record(w<<32, 500)
			err := s.Append([]Record{lasting}, Upload)
			for n := uint64(1); n < 500 && err == nil; n++ {
				r := record(w<<32+n, 500)
				err = errors.Join(s.Append([]Record{r}, Upload), read(s, r), s.Remove(r.Group, r.Blob), read(s, lasting))
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	done := make(chan struct{})
	go func() { writers.Wait(); close(done) }()
	for {
		select {
		case <-done:
			return
		default:
			if err := s.Compact(t.Context(), always); err != nil {
				t.Error(err)
			}
		}
	}
}
