package snapshot

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestHeldCollectionLeavesTheStoreAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, repo, a := newActor(t)
		for seed := range uint64(4) {
			a.write("0", 0, 40, seed+1)
			a.save(t)
			time.Sleep(2 * time.Minute)
		}
		var calls atomic.Int64
		store.SetFault(func(_ blobtest.Op, apply func() error) error { calls.Add(1); return apply() })
		a.markUntidy()
		repo.GC.Hold(time.Now().Add(2 * sweepAfter))
		ctx, cancel := context.WithCancel(bg)
		defer cancel()
		go a.Collect(ctx, func() []uint64 { return nil })
		time.Sleep(2*sweepAfter - time.Second)
		held := calls.Load()
		if time.Sleep(10 * time.Second); held > 0 || calls.Load() == 0 {
			t.Errorf("%d calls while it was held, and %d in all", held, calls.Load())
		}
	})
}

func TestASlowListingPutsOffTheNextSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, repo, a := newActor(t)
		for _, took := range []time.Duration{50 * time.Millisecond, time.Second} {
			store.SetFault(func(_ blobtest.Op, apply func() error) error { time.Sleep(took); return apply() })
			must(t, repo.GC.Sweep(bg, a.id))
			if may := repo.GC.MaySweep(bg, time.Now()); may != (took < time.Second) {
				t.Errorf("after a listing of %v, whether another may follow: %v", took, may)
			}
		}
		if time.Sleep(time.Minute); !repo.GC.MaySweep(bg, time.Now()) {
			t.Error("none may a minute later")
		}
	})
}

// The groups of 48 store nodes allow a worker a sweep in 4.8 s. An instance ends every second.
func TestSweepsKeepUpWithInstancesThatEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, repo, a := newActor(t)
		store.Groups = 192
		ctx, cancel := context.WithCancel(bg)
		var sweeps sync.WaitGroup
		var waiting atomic.Int64
		for range 1800 {
			waiting.Add(1)
			sweeps.Go(func() {
				if repo.GC.SweepStrays(ctx, a.id, false) == nil {
					waiting.Add(-1)
				}
			})
			time.Sleep(time.Second)
		}
		if waiting.Load() > 900 {
			t.Errorf("%d of 1,800 sweeps still wait", waiting.Load())
		}
		cancel()
		sweeps.Wait()
	})
}
