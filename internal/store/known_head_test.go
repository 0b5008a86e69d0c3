//go:build known

package store

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
)

// A head is that large with 100,000 forks of different generations.
func TestKnownAFullStoreRefusesAVeryLargeHead(t *testing.T) {
	c, disks := startSmallCluster(t, 256*mib)
	c.put(0, "head", content(0, 17*mib))
	for _, d := range disks {
		d.room.Store(-blobdir.Reserve / 2)
	}
	s3 := c.nodes[0].s3
	c.eventually("refuse a plain put", func() error {
		if _, err := s3.Put(t.Context(), "other", content(1, 2*mib), blob.Condition{}); !errors.Is(err, blob.ErrFull) {
			return errors.Join(errors.New("it is not refused for lack of room"), err)
		}
		return nil
	})
	_, etag, err := s3.Get(t.Context(), "head")
	if err == nil {
		_, err = s3.Put(t.Context(), "head", content(2, 17*mib), blob.Condition{ETag: etag})
	}
	if err != nil {
		t.Errorf("the swap gave %v", err)
	}
}
