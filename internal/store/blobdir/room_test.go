package blobdir

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/store/catalog"
)

func TestAWriteInProgressHoldsItsRoom(t *testing.T) {
	for _, size := range []int64{Small / 2, Small} {
		disk := vfs.NewMem()
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: Reserve + 10*Small})
		s, err := Open(disk, "/data", 1)
		if err != nil {
			t.Fatal(err)
		}
		e, frames := sample(size)
		why, errCut := Purpose{Leave: 10*Small - size*3/2}, errors.New("cut")
		whole := func(emit func([]byte) error) error { return emit(bytes.Clone(frames)) }
		err = s.Write(0, e, why, func(emit func([]byte) error) error {
			if err := s.Write(0, e, why, whole); !errors.Is(err, catalog.ErrSpokenFor) {
				t.Errorf("a second blob of %d bytes: %v", size, err)
			}
			return errors.Join(emit(bytes.Clone(frames[:Frame])), errCut)
		})
		if _, free, _ := s.Room(); !errors.Is(err, errCut) || free != 10*Small {
			t.Errorf("a write of %d bytes ends with %v, and leaves %d", size, err, free)
		}
		if err := s.Write(0, e, why, whole); err != nil {
			t.Error(err)
		}
		s.Close()
	}
}
