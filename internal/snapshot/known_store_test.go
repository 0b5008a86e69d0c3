//go:build known

package snapshot

import (
	"context"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// unjudged is a store that takes what a write has asked it to leave.
type unjudged struct{ toldOnce }

func (s unjudged) Put(ctx context.Context, key string, data []byte, cond blob.Condition) (string, error) {
	cond.Leave = 0
	return s.toldOnce.Put(ctx, key, data, cond)
}

// All their packs are judged before any has landed, or the store does not tell its room.
func TestKnownActorsThatGrowAtOnceTakeTheLastRoom(t *testing.T) {
	for name, free := range map[string]int64{"at once": 70 * mib, "on another maker's store": blob.Unbounded} {
		store := blobtest.NewMemory()
		store.SetSize(70 * mib)
		growThree(t, NewRepo(unjudged{toldOnce{store, free}}))
		if left := store.Free(bg, 0); left < 4*mib {
			t.Errorf("%s, they leave %d bytes", name, left)
		}
	}
}

// A fork that names no generation gets one of its own, so no relay can stand in for it.
func TestKnownForksOfManyGenerationsMakeALargeHead(t *testing.T) {
	const made, many = 200, 10_000
	store, repo, a := newActor(t)
	for range made {
		a.save(t)
		forkMany(t, repo, 1)
	}
	head, _, err := store.Get(bg, headPrefix+"a")
	if must(t, err); len(head)*many/made >= blob.MaxCarried {
		t.Errorf("%d forks make a head of %d bytes, so %d make one that a full store refuses", made, len(head), many)
	}
}
