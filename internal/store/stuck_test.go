package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/data"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/trust"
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

// hungFS returns a disk on which the chosen calls wait while hang is locked.
func hungFS(disk vfs.FS, hang *sync.RWMutex, chosen func(errorfs.Op) bool) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if chosen(op) {
			hang.RLock()
			defer hang.RUnlock()
		}
		return nil
	}))
}

// waitLead waits until one of these nodes leads its store's only group.
func (c *cluster) waitLead(nodes ...int) {
	c.t.Helper()
	admin := peer.NewClient(c.nodes[0].cfg.Identity.ClientTLS(pki.Store), nil)
	defer admin.Close()
	c.eventually("lead", func() error {
		for _, i := range nodes {
			var a trust.Account
			err := admin.Call(c.t.Context(), c.nodes[i].cfg.PeerListen, trust.AccountPath, struct{}{}, &a)
			if err != nil || a.Reports[0].Leader == a.Reports[0].Replica {
				return err
			}
		}
		return errors.New("another leads, or none")
	})
}

// Raft lets a leader have 16 MiB of entries that it has not applied.
func TestALeaderWhoseDiskIsStuckGivesWayAndComesBack(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"full", "hung"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			var disk filler
			var hang sync.RWMutex
			c.nodes[0].env.fs = hungFS(disk.wrap(c.nodes[0].disk), &hang, func(errorfs.Op) bool { return true })
			for i, n := range c.nodes {
				n.cfg.Groups = 1
				c.start(i)
			}
			c.waitReady()
			objects := c.fill(0, "before", 6)
			c.waitLead(0)
			mend := func() { disk.full.Store(false) }
			if fault == "full" {
				disk.full.Store(true)
			} else {
				hang.Lock()
				mend = sync.OnceFunc(hang.Unlock)
			}
			defer mend()

			c.put(1, "head", nil)
			for j := range 48 {
				objects["head"] = content(j, 512<<10)
				c.eventually("swap", func() error {
					_, err := c.nodes[1+j%2].s3.Put(t.Context(), "head", objects["head"], blob.Condition{ETag: "*"})
					return err
				})
			}
			c.waitReason(0, "full or stuck")
			c.nodes[2].cfg.Zone = "z" // It cannot save the roster that follows.
			c.shutDown(2)
			c.start(2)
			c.waitReady(1, 2)
			maps.Copy(objects, c.fill(0, "through it", 6))
			c.expect(0, objects)

			mend()
			c.waitReady()
			c.waitLead(0)
			c.shutDown(1)
			c.expect(0, objects)
		})
	}
}

func TestReadsGoOnWhileAllDisksAreFull(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var disks filler
	for i, n := range c.nodes {
		n.env.fs = disks.wrap(n.disk)
		c.start(i)
	}
	c.waitReady()
	want := content(1, 100_000)
	c.put(0, "pack", want)
	c.expect(0, map[string][]byte{"pack": want})
	disks.full.Store(true)
	defer disks.full.Store(false)
	for i := range c.nodes {
		c.eventually("get stuck", func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_ = c.nodes[i].s3.Delete(ctx, "other")
			if s := must(c.status(i)); !strings.Contains(s.Reason, "stuck") {
				return errors.New(s.Reason)
			}
			return nil
		})
	}
	got := make([]byte, len(want))
	c.eventually("read", func() error { return c.nodes[0].s3.ReadAt(blob.Immutable(t.Context()), "pack", got, 0) })
	if !bytes.Equal(got, want) {
		t.Error("wrong bytes")
	}
}

func TestALongStuckNodeIsRebuiltElsewhere(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	var hang sync.RWMutex
	c.nodes[3].env.fs = hangable(c.nodes[3].disk, &hang)
	for i, n := range c.nodes {
		n.env.awayAfter = 3 * time.Second
		c.start(i)
	}
	c.waitReady()
	hang.Lock()
	resume := sync.OnceFunc(hang.Unlock)
	defer resume()
	objects := c.fill(0, "key", 30)
	c.waitBlobs(3*20, 0, 1, 2)
	resume()
	c.waitReady()
	c.expect(3, objects)
}

// Its batch hangs, and more than all upload memory follows before anybody knows that the disk is stuck.
func TestCopiesForAHungDiskKeepNoUploadMemory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ through, size int }{"a peer's": {1, blobdir.Small / 2}, "its own": {0, blobdir.Small}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			var hang sync.RWMutex
			c.nodes[0].env.fs = hungFS(c.nodes[0].disk, &hang, func(op errorfs.Op) bool {
				return (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && strings.Contains(op.Path, dataDir)
			})
			for i, n := range c.nodes {
				n.env.uploadMemory = 8 << 20
				c.start(i)
			}
			c.waitReady()
			hang.Lock()
			defer hang.Unlock()
			var wg sync.WaitGroup
			for w := range 8 {
				wg.Go(func() {
					for j := range 4 {
						c.put(test.through, fmt.Sprint("pack", w), content(j, test.size))
					}
				})
			}
			wg.Wait()
		})
	}
}

func TestRepairsGoRoundADiskWhoseReadsHang(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var hang sync.RWMutex
	c.nodes[0].env.fs = hungFS(c.nodes[0].disk, &hang, func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, dataDir)
	})
	for i := range c.nodes {
		c.start(i)
	}
	c.waitReady()
	c.shutDown(2)
	c.fill(1, "key", 48)
	hang.Lock()
	defer hang.Unlock()
	c.start(2)
	c.waitReady(2)
}

// The upload begins while the hung disk is the only place for its second copy.
func TestAnUploadLeavesAHungDiskOnceAnotherNodeIsBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var hang sync.RWMutex
	var writes atomic.Int64
	c.nodes[0].env.fs = hungFS(c.nodes[0].disk, &hang, func(op errorfs.Op) bool {
		chosen := (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && strings.Contains(op.Path, dataDir)
		if chosen {
			writes.Add(1)
		}
		return chosen
	})
	for i := range c.nodes {
		c.start(i)
	}
	c.waitReady()
	c.shutDown(2)
	c.put(1, "elected", nil)
	hang.Lock()
	defer hang.Unlock()
	done := make(chan struct{})
	go func() {
		defer close(done)
		for writes.Load() == 0 && t.Context().Err() == nil {
			_, _ = c.nodes[1].s3.Put(t.Context(), "pack", content(1, data.MaxInline+1), blob.Condition{})
		}
	}()
	c.waitReason(0, "full or stuck")
	c.start(2)
	c.waitState(Ready, 2)
	select {
	case <-done:
	case <-time.After(patience / 3): // It would end by itself after half a minute or more.
		t.Error("the upload still waits for the hung disk")
	}
}

// A vote must be synced, which here takes longer than a group waits for a leader.
func TestSlowDisksElectALeaderInPlaceOfAStuckOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var hang sync.RWMutex
	var slow atomic.Bool
	for i, n := range c.nodes {
		n.cfg.Groups = 1
		n.env.fs = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow.Load() && op.Kind == errorfs.OpFileSyncData {
				time.Sleep(800 * time.Millisecond)
			}
			return nil
		}))
		if i == 0 {
			n.env.fs = hangable(n.disk, &hang)
		}
		c.start(i)
	}
	c.waitReady()
	c.waitLead(0)
	slow.Store(true)
	defer slow.Store(false)
	hang.Lock()
	defer hang.Unlock()
	c.put(1, "before", nil)
	c.waitReason(0, "full or stuck")
	c.waitLead(1, 2)
	c.put(1, "after", nil)
}
