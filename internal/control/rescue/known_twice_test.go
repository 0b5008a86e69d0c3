//go:build known

package rescue_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/rescue"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// No controller tells the second recovery of the first.
func TestKnownAForgottenRecoverysNumbersAreUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := t.Context(), blobtest.NewMemory()
		repo := snapshot.NewRepo(store)
		must(repo.Create(ctx, "a", spec.Actor{Name: "a"}, snapshot.Owner{Node: "a", Lease: "1"}))
		backup, _, err := store.Get(ctx, "heads/a")
		var epochs [2]uint64
		for i := range epochs {
			time.Sleep(time.Hour)
			must(store.Put(ctx, "heads/a", must(backup, err), blob.Condition{}))
			must(rescue.Fence(ctx, store, func(string) bool { return true }, nil))
			epochs[i] = must(repo.Head(ctx, "a")).Epoch
		}
		if epochs[1] <= epochs[0] {
			t.Errorf("epoch %d follows %d", epochs[1], epochs[0])
		}
	})
}
