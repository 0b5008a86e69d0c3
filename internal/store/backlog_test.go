package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
)

// The node's first sync of shards ends only once it has written all that it lacks.
func TestANodeRebuildsItsShardsWithoutWaitingForEachSync(t *testing.T) {
	const backlog = 20
	c := startCoded(t, 9)
	for i := range backlog {
		key := fmt.Sprint("pack-", i)
		c.objects[key] = content(i, packSize)
		c.uploadAs(erasure.Narrow, key, c.objects[key])
	}
	c.waitWhole(erasure.Narrow)
	var written atomic.Int64
	all, n := make(chan struct{}), c.nodes[4]
	c.shutDown(4)
	n.env.fs = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case !strings.Contains(op.Path, "/shards/"):
		case op.Kind == errorfs.OpFileWriteAt && written.Add(1) == backlog:
			close(all)
		case op.Kind == errorfs.OpFileSyncData:
			select {
			case <-all:
			case <-t.Context().Done():
			}
		}
		return nil
	}))
	c.eraseShards(4)
	c.start(4)
	c.waitWhole(erasure.Narrow)
	c.expectAll()
}
