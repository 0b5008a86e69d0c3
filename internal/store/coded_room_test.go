package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
)

func sized(size int64) func(*testNode) {
	return func(n *testNode) { n.env.fs = sizedFS{n.disk, n, size} }
}

func (c *codedCluster) expectRoom() {
	c.t.Helper()
	if _, _, _ = c.nodes[1].s3.Get(c.t.Context(), "absent"); c.nodes[1].s3.Room(c.t.Context()) >= blob.Scarce {
		c.t.Fatalf("with %d packs the store refuses new actors", len(c.objects))
	}
}

func (c *codedCluster) waitStranded() {
	c.t.Helper()
	c.eventually("warn", func() error {
		c.expectRoom()
		for _, i := range c.running() {
			if s, _ := c.status(i); strings.Contains(s.Warning, "have no node in their zone") {
				return nil
			}
		}
		return errors.New("no node does")
	})
}

// As copies, its packs would take more room than it has.
func TestReplacingOneOfNineNodesDoesNotFillTheStore(t *testing.T) {
	disks := sized(20 * mib)
	c := startCoded(t, 9, disks)
	c.putStripes(28, 2*mib)
	c.waitWhole(erasure.Narrow)
	for i := range c.nodes { // They have filled faster than the news of it travels.
		c.shutDown(i)
	}
	for _, i := range c.all()[1:] {
		c.start(i)
	}
	c.eventually("remove", func() error { return c.admin.Remove(t.Context(), c.nodes[1].cfg.PeerListen, c.nodes[0].cfg.Name) })
	c.waitStranded()
	c.waitReady()
	c.join(c.add(), disks)
	c.waitWhole(erasure.Narrow)
	c.expectRoom()
	c.expectAll()
}

func TestSmallFoundersDoNotCloseAStoreThatHasGrownLargeDisks(t *testing.T) {
	c := startCoded(t, 3, sized(28*mib), func(n *testNode) { n.cfg.Groups = 0 })
	for range 6 {
		c.join(c.add(), sized(200*mib))
	}
	c.waitReady()
	c.connect()
	for range 34 {
		c.putPack(4 * mib)
		c.expectRoom()
	}
	c.expectAll()
	c.expectRoom()
}
