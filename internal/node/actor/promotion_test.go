package actor

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestOnlyProvisionalCutsAreTakenWhileAPromotionsSwapWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := blobtest.NewMemory()
		repo := snapshot.NewRepo(store)
		head, err := repo.Heads.Create(t.Context(), "a", spec.Actor{Name: "a"}, heads.Owner{Node: "n", Lease: "l"})
		if err != nil {
			t.Fatal(err)
		}
		writer, _, err := repo.NewWriter(t.Context(), head)
		if err != nil {
			t.Fatal(err)
		}
		upload, err := writer.Upload(t.Context(), snapshot.Cut{At: time.Now()})
		if err != nil {
			t.Fatal(err)
		}
		in := (&Host{config: Config{Dir: t.TempDir()}}).newInstance(record{ID: "a"})
		in.volume = new(volume.Volume)
		in.writer.Store(writer)

		answer, result := make(chan struct{}), make(chan saved)
		store.SetFault(func(_ blobtest.Op, apply func() error) error { <-answer; return apply() })
		go func() { result <- in.swapPromotion(&promotion{upload: upload}, in.cutUntil) }()
		cuts := 0
		for _, provisional := range []bool{true, true, false} {
			in.provisional.Store(provisional)
			in.work <- func() { cuts++ }
			time.Sleep(time.Second)
		}
		if synctest.Wait(); cuts != 2 || len(in.work) != 1 {
			t.Errorf("%d cuts were taken, and %d wait", cuts, len(in.work))
		}
		close(answer)
		if r := <-result; r.err != nil || r.generation != 1 {
			t.Errorf("generation %d: %v", r.generation, r.err)
		}
	})
}
