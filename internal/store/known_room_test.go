//go:build known

package store

import (
	"errors"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
)

func TestKnownARebuildTakesTheRoomOfCheckpoints(t *testing.T) {
	c := startFourOfWhichThreeAreTooFew(t)
	c.shutDown(3)
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		_, err := c.nodes[0].s3.Put(t.Context(), "pack", content(0, blobdir.Small), blob.Condition{})
		if errors.Is(err, blob.ErrFull) && len(c.blobs(0)) >= roomInObjects {
			t.Fatalf("the rebuild has left no room for a pack: %v", err)
		}
	}
}
