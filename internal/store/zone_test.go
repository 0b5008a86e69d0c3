package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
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

func TestAStripeThatWasPlannedBeforeAChangeOfZonesIsSpreadOut(t *testing.T) {
	const late = 11
	c := startCoded(t, 12, func(n *testNode) {
		if n.env.pace.Orphan = time.Hour; n.cfg.Name == fmt.Sprint("store-", late) {
			n.cfg.Zone = ""
		}
	})
	var crowded *manualUpload
	for n := 0; crowded == nil; n++ {
		before := c.shardsOn(c.zone(2)...)
		u := c.plan(erasure.Narrow, fmt.Sprint("pack", n), content(n, packSize)).send(erasure.Narrow.Shards())
		if c.shardsOn(c.zone(2)...)-before > erasure.Narrow.PerZone() {
			crowded = u
		}
	}
	c.shutDown(late)
	c.join(late)
	c.waitReady()
	c.waitReady() // Each leader has now looked at the new zones.
	c.eventually("finish", func() error { return crowded.finish(0) })
	c.eventually("move a shard", func() error {
		if now := c.layoutOf(crowded.key).Nodes; len(now) == 0 || slices.Equal(now, crowded.layout.Nodes[:len(now)]) {
			return errors.New("four are in one zone")
		}
		return nil
	})
}

func TestAMemberIsFoundAwayAfterAboutTenMinutes(t *testing.T) {
	env := production()
	if latest := env.awayAfter + env.awayPoll(); latest.Round(time.Minute) != 10*time.Minute {
		t.Errorf("it can take %v", latest)
	}
}
