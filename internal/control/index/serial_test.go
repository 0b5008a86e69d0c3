package index

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// A strainedStore is slow, and like a full one takes only writes with a condition. A call that is given up does nothing.
type strainedStore struct {
	blob.Store
	read, write time.Duration
}

func (s strainedStore) Get(ctx context.Context, key string) ([]byte, string, error) {
	if err := timers.Sleep(ctx, s.read); err != nil {
		return nil, "", err
	}
	return s.Store.Get(ctx, key)
}

func (s strainedStore) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	if cond == (blob.Condition{}) {
		return "", blob.ErrFull
	}
	if err := timers.Sleep(ctx, s.write); err != nil {
		return "", err
	}
	return s.Store.Put(ctx, key, data, cond)
}

// Run, Suspend, Resume, Rollback and Remove wait for that.
func TestASlowAndFullStoreTakesTheCount(t *testing.T) {
	for _, store := range []strainedStore{{read: 1500 * time.Millisecond, write: 1500 * time.Millisecond}, {write: 3 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			store.Store = blobtest.NewMemory()
			s := NewSerial(&Contents{})
			var mirror sync.WaitGroup
			mirror.Go(func() { s.Mirror(t.Context(), store) })
			t.Cleanup(mirror.Wait)
			for range 3 {
				for range 2 { // The second write just misses a swap.
					_ = s.Count([]Write{{}}, func([]Write) error { return nil })
					time.Sleep(store.read + time.Millisecond)
				}
				if err := s.AwaitStore(t.Context()); err != nil {
					t.Fatalf("with reads of %v and writes of %v: %v", store.read, store.write, err)
				}
			}
		})
	}
}
