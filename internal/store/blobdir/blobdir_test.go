package blobdir

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/store/catalog"
)

func sample(size int64) (catalog.Extent, []byte) {
	e := catalog.Extent{Blob: catalog.Ticket{Node: 1, Run: 2, N: 3}, Size: size}
	frames := make([]byte, Framed(size))
	if err := Fill(frames, e.Blob, 0, rand.NewChaCha8([32]byte{})); err != nil {
		panic(err)
	}
	return e, frames
}

func collect(into *[]byte) func([]byte) error {
	return func(frames []byte) error {
		*into = append(*into, frames...)
		return nil
	}
}

func TestVerifyStopsAtTheFirstBadBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e, frames := sample(rapid.Int64Range(1, 40*Block).Draw(t, "size"))
		at := rapid.IntRange(0, len(frames)-1).Draw(t, "at")
		bad := bytes.Clone(frames)
		if bad[at] ^= 1; rapid.Bool().Draw(t, "cut short") {
			bad = bad[:at]
		}
		var got []byte
		span := Whole(e)
		if err := span.Verify(bytes.NewReader(bad), collect(&got)); err == nil || span.First != int64(at/Frame) {
			t.Fatalf("stopped at block %d: %v", span.First, err)
		}
		if err := span.Verify(bytes.NewReader(frames[span.First*Frame:]), collect(&got)); err != nil || !bytes.Equal(got, frames) {
			t.Fatalf("another copy did not complete it: %v", err)
		}
	})
}

func TestBlockInTheWrongPlaceIsCorrupt(t *testing.T) {
	e, frames := sample(2 * Block)
	other := e
	other.Blob.N++
	for _, span := range []Span{Whole(other), {e, 1, 2}} {
		if err := span.Verify(bytes.NewReader(frames), collect(new([]byte))); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%+v: %v", span, err)
		}
	}
}

// The disk fills at each step of a write in turn, and then the power fails.
func TestWriteIsAllOrNothing(t *testing.T) {
	for _, size := range []int64{5*Block + 1, Small} {
		writeIsAllOrNothing(t, size)
	}
}

func writeIsAllOrNothing(t *testing.T, size int64) {
	e, frames := sample(size)
	for step, failed := 0, true; failed; step++ {
		mem := vfs.NewCrashableMem()
		mem.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40})
		left := -1
		s, err := Open(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				if left--; left == -1 {
					return syscall.ENOSPC
				}
			}
			return nil
		})), "/data", 1)
		if err != nil {
			t.Fatal(err)
		}
		left = step
		err = s.Write(0, e, Upload, func(emit func([]byte) error) error { return emit(bytes.Clone(frames)) })
		if failed = err != nil; failed && !errors.Is(err, catalog.ErrFull) {
			t.Errorf("step %d: %v", step, err)
		}
		for seed := range uint64(20) {
			after, err := Open(mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(5 * seed), RNG: rand.New(rand.NewPCG(seed, 0))}), "/data", 1)
			if err != nil {
				t.Fatal(err)
			}
			if span := Whole(e); !failed || after.Has(0, e) {
				if err := after.Read(0, &span, collect(new([]byte))); err != nil {
					t.Errorf("step %d, seed %d: %v", step, seed, err)
				}
			}
		}
	}
}
