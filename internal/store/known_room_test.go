//go:build known

package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
)

const roomInObjects = 44

// startFourOfWhichThreeAreTooFew returns a store with more objects than one node has room for. Each node has three quarters of them.
func startFourOfWhichThreeAreTooFew(t *testing.T) *cluster {
	const groups, each = 12, 4
	c := newCluster(t, 4)
	for i, n := range c.nodes {
		n.cfg.Groups, n.env.awayAfter = groups, 4*time.Second
		n.env.fs = sizedFS{n.env.fs, n, roomInObjects * blobdir.Small}
		c.start(i)
	}
	c.waitReady()
	inGroup := map[int]int{}
	for n, stored := 0, 0; stored < groups*each; n++ {
		key := fmt.Sprint("filler/", n)
		if group := blob.GroupOf("stet/"+key, groups); inGroup[group] < each {
			inGroup[group]++
			stored++
			c.put(0, key, content(n, blobdir.Small))
		}
	}
	return c
}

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
