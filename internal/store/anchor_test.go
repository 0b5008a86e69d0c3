package store

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// Node 2 ends as a snapshot is made of node 0's volume. To the disks of nodes 0 and 2, what follows looks like an end of all three.
func TestASnapshotWhoseWitnessSawNoMoreLosesNothing(t *testing.T) {
	t.Parallel()
	for ending, end := range map[string]func(*cluster){
		"crash": func(c *cluster) { c.crash(rand.New(rand.NewPCG(1, 1)), 0, 2) },
		"stop":  func(c *cluster) { c.shutDown(2); c.shutDown(0) },
	} {
		for why, putBack := range map[string]func(now, then machine) machine{
			"this machine has seen it further on": func(now, _ machine) machine { return now },
			"this machine has no note of it":      func(now, _ machine) machine { now.fs = vfs.NewCrashableMem(); return now },
			"this machine was restarted":          func(_, then machine) machine { return then },
		} {
			t.Run(ending+", "+why, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 3)
				n := c.nodes[0]
				n.env.witnessTime = 0
				end(c)
				backup, then := c.copyDisk(0), n.host.restarted()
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

func TestAnAnchorThatCannotBeWrittenVouchesForNothing(t *testing.T) {
	t.Parallel()
	var disk filler
	a := newAnchor(machine{fs: disk.wrap(vfs.NewMem()), dir: "/anchors", boot: "first"}, 1, slog.New(slog.DiscardHandler))
	if a.doubt(5, false).Why != "" {
		t.Error("a disk of an earlier release is doubted")
	}
	for i, full := range []bool{false, true, false} {
		disk.full.Store(full)
		stamp := uint64(100 >> i)
		a.note(stamp)
		if a.keep(); (a.doubt(100, true).Why != "") != full || a.doubt(stamp-1, true).Why == "" {
			t.Errorf("on a disk that is full (%v), the doubts are %q and %q", full, a.doubt(100, true).Why, a.doubt(stamp-1, true).Why)
		}
	}
}

func mountVolume(t *testing.T, dir string) {
	if err := devnum.Guard(func() error { return unix.Mount("tmpfs", dir, "tmpfs", 0, "") }); err != nil {
		t.Skip("cannot mount: ", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
}

// The node's directory lies below the top of its volume, and it may write nowhere else, as in many containers.
func TestAVolumeThatCanBeSwappedDoesNotVouchForItself(t *testing.T) {
	t.Parallel()
	dir, system := t.TempDir(), t.TempDir()
	mountVolume(t, system)
	must(0, os.Mkdir(path.Join(system, anchorDir), 0o700))
	must(0, unix.Mount("", system, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	for _, given := range []bool{false, true} {
		if given {
			mountVolume(t, path.Join(system, anchorDir))
		}
		a := newAnchor(machineAmong(dir, path.Dir(dir), system), 1, slog.New(slog.DiscardHandler))
		a.note(7)
		a.keep()
		if a.close(); a.dir != path.Join(system, anchorDir) || (a.doubt(7, true).Why == "") != given {
			t.Errorf("with a place for anchors (%v), %+v has the doubt %q", given, a.machine, a.doubt(7, true).Why)
		}
	}
}

func TestAnAnchorLiesBesideAMountedDirectory(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	dir := path.Join(parent, "node")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	for _, mounted := range []bool{false, true} {
		if mounted {
			mountVolume(t, dir)
		}
		a := newAnchor(machineOf(dir), 1, slog.New(slog.DiscardHandler))
		a.note(7)
		a.keep()
		if a.close(); a.dir != path.Join(parent, anchorDir) || a.doubt(7, true).Why != "" || a.doubt(6, true).Why == "" {
			t.Errorf("mounted %v: %+v has the doubts %q and %q", mounted, a.machine, a.doubt(7, true).Why, a.doubt(6, true).Why)
		}
	}
}
