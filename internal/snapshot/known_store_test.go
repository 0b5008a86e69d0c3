//go:build known

package snapshot

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// toldOnce is a store that gives every caller the same word on its room.
type toldOnce struct {
	*blobtest.Memory
	free int64
}

func (s toldOnce) Free(context.Context, time.Duration) int64 { return s.free }

// All of them ask for the room before any has sent a byte, or the store does not tell it.
func TestKnownActorsThatGrowAtOnceTakeTheLastRoom(t *testing.T) {
	const size = 70 * mib
	for name, free := range map[string]int64{"at once": size, "on another maker's store": blob.Unbounded} {
		store := blobtest.NewMemory()
		store.SetSize(size)
		repo := NewRepo(toldOnce{store, free})
		for i := range 3 {
			h, err := repo.Create(bg, fmt.Sprint("greedy", i), spec.Actor{}, Owner{"n1", "l1"})
			must(t, err)
			if err := resume(t, repo, h, model{}).grow(23); !errors.Is(err, ErrMargin) {
				must(t, err)
			}
		}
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
