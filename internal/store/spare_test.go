package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
)

const roomInObjects = 44

// An exactFS counts a blob from its first byte, as a real disk does, and not only once it has its name.
type exactFS struct{ sizedFS }

func (e exactFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := blobdir.Reserve + e.size
	dirs, _ := e.List("/node/data") // It may have none yet.
	slices.Sort(dirs)
	for _, dir := range slices.Backward(dirs) { // A blob that leaves tmp meanwhile is found in its group's.
		names, _ := e.List("/node/data/" + dir)
		for _, name := range names {
			if info, err := e.Stat("/node/data/" + dir + "/" + name); err == nil {
				free -= info.Size()
			}
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(free), TotalBytes: uint64(blobdir.Reserve + e.size)}, nil
}

// startFourOfWhichThreeAreTooFew returns a store with more objects than one node has room for. Each node has three quarters of them.
func startFourOfWhichThreeAreTooFew(t *testing.T) (_ *cluster, keys []string) {
	const groups, each = 12, 4
	c := newCluster(t, 4)
	for i, n := range c.nodes {
		n.cfg.Groups, n.env.awayAfter = groups, 4*time.Second
		n.env.fs = exactFS{sizedFS{n.env.fs, n, roomInObjects * blobdir.Small}}
		c.start(i)
	}
	c.waitReady()
	inGroup := map[int]int{}
	for n := 0; len(keys) < groups*each; n++ {
		key := fmt.Sprint("filler/", n)
		if group := blob.GroupOf("stet/"+key, groups); inGroup[group] < each {
			inGroup[group]++
			keys = append(keys, key)
			c.put(0, key, content(n, blobdir.Small))
		}
	}
	return c, keys
}

// waitRebuildHalted waits until each of the first three nodes has taken the one more object that leaves it 15% of its room, and says that this is free.
func (c *cluster) waitRebuildHalted() {
	const held = roomInObjects * 85 / 100
	c.waitBlobs(3*held, 0, 1, 2)
	for i := range 3 {
		c.eventually("the room that a node tells", func() error {
			_, _, _ = c.nodes[i].s3.Get(c.t.Context(), "absent") // Any answer tells.
			if s, err := c.status(i); err != nil || s.State == Ready {
				return fmt.Errorf("it lacks nothing: %w", err)
			}
			if free := c.nodes[i].s3.Free(c.t.Context(), time.Hour); free < 5*blobdir.Small {
				return fmt.Errorf("%d bytes", free)
			}
			return nil
		})
	}
}

func TestARebuildLeavesRoomForCheckpoints(t *testing.T) {
	t.Parallel()
	c, keys := startFourOfWhichThreeAreTooFew(t)
	c.shutDown(3)
	c.waitRebuildHalted()
	for i := range 4 {
		c.put(0, fmt.Sprint("pack/", i), content(i, blobdir.Small))
	}
	for _, key := range keys[:24] {
		c.eventually("delete", func() error { return c.nodes[0].s3.Delete(t.Context(), key) })
	}
	c.waitBlobs(3*(len(keys)-24+4), 0, 1, 2)
}

func TestARebuildTakesTheLastRoomOnceASecondNodeIsDown(t *testing.T) {
	t.Parallel()
	c, _ := startFourOfWhichThreeAreTooFew(t)
	c.shutDown(3)
	c.waitRebuildHalted()
	c.shutDown(2)
	c.eventually("copy what only one node has", func() error {
		if held := len(c.blobs(0)); held < roomInObjects {
			return fmt.Errorf("%d blobs", held)
		}
		return nil
	})
}
