package rescue_test

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/rescue"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// No controller tells the second recovery of the first. The backup may itself come after a recovery.
func TestAForgottenRecoverysNumbersAreNotUsedAgain(t *testing.T) {
	for _, year := range []int{2027, 2085} {
		for earlier := range 2 {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)))
				ctx, store := t.Context(), blobtest.NewMemory()
				repo := snapshot.NewRepo(store)
				fence := func() snapshot.Head {
					must(rescue.Fence(ctx, store, func(string) bool { return true }, nil))
					return must(repo.Head(ctx, "a"))
				}
				must(repo.Create(ctx, "a", spec.Actor{Name: "a"}, snapshot.Owner{Node: "a", Lease: "1"}))
				for range earlier {
					fence()
				}
				backup, _, err := store.Get(ctx, "heads/a")
				var heads [2]snapshot.Head
				for i := range heads {
					time.Sleep(time.Hour)
					must(store.Put(ctx, "heads/a", must(backup, err), blob.Condition{}))
					heads[i] = fence()
				}
				// In that hour the actor can have had a takeover each second, and a commit each millisecond.
				if a, b := heads[0], heads[1]; b.Epoch < a.Epoch+3600 || b.Used < a.Used+3600_000 || b.Epoch > math.MaxInt32 {
					t.Errorf("in %d, after %d recoveries, epoch %d follows %d, and generation %d follows %d", year, earlier, b.Epoch, a.Epoch, b.Used, a.Used)
				}
			})
		}
	}
}
