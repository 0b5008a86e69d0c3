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

// S3 has no call that tells of room, and no way to ask that some be left.
func TestKnownActorsTakeTheLastRoomOfAnotherMakersStore(t *testing.T) {
	store := blobtest.NewMemory()
	store.SetSize(70 * mib)
	growThree(t, NewRepo(unjudged{toldOnce{store, blob.Unbounded}}))
	if left := store.Free(bg, 0); left < 4*mib {
		t.Errorf("they leave %d bytes", left)
	}
}
