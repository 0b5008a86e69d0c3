package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/record"
)

// rewind gives a group the state that an earlier copy of the database has, as a crash can. Its log keeps the later entries, uncommitted.
func rewind(db, earlier *pebble.DB, group int) {
	space := []byte(catalog.SpaceOf(group))
	must(0, db.DeleteRange(space, record.After(space), nil))
	must(0, record.Scan(earlier, space, func(key, value []byte) error { return db.Set(slices.Concat(space, key), value, nil) }))
	var header []uint64
	key := append([]byte("h"), space[1:]...)
	must(record.Load(db, key, &header))
	header[3] = positionIn(db, group).Index // Its commit index.
	must(0, db.Set(key, record.Encode(header), nil))
}

func positionIn(db *pebble.DB, group int) (at groups.Position) {
	must(record.Load(db, catalog.SpaceOf(group).Position(), &at))
	return at
}

// putPacks gives every group large blobs.
func (c *cluster) putPacks() map[string][]byte {
	objects, keys := map[string][]byte{}, map[int]string{}
	for n := 0; len(keys) < 2*c.nodes[0].cfg.Groups; n++ {
		keys[blob.GroupOf(fmt.Sprint("stet/pack", n), 2*c.nodes[0].cfg.Groups)] = fmt.Sprint("pack", n)
	}
	for g, key := range keys {
		objects[key] = content(g, blobdir.Small)
		c.put(0, key, objects[key])
	}
	c.waitBlobs(3*len(objects), 0, 1, 2)
	return objects
}

// Node 0 would found the new groups again as it replays the splits, and could elect node 2 there.
func TestADiskFromBeforeASplitElectsNobodyWhoIsBehind(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.putPacks()
	backup, copies := c.copyDisk(0), refusal{under: "/node/data/tmp/"} // Without copies the parents keep their children's first states.
	c.each(func(i int) { copies.on(c.nodes[i]) })
	c.beginSplit(16)
	c.each(c.waitSplitsApplied)
	c.fill(2, "early", 30)
	c.shutDown(2)
	objects := c.commitWithoutNode2(60)
	c.nodes[0].setDisk(backup)
	copies.on(c.nodes[0])
	c.forgetSightings(1)
	c.forgetSightings(2)
	c.setCut(1, 2, true)
	c.each(c.start)
	c.waitJoined(0)
	c.fill(0, "late", 30)
	c.setCut(1, 2, false)
	copies.over.Store(true)
	c.waitReady()
	c.expect(2, objects)
}

// waitSplitsApplied waits until each of a node's first groups has split.
func (c *cluster) waitSplitsApplied(i int) {
	c.t.Helper()
	n := c.nodes[i]
	c.eventually("split", func() error {
		db, err := openMeta(n.cfg, c.copyDisk(i))
		if err != nil {
			return err
		}
		defer db.Close()
		for g := range n.cfg.Groups {
			if positionIn(db, g).Split.Groups == 0 {
				c.put(1, "sync", nil)
				return fmt.Errorf("group %d has not", g)
			}
		}
		return nil
	})
}

// The recovery itself commits those splits, and their new groups have seats on the lost disks.
func TestRebuildFromASurvivorWhoseLogsEndWithSplits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects, n := c.putPacks(), c.nodes[0]
	c.shutDown(0)
	earlier := must(openMeta(n.cfg, c.copyDisk(0)))
	defer earlier.Close()
	copies := refusal{under: "/node/data/tmp/"}
	c.each(func(i int) { copies.on(c.nodes[i]) })
	c.beginSplit(16)
	c.waitSplitsApplied(0)
	c.isolate(0)
	host, disk := restarted(n.host), c.copyDisk(0)
	c.each(c.wipe)
	db := must(openMeta(n.cfg, disk))
	for g := range n.cfg.Groups {
		if g != catalog.GroupOf(catalog.RosterKey, n.cfg.Groups) {
			rewind(db, earlier, g)
			child := []byte(catalog.SpaceOf(g + n.cfg.Groups))
			for _, child[0] = range []byte{child[0], 'h', 'l', 'f'} { // Its state, header, log and floor.
				must(0, db.DeleteRange(child, record.After(child), nil))
			}
		}
	}
	must(0, db.Close())
	n.setDisk(disk)
	n.host = host
	c.reconnect(0)
	c.each(c.start)
	c.recoverThrough(0)
	c.waitReady()
	c.expect(1, objects)
}
