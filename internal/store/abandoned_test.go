package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/store/rebuild"
)

// These tests bring back disks from a history that the operator has given up.

func (c *cluster) each(do func(i int)) {
	for i := range c.nodes {
		do(i)
	}
}

// backUp copies the disks of the store while it is stopped, and returns a function that stops it and puts them back.
func (c *cluster) backUp() (putBack func()) {
	var disks []*vfs.MemFS
	c.each(c.shutDown)
	c.each(func(i int) { disks = append(disks, c.copyDisk(i)) })
	c.each(c.start)
	return func() {
		c.each(c.shutDown)
		for i, disk := range disks {
			c.nodes[i].setDisk(disk)
		}
	}
}

func (c *cluster) recoverThrough(i int) {
	c.t.Helper()
	admin, _ := c.operator(i)
	var d rebuild.Damage
	c.eventually("find the damage", func() error {
		if d = c.rebuild(admin, i); len(d.Survivors) == 0 {
			return errors.New("there is none")
		}
		return nil
	})
	c.eventually("reopen", func() error { return admin.Reopen(c.t.Context(), c.nodes[i].cfg.Listen, d) })
	c.waitReady()
}

func TestAnOriginalDiskDoesNotRefuteARecoveredBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	putBack := c.backUp()
	for n := range 400 { // More syncs than the recovery makes.
		c.put(0, fmt.Sprint("abandoned", n), nil)
	}
	original := c.nodes[1].disk
	putBack()
	c.each(c.start)
	c.recoverThrough(0)
	objects := c.fill(0, "acknowledged", 6)
	c.shutDown(1)
	c.nodes[1].setDisk(original)
	c.start(1)
	c.waitReady()
	c.expect(1, objects)
}

func TestDisksThatWereWrittenOffServeNobody(t *testing.T) {
	t.Parallel()
	c, rng := startCluster(t, 3), rand.New(rand.NewPCG(1, 1))
	c.crash(rng, 0, 1)
	volumes := []*vfs.MemFS{c.nodes[0].disk, c.nodes[1].disk}
	for i := range volumes {
		c.wipe(i)
		c.start(i)
	}
	c.recoverThrough(2)
	objects := c.fill(2, "acknowledged", 6)
	c.each(c.shutDown)
	for i, volume := range volumes {
		c.nodes[i].setDisk(volume)
		c.start(i)
	}
	c.waitReason(0, "only store-2 can tell whether this disk is an old copy")
	c.expectNoAnswer(0, "acknowledged0")
	c.start(2)
	c.recoverThrough(2)
	c.expect(0, objects)
}

func TestANodeThatJoinedLaterDoesNotSpoilABackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "before", 12)
	putBack := c.backUp()
	later := c.add()
	c.start(later)
	c.waitReady()
	putBack()
	c.each(c.start)
	for i := range later {
		c.waitReason(i, "to go on from the copies, start store-3 on an empty directory")
	}
	c.wipe(later)
	c.start(later)
	c.recoverThrough(0)
	c.expect(later, objects)
}
