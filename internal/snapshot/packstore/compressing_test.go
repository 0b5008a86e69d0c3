package packstore

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/edf"
)

func TestFramesAreCompressedByTheirDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ps := &Store{compressors: edf.New(1)}
		ps.compressors.Acquire(t.Context(), time.Time{})
		var order []int
		var frames sync.WaitGroup
		for _, second := range []int{3, 1, 2} {
			ctx := edf.WithDue(t.Context(), func() time.Time { return time.Unix(int64(second), 0) })
			frames.Go(func() {
				if err := ps.Compressing(ctx, func() { order = append(order, second) }); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		ps.compressors.Release()
		if frames.Wait(); !slices.IsSorted(order) {
			t.Errorf("they went in the order %v", order)
		}
	})
}
