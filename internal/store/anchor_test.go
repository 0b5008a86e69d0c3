package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/trust"
)

// Node 2 ends as a snapshot is made of node 0's volume. To the disks of nodes 0 and 2, what follows looks like an end of all three.
func TestASnapshotWhoseWitnessSawNoMoreLosesNothing(t *testing.T) {
	t.Parallel()
	for ending, end := range map[string]func(*cluster){
		"crash": func(c *cluster) { c.crash(rand.New(rand.NewPCG(1, 1)), 0, 2) },
		"stop":  func(c *cluster) { c.shutDown(2); c.shutDown(0) },
	} {
		for why, putBack := range map[string]func(now, then trust.Machine) trust.Machine{
			"this machine has seen it further on": func(now, _ trust.Machine) trust.Machine { return now },
			"this machine has no note of it":      func(now, _ trust.Machine) trust.Machine { now.FS = vfs.NewCrashableMem(); return now },
			"this machine was restarted":          func(_, then trust.Machine) trust.Machine { return then },
		} {
			t.Run(ending+", "+why, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 3)
				n := c.nodes[0]
				n.env.witnessTime = 0
				end(c)
				backup, then := c.copyDisk(0), restarted(n.host)
				c.start(0)
				objects := c.fill(0, "acknowledged", 12)
				c.powerOff(rand.New(rand.NewPCG(1, 1)), 0, 1)
				n.setDisk(backup)
				n.host = putBack(n.host, then)
				c.start(0)
				c.start(2)
				c.waitReason(0, why)
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // They should elect nobody.
				defer cancel()
				if _, _, err := n.s3.Get(ctx, "acknowledged0"); errors.Is(err, blob.ErrNotFound) {
					t.Fatal("an object is said not to exist")
				}
				c.expectWitness(0, why, objects)
			})
		}
	}
}

// The snapshot is made after node 2 has last heard of node 0, which runs on.
func TestASnapshotOfARunningNodeLosesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.powerOff(rand.New(rand.NewPCG(1, 1)), 2)
	backup := c.copyDisk(0)
	objects := c.commitWithoutNode2(12)
	c.nodes[0].setDisk(backup)
	c.start(0)
	c.start(2)
	c.expectWitness(0, "this machine has seen it further on", objects)
}

func TestAMachineVouchesUntilItIsRestarted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	objects := c.fill(0, "key", 30)
	c.shutDown(3)
	c.shutDown(0)
	c.start(0)
	c.expect(0, objects)

	c.powerOff(rand.New(rand.NewPCG(1, 1)), 0)
	c.start(0)
	c.waitReason(0, "only store-3 can tell")
	c.start(3)
	c.expect(0, objects)
}

func TestAMemberWhoseReplicasHaveMovedIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for i, n := range c.nodes {
		n.env.awayAfter = 2 * time.Second
		c.start(i)
	}
	c.waitReady()
	objects := c.fill(0, "key", 30)
	c.shutDown(3)
	c.waitBlobs(3*20, 0, 1, 2)
	c.waitReady()
	c.powerOff(rand.New(rand.NewPCG(1, 1)), 0)
	c.start(0)
	c.expect(0, objects)
}

func TestAVolumeThatHasStayedMountedNeedsOnlyOnePeer(t *testing.T) {
	t.Parallel()
	for story, meanwhile := range map[string]func(*cluster){
		"only a new container": nil,
		"mounted again":        func(c *cluster) { c.nodes[0].host.Mount = "second" },
		"rebooted":             func(c *cluster) { c.nodes[0].host.Boot = "second" },
		"its anchor withdrawn": func(c *cluster) { must(0, c.nodes[0].host.FS.MkdirAll(c.nodes[0].host.Dir, 0o700)) },
		"its peer's too": func(c *cluster) {
			c.shutDown(1)
			c.nodes[1].host.FS = vfs.NewCrashableMem()
			c.start(1)
		},
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			for i, n := range c.nodes {
				n.host.Mount = "first"
				c.start(i)
			}
			c.waitReady()
			c.shutDown(2)
			objects := c.fill(0, "key", 6)
			c.shutDown(0)
			if c.nodes[0].host.FS = vfs.NewCrashableMem(); meanwhile != nil {
				meanwhile(c)
			}
			if c.start(0); meanwhile != nil {
				c.waitReason(0, "only store-2 can tell")
				c.expectNoAnswer(1, "key0")
				c.start(2)
			}
			c.expect(0, objects)
		})
	}
}

func TestARebootNeedsOnlyOneServingPeerWhereThereAreNoSnapshots(t *testing.T) {
	t.Parallel()
	for story, meanwhile := range map[string]func(*cluster){
		"only a reboot":        nil,
		"without the setting":  func(c *cluster) { c.nodes[0].cfg.NoSnapshots = false },
		"its anchor withdrawn": func(c *cluster) { c.nodes[0].host.FS = vfs.NewCrashableMem() },
		"its peer's too": func(c *cluster) {
			c.powerOff(rand.New(rand.NewPCG(1, 1)), 1)
			c.start(1)
		},
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			for i, n := range c.nodes {
				n.cfg.NoSnapshots = true
				c.start(i)
			}
			c.waitReady()
			c.shutDown(2)
			objects := c.fill(0, "key", 6)
			c.shutDown(0) // It syncs the anchor.
			c.start(0)
			c.waitJoined(0)
			c.powerOff(rand.New(rand.NewPCG(1, 1)), 0)
			if meanwhile != nil {
				meanwhile(c)
			}
			if c.start(0); meanwhile != nil {
				c.waitReason(0, "only store-2 can tell")
				c.expectNoAnswer(1, "key0")
				c.start(2)
			}
			c.expect(0, objects)
		})
	}
}

// The first new container ends before it has caught up with the writes that were under way.
func TestAVolumeStaysMountedThroughTwoContainers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.nodes[0].host.Mount = "first"
	c.each(c.start)
	c.waitReady()
	c.shutDown(2)
	objects, n := c.fill(0, "key", 6), c.nodes[0]
	c.isolate(0)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	var puts sync.WaitGroup
	for i := range 32 {
		puts.Go(func() { _, _ = c.nodes[1].s3.Put(ctx, fmt.Sprint("unanswered", i), nil, blob.Condition{}) })
	}
	puts.Wait()
	cutOff := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && path.Base(op.Path) == trust.MarkFile {
			c.isolate(0)
		}
		return nil
	})
	for _, disk := range []vfs.FS{errorfs.Wrap(n.disk, cutOff), n.disk} {
		c.shutDown(0)
		c.reconnect(0)
		n.env.fs, n.host.FS = disk, vfs.NewCrashableMem()
		c.start(0)
		c.waitJoined(0)
	}
	c.expect(0, objects)
}

// It runs alone: until they execute, its children hold the ports of nodes that other tests restart.
func TestABackupThatIsCopiedOverLaterFilesIsRefused(t *testing.T) {
	c, backup := startCluster(t, 3, onDisk), t.TempDir()
	n := c.nodes[0]
	c.shutDown(0)
	must(exec.Command("cp", "-a", n.cfg.Dir+"/.", backup).Output())
	c.start(0)
	objects := c.fill(0, "later", 3)
	c.shutDown(0)
	must(exec.Command("cp", "-a", backup+"/.", n.cfg.Dir).Output())
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := run(ctx, n.cfg, n.env); !errors.Is(err, trust.ErrOverlaid) {
		t.Fatalf("the node ends with %v", err)
	}
	must(0, os.Remove(path.Join(n.cfg.Dir, trust.MarkFile)))
	c.start(0)
	c.expect(0, objects)
}
