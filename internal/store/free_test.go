package store

import (
	"errors"
	"fmt"
	"path"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/data"
)

func TestAClientCanAskTheStoreToLeaveRoom(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.put(0, "first", nil)
	put := func(leave int64) error {
		_, err := c.nodes[0].s3.Put(t.Context(), "pack", content(1, 1<<20), blob.Condition{Leave: leave})
		return err
	}
	c.eventually("refuse, once the room is known", func() error {
		if err := put(blob.Unbounded); !errors.Is(err, blob.ErrFull) {
			return errors.Join(errors.New("the put is not refused for lack of room"), err)
		}
		return nil
	})
	c.eventually("take one that asks for little", func() error { return put(1) })
}

const mib = 1 << 20

// A smallDisk has room for so many bytes of blobs.
type smallDisk struct {
	vfs.FS
	room atomic.Int64
	// choosy has it fail the next large blob, and that one's repairs for as long as it is in refused.
	choosy  atomic.Bool
	refused sync.Map
	// unmendable has each repair fail before it has taken room.
	unmendable atomic.Bool
	// naming keeps a blob from being counted twice, or not at all, as it gets its name.
	naming sync.Mutex
}

func (d *smallDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if path.Base(dir) != dataDir {
		return d.FS.GetDiskUsage(dir)
	}
	if d.unmendable.Load() && strings.Contains(string(debug.Stack()), "(*Keeper).restore") {
		return vfs.DiskUsage{}, syscall.EIO
	}
	d.naming.Lock()
	defer d.naming.Unlock()
	return vfs.DiskUsage{AvailBytes: uint64(blobdir.Reserve + d.room.Load() - d.size(dir)), TotalBytes: 1 << 40}, nil
}

func (d *smallDisk) size(name string) (bytes int64) {
	if info, err := d.Stat(name); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := d.List(name) // It may have been deleted.
	for _, below := range names {
		bytes += d.size(path.Join(name, below))
	}
	return bytes
}

func (d *smallDisk) Rename(from, to string) error {
	if strings.Contains(to, "/"+dataDir+"/") && d.choosy.Swap(false) {
		d.refused.Store(to, true)
	}
	if _, refused := d.refused.Load(to); refused {
		return syscall.EIO
	}
	d.naming.Lock()
	defer d.naming.Unlock()
	return d.FS.Rename(from, to)
}

// startSmallCluster returns once each node tells of the room.
func startSmallCluster(t *testing.T, room int64) (*cluster, []*smallDisk) {
	c := newCluster(t, 3)
	var disks []*smallDisk
	for i, n := range c.nodes {
		disks = append(disks, &smallDisk{FS: n.disk})
		disks[i].room.Store(room)
		n.env.fs = disks[i]
		c.start(i)
	}
	c.waitReady()
	c.waitFree(room, 1)
	return c, disks
}

// waitFree waits until each node has told of that much room so many times running, less a little for checksums and the reserve.
func (c *cluster) waitFree(want int64, times int) {
	c.t.Helper()
	for i, n := range c.nodes {
		running := 0
		c.eventually(fmt.Sprint("the room that node ", i, " tells"), func() error {
			_, _, _ = n.s3.Get(c.t.Context(), "absent") // Any answer tells.
			if free := n.s3.Free(c.t.Context(), time.Hour); free > want || free < want-mib/2 {
				running = 0
				return fmt.Errorf("%d bytes, want %d", free, want)
			}
			if running++; running < times {
				return errors.New("it does not last")
			}
			return nil
		})
	}
}

func TestCopiesThatLagDoNotCountAsFreeRoom(t *testing.T) {
	t.Parallel()
	c, disks := startSmallCluster(t, 40*mib)
	for _, i := range []int{1, 2} {
		key := fmt.Sprint("lacked by ", i)
		disks[i].unmendable.Store(true)
		c.eventually("lose a third copy", func() error {
			disks[i].choosy.Store(true)
			_, err := c.nodes[0].s3.Put(t.Context(), key, content(i, 4*mib), blob.Condition{})
			if err == nil && disks[i].choosy.Load() {
				return errors.New("no copy has come")
			}
			return err
		})
	}
	disks[0].room.Add(-8 * mib) // So the others' room decides.
	c.waitFree(32*mib, 15)      // A copy holds its room for a moment before it fails.
	for _, d := range disks {
		d.choosy.Store(false)
		d.refused.Clear()
		d.unmendable.Store(false)
	}
	c.waitBlobs(6, c.all()...)
	c.waitFree(32*mib, 1)
}

// Each node has room for two, beside what they ask to leave. Were each to take another two, that would be six at most.
func TestUploadsThatArriveTogetherAreNotGivenTheSameRoom(t *testing.T) {
	t.Parallel()
	for _, size := range []int{blobdir.Small / 2, blobdir.Small} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			const room = 64 * mib
			c, _ := startSmallCluster(t, room)
			var uploads sync.WaitGroup
			var taken atomic.Int64
			data, cond := content(1, size), blob.Condition{Leave: room - int64(size)*5/2}
			for i := range 24 {
				uploads.Go(func() {
					if _, err := c.nodes[i%3].s3.Put(t.Context(), fmt.Sprint("pack", i), data, cond); err == nil {
						taken.Add(1)
					}
				})
			}
			if uploads.Wait(); taken.Load() > 6 {
				t.Errorf("%d are taken", taken.Load())
			}
		})
	}
}

func TestANodeThatHasJustLostItsRoomRefusesForAll(t *testing.T) {
	t.Parallel()
	c, disks := startSmallCluster(t, 4096*mib)
	put := func(i int) error {
		_, err := c.nodes[i].s3.Put(t.Context(), "pack", content(1, 2*data.MaxInline), blob.Condition{Leave: 2048 * mib})
		return err
	}
	c.eventually("refuse what two nodes have taken", func() error {
		disks[1].room.Store(16 * mib)
		defer disks[1].room.Store(4096 * mib)
		if err := put(0); !errors.Is(err, blob.ErrFull) {
			return errors.Join(errors.New("the put is not refused for lack of room"), err)
		}
		return nil
	})
	disks[1].room.Store(16 * mib)
	for i := range c.nodes {
		c.eventually("do without a disk that is known to be fuller", func() error { return put(i) })
	}
}

// Ten thousand pins make such a head. Repairs have taken all that they may.
func TestAFullStoreSwapsALargeHead(t *testing.T) {
	t.Parallel()
	c, disks := startSmallCluster(t, 64*mib)
	c.put(0, "head", content(0, 2*mib))
	for _, d := range disks {
		d.room.Store(-blobdir.Reserve / 2)
	}
	put := func(data []byte, swap bool) error {
		_, etag, err := c.nodes[0].s3.Get(t.Context(), "head")
		if !swap {
			etag = ""
		}
		if err == nil {
			_, err = c.nodes[0].s3.Put(t.Context(), "head", data, blob.Condition{ETag: etag})
		}
		return err
	}
	c.eventually("refuse a plain put", func() error {
		if err := put(content(1, 2*mib), false); !errors.Is(err, blob.ErrFull) {
			return errors.Join(errors.New("it is not refused for lack of room"), err)
		}
		return nil
	})
	next := content(2, 2*mib)
	c.eventually("swap", func() error { return put(next, true) })
	c.expect(1, map[string][]byte{"head": next})
}
