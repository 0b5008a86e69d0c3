package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A filler is something else that takes all the room on a disk.
type filler struct {
	full    atomic.Bool
	refused atomic.Int64 // writes
}

func (f *filler) wrap(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if f.full.Load() && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			f.refused.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestANodeStopsQuietlyWhileAWriteWaitsForRoom(t *testing.T) {
	t.Parallel()
	for _, stillFull := range []bool{false, true} {
		t.Run(fmt.Sprint("still full ", stillFull), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			var disk filler
			c.nodes[0].env.fs = disk.wrap(c.nodes[0].disk)
			for i := range c.nodes {
				c.start(i)
			}
			c.waitReady()
			objects := c.fill(0, "key", 6)
			disk.full.Store(true)
			c.put(1, "during", nil)
			c.eventually("wait for room", func() error {
				if disk.refused.Load() < 3 {
					return errors.New("no write waits")
				}
				return nil
			})
			disk.full.Store(stillFull)
			c.shutDown(0)
			disk.full.Store(false)
			c.start(0)
			c.waitReady()
			c.expect(0, objects)
		})
	}
}
