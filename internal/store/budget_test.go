package store

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/trust"
)

// startScarce starts three nodes that have only so many bytes left once full is set.
func startScarce(t *testing.T, left uint64) (_ *cluster, full *atomic.Bool) {
	c, full := newCluster(t, 3), new(atomic.Bool)
	for i, n := range c.nodes {
		n.env.fs = scarceFS{n.disk, full, left}
		c.start(i)
	}
	c.waitReady()
	return c, full
}

func (c *cluster) metaSize(i int) int64 {
	return (&smallDisk{FS: c.nodes[i].disk}).size(path.Join(c.nodes[i].cfg.Dir, metaDir))
}

// replace puts an object in the place of any other, and so into the metadata.
func (c *cluster) replace(key string, data []byte) error {
	_, err := c.settled(0).Put(c.t.Context(), key, data, blob.Condition{ETag: "*"})
	return err
}

func TestSwapsStayWithinTheReserveOfAFullDisk(t *testing.T) {
	const left = blobdir.Reserve * 3 / 8 // What blobs leave at least.
	c, full := startScarce(t, left)
	for i := range 20 {
		c.put(0, fmt.Sprint("head", i), nil)
	}
	full.Store(true)
	for i := range 400 {
		c.eventually("swap", func() error { return c.replace(fmt.Sprint("head", i%20), content(i, 200_000)) })
		if size := c.metaSize(i % 3); size > left {
			t.Fatalf("after %d swaps, 4 MB of objects take %d MiB", i, size/mib)
		}
	}
}

func TestDeletedSmallObjectsGiveTheirRoomBack(t *testing.T) {
	c, full := startScarce(t, blobdir.Reserve)
	for i := range 40 {
		c.put(0, fmt.Sprint("key", i), nil)
		c.eventually("swap", func() error { return c.replace(fmt.Sprint("key", i), content(i, mib)) })
	}
	shrink := func(to int64) {
		t.Helper()
		c.eventually("give room back", func() error {
			if size := max(c.metaSize(0), c.metaSize(1), c.metaSize(2)); size > to {
				return fmt.Errorf("the metadata takes %d MiB", size/mib)
			}
			return nil
		})
	}
	full.Store(true)
	shrink(60 * mib)
	for i := range 40 {
		c.eventually("delete", func() error { return c.nodes[0].s3.Delete(t.Context(), fmt.Sprint("key", i)) })
	}
	shrink(20 * mib)
}

func TestConditionalPutsCannotTakeTheLastRoom(t *testing.T) {
	t.Parallel()
	c, full := startScarce(t, blobdir.Reserve/8)
	c.put(0, "head", content(1, 10_000))
	full.Store(true)
	n := 0
	c.eventually("refuse a new object", func() error {
		n++
		if _, err := c.nodes[0].s3.Put(t.Context(), fmt.Sprint("key", n), content(n, 10_000), blob.Condition{Absent: true}); !errors.Is(err, blob.ErrFull) {
			return errors.Join(errors.New("it is not refused for lack of room"), err)
		}
		return nil
	})
	if err := c.replace("head", content(2, mib)); !errors.Is(err, blob.ErrFull) {
		t.Errorf("a swap that grows: %v", err)
	}
	c.eventually("swap without growing", func() error { return c.replace("head", content(3, 10_000)) })
}

func TestANodeWithoutAnyRoomDropsDeletedBlobs(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var full atomic.Bool
	defer full.Store(false)
	c.nodes[2].env.fs = errorfs.Wrap(scarceFS{c.nodes[2].disk, &full, 0}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite) {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.each(c.start)
	c.put(0, "kept", content(1, blobdir.Small))
	c.put(0, "deleted", content(2, blobdir.Small))
	c.waitBlobs(2, 2)
	full.Store(true)
	c.eventually("delete", func() error { return c.nodes[0].s3.Delete(t.Context(), "deleted") })
	c.waitBlobs(1, 2)
}

func TestANodeThatMetadataHasFilledRejoinsOnceThatIsDeleted(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", restarted), func(t *testing.T) {
			t.Parallel()
			const count = leastGlut/mib + 4
			c := startCluster(t, 3)
			kept, n := c.fill(0, "kept", 6), c.nodes[2]
			for i := range count {
				c.put(0, fmt.Sprint("key", i), nil)
				c.eventually("swap", func() error { return c.replace(fmt.Sprint("key", i), content(i, mib)) })
			}
			c.waitReady()
			c.shutDown(2)
			var disk filler
			env := n.env
			env.fs, env.machine = disk.wrap(scarceFS{n.disk, &disk.full, 0}), func(string) trust.Machine { return n.host }
			must(0, must(openMeta(n.cfg, n.disk)).Close()) // That turns its logs into tables.
			disk.full.Store(restarted)
			ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
			defer cancel()
			ended := make(chan error, 1)
			go func() { ended <- run(ctx, n.cfg, env) }()
			if !restarted {
				c.waitState(Ready, 2)
				disk.full.Store(true)
			}
			for i := range count {
				c.eventually("delete", func() error { return c.nodes[0].s3.Delete(t.Context(), fmt.Sprint("key", i)) })
			}
			if err := <-ended; !errors.Is(err, errGlut) {
				t.Fatalf("the node ends with %v", err)
			}
			c.start(2)
			if c.waitReady(); c.metaSize(2) > leastGlut/2 {
				t.Errorf("its metadata takes %d MiB", c.metaSize(2)/mib)
			}
			c.expect(2, kept)
		})
	}
}
