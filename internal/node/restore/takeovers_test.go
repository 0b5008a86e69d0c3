package restore

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/edf"
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A narrowLink passes one pack at a time.
type narrowLink chan struct{}

func (l narrowLink) Enter(context.Context, int) (time.Duration, func(blob.Result), error) {
	l <- struct{}{}
	return 0, func(blob.Result) { <-l }, nil
}

func (narrowLink) PackSize() int { return 4 << 20 }

// uploadAll returns when each of some cuts has passed a link of 100 MiB/s. As in a packer, a pack is made once the last has its turn.
func uploadAll(t *testing.T, through func(blob.Link, uint64) blob.Link, cuts []uint64) []time.Duration {
	shared, began, took := make(narrowLink, 1), time.Now(), make([]time.Duration, len(cuts))
	var all sync.WaitGroup
	for i, bytes := range cuts {
		all.Go(func() {
			link := through(shared, bytes)
			var sending sync.WaitGroup
			for range bytes / uint64(link.PackSize()) {
				time.Sleep(5 * time.Millisecond)
				_, leave, err := link.Enter(t.Context(), link.PackSize())
				if err != nil {
					t.Error(err)
					return
				}
				sending.Go(func() {
					time.Sleep(40 * time.Millisecond)
					leave(blob.Answered)
				})
			}
			sending.Wait()
			took[i] = time.Since(began)
		})
	}
	all.Wait()
	return took
}

func TestSmallTakeoversGoFirstAndWasteNoBandwidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cuts := []uint64{1000 << 20, 1000 << 20, 1000 << 20}
		for i := range uint64(27) {
			cuts = append(cuts, (20+4*i)<<20)
		}
		even := uploadAll(t, func(link blob.Link, _ uint64) blob.Link { return link }, cuts)
		wave := NewWave()
		ordered := uploadAll(t, func(link blob.Link, bytes uint64) blob.Link { return wave.NewTakeover(link, bytes) }, cuts)
		slices.Sort(even)
		slices.Sort(ordered)
		t.Log("evenly:", even, "in order:", ordered)
		if median, last := len(cuts)/2, len(cuts)-1; ordered[median] > even[median]/2 || ordered[last] > even[last] {
			t.Error("the order gains too little, or costs bandwidth")
		}
	})
}

// occupyFeeders stands for the turns that large uploads get ahead of memory.
func occupyFeeders(w *Wave) {
	for w.feeders.TryAcquire(1) {
	}
}

func TestALargeUploadFeedsTheLinkWhileMemoryIsLoaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, order := NewWave(), make(chan string, 2)
		w.decoders = turns{Queue: edf.New(1), longest: time.Hour}
		busy := w.decoders.after(0)(t.Context())
		work := func(ctx context.Context, name string) {
			defer page.AwaitProcessor(ctx)()
			order <- name
		}
		go work(w.ranked(memoryDelay(hotMemory))(t.Context()), "memory")
		time.Sleep(time.Second)
		go work(w.NewTakeover(blob.Direct, 1<<30).Ranked(t.Context()), "upload")
		synctest.Wait()
		if busy(); <-order != "upload" {
			t.Error("the link stands idle behind memory")
		}
	})
}

func TestAnActorsMemoryGetsAProcessorBeforeATakeoversUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, order := NewWave(), make(chan string, 2)
		w.decoders.Queue = edf.New(1)
		occupyFeeders(w)
		busy := w.decoders.after(0)(t.Context())
		work := func(ctx context.Context, name string) {
			defer page.AwaitProcessor(ctx)()
			order <- name
		}
		go work(w.NewTakeover(blob.Direct, 1<<30).Ranked(t.Context()), "upload")
		synctest.Wait()
		go work(w.ranked(memoryDelay(0))(t.Context()), "memory")
		synctest.Wait()
		if busy(); <-order != "memory" {
			t.Error("the upload went first")
		}
	})
}

func TestASmallUploadWaitsNeitherForMemoryNorForALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, order := NewWave(), make(chan string, 64)
		w.decoders = turns{Queue: edf.New(1), longest: time.Hour}
		occupyFeeders(w)
		busy := w.decoders.after(0)(t.Context())
		work := func(ctx context.Context, name string) {
			defer page.AwaitProcessor(ctx)()
			order <- name
		}
		go work(w.ranked(memoryDelay(hotMemory))(t.Context()), "memory")
		time.Sleep(time.Second) // The lease ends.
		large := w.NewTakeover(blob.Direct, 1<<30).Ranked(t.Context())
		for range cap(order) - 2 {
			go work(large, "a large upload")
		}
		synctest.Wait()
		go work(w.NewTakeover(blob.Direct, 100<<20).Ranked(t.Context()), "small")
		synctest.Wait()
		busy()
		if first := <-order; first != "small" {
			t.Errorf("%s went first", first)
		}
	})
}

func TestAnUploadGoesAheadOfRoutineCutsAndCopies(t *testing.T) {
	w := NewWave()
	upload := w.NewTakeover(blob.Direct, 1<<30)
	if due := edf.Due(upload.Ranked(t.Context())); !due.IsZero() || w.Calm() {
		t.Errorf("it is encoded by %v, and the wave is calm: %v", due, w.Calm())
	}
	if upload.Done(); !w.Calm() {
		t.Error("the wave is not calm after it")
	}
}

func TestAnIdleActorsMemoryWaitsForNoUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := NewWave(), time.Now()
		defer w.NewTakeover(blob.Direct, 1<<30).Done()
		w.backfillTurn(t.Context())()
		if waited := time.Since(began); waited > 0 {
			t.Errorf("it has waited for %v", waited)
		}
	})
}
