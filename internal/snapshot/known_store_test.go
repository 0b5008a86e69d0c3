//go:build known

package snapshot

import (
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// S3 has no call that tells of room, and nobody has stated this bucket's size.
func TestKnownActorsTakeTheLastRoomOfAStoreOfUnknownSize(t *testing.T) {
	store := blobtest.NewMemory()
	store.SetSize(70 * mib)
	growThree(t, NewRepo(blob.Metered(unjudged{toldOnce{store, blob.Unbounded}})))
	if left := store.Free(bg, 0); left < 4*mib {
		t.Errorf("they leave %d bytes", left)
	}
}
