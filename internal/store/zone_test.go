package store

import (
	"fmt"
	"maps"
	"testing"
	"time"
)

// The nodes learn their zones one restart at a time, and in the order that first put whole groups in one.
func TestAWholeZoneDownKeepsServing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 6)
	objects := c.fill(0, "early", 30)
	for i, n := range c.nodes {
		c.shutDown(i)
		n.cfg.Zone = fmt.Sprint("zone-", i/2)
		c.start(i)
		c.waitReady()
	}
	c.waitReady()
	for zone := range 3 {
		c.waitBlobs(20, 2*zone, 2*zone+1)
	}
	c.shutDown(0)
	c.shutDown(1)
	maps.Copy(objects, c.fill(2, "late", 30))
	c.expect(5, objects)
	c.start(0)
	c.start(1)
	c.waitBlobs(40, 0, 1)
}

func TestALongDeadZoneIsRebuiltInTheOthersUntilItReturns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	for i, n := range c.nodes {
		n.cfg.Zone, n.env.awayAfter = fmt.Sprint("zone-", i/2), 2*time.Second
		c.start(i)
	}
	c.waitReady()
	objects := c.fill(0, "key", 30)
	c.shutDown(4)
	c.shutDown(5)
	c.waitBlobs(3*20, 0, 1, 2, 3)
	c.start(4)
	c.start(5)
	for zone := range 3 {
		c.waitBlobs(20, 2*zone, 2*zone+1)
	}
	c.expect(4, objects)
}
