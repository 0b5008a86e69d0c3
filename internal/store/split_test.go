package store

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/data"
	"github.com/stet-run/stet/internal/store/roster"
)

// beginSplit restarts all nodes, which then double their groups until each has so many seats.
func (c *cluster) beginSplit(seats int) {
	for i, n := range c.nodes {
		c.shutDown(i)
		n.env.seats = seats
	}
	for i := range c.nodes {
		c.start(i)
	}
}

// A refusal keeps nodes from creating files under a path, until it is over.
type refusal struct {
	under string
	over  atomic.Bool
	count atomic.Int64
}

func (r *refusal) on(n *testNode) {
	n.env.fs = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !r.over.Load() && op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, r.under) {
			r.count.Add(1)
			return os.ErrDeadlineExceeded
		}
		return nil
	}))
}

// No node has copied a large blob to the new groups yet.
func TestRebuildDuringASplitKeepsWhatOnlyTheParentsHold(t *testing.T) {
	t.Parallel()
	c, objects := startCluster(t, 3), map[string][]byte{}
	for i := range 16 {
		key := fmt.Sprint("pack", i)
		objects[key] = content(i, blobdir.Small)
		c.put(0, key, objects[key])
	}
	c.waitBlobs(3*len(objects), 0, 1, 2)
	copies := refusal{under: "/node/data/tmp/"}
	copies.on(c.nodes[0])
	c.beginSplit(16)
	c.waitCount(&copies.count, int64(len(objects)))
	c.wipe(1)
	c.wipe(2)
	for _, i := range []int{1, 2} {
		copies.on(c.nodes[i])
		c.start(i)
	}
	admin, _ := c.operator(0)
	d := c.rebuild(admin, 0)
	if len(d.Dropped) > 0 {
		t.Fatalf("the rebuild deleted %v", d.Dropped)
	}
	copies.over.Store(true)
	c.eventually("reopen", func() error { return admin.Reopen(t.Context(), c.nodes[0].cfg.Listen, d) })
	c.waitReady()
	c.shutDown(0)
	c.expect(1, objects)
}

// The survivor was away when the groups split. It has since applied that, and has taken its seats in the new groups empty.
func TestRebuildFoundsAGroupThatOnlyItsParentHas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "key", 60)
	c.waitBlobs(3*40, 0, 1, 2)
	n := c.nodes[0]
	hang, release := context.WithCancel(t.Context())
	defer release()
	n.env.fs = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpMkdirAll && op.Path == "/node/data/8" {
			<-hang.Done()
		}
		return nil
	}))
	c.beginSplit(16)
	c.eventually("copy to the new groups", func() error {
		if got := len(c.blobs(1)); got <= 40 {
			return fmt.Errorf("%d blobs", got)
		}
		return nil
	})
	c.isolate(0)
	host, disk := restarted(n.host), c.copyDisk(0)
	release()
	c.shutDown(0)
	n.setDisk(disk)
	n.host = host
	snapshots := refusal{under: "/node/" + incomingDir}
	snapshots.on(n)
	c.reconnect(0)
	c.start(0)
	c.waitCount(&snapshots.count, 8)
	c.wipe(1)
	c.wipe(2)
	snapshots.over.Store(true)
	c.start(1)
	c.start(2)
	admin, _ := c.operator(0)
	d := c.rebuild(admin, 0)
	c.eventually("reopen", func() error { return admin.Reopen(t.Context(), c.nodes[0].cfg.Listen, d) })
	c.waitReady()
	c.shutDown(0)
	c.expect(1, objects)
}

// A child's blobs take twice their room until its parent has deleted them.
func TestGroupsOfAFullNodeSplitInTurn(t *testing.T) {
	t.Parallel()
	const groups, each = 3, 4
	c := newCluster(t, 3)
	for i, n := range c.nodes {
		n.cfg.Groups, n.env.fs = groups, sizedFS{n.disk, n, 3 * groups * each * blobdir.Small}
		c.start(i)
	}
	c.waitReady()
	objects, inGroup := map[string][]byte{}, map[int]int{}
	for n := 0; len(objects) < 2*groups*each; n++ {
		key := fmt.Sprint("pack", n)
		if group := blob.GroupOf("stet/"+key, 2*groups); inGroup[group] < each {
			inGroup[group]++
			objects[key] = content(n, blobdir.Small)
			c.put(0, key, objects[key])
		}
	}
	c.waitBlobs(3*len(objects), 0, 1, 2)
	c.beginSplit(2 * groups)
	c.waitGroups(0, 2*groups)
	dir := c.nodes[0].blobs.Load()
	c.eventually("split", func() (err error) {
		all := 0
		for g := 2*groups - 1; g >= 0; g-- { // Children only grow and parents only shrink, so this order never counts too many.
			got := len(must(dir.List(g)))
			if all += got; got != each {
				err = fmt.Errorf("group %d has %d blobs", g, got)
			}
		}
		if all > len(objects)+each {
			t.Fatalf("%d blobs have become %d", len(objects), all)
		}
		return err
	})
	c.expect(0, objects)
}

// The first node is away from before two doublings. Only one that has no replica yet remembers those.
func TestRebuildFromASurvivorThatHasMissedWholeSplits(t *testing.T) {
	t.Parallel()
	t.Run("no snapshot lands", func(t *testing.T) { missWholeSplits(t, 0) })
	t.Run("one snapshot lands", func(t *testing.T) { missWholeSplits(t, 1) })
}

func missWholeSplits(t *testing.T, landing int64) {
	t.Parallel()
	c := newCluster(t, 4)
	for i, n := range c.nodes {
		n.cfg.Groups = 1
		c.start(i)
	}
	c.waitReady()
	objects := c.fill(0, "key", 30)
	c.waitBlobs(20, 0)
	c.waitReady()
	c.shutDown(0)
	for i := 1; i < 4; i++ {
		c.shutDown(i)
		c.nodes[i].env.seats = 3
		soonAway(c.nodes[i])
		c.start(i)
	}
	c.waitGroups(1, 4)
	c.waitSplit(objects, 4)
	var snapshots refusal
	var landed atomic.Int64
	late := c.nodes[c.add()]
	late.env.fs = errorfs.Wrap(late.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case snapshots.over.Load() || op.Kind != errorfs.OpCreate || !strings.HasPrefix(op.Path, "/node/"+incomingDir):
		case strings.Contains(string(debug.Stack()), "(*Host).ingest"): // Only its caller tells the note of a landing from a snapshot.
			landed.Add(1)
		case snapshots.count.Add(1) > landing:
			return os.ErrDeadlineExceeded
		}
		return nil
	}))
	c.start(4)
	c.waitCount(&snapshots.count, landing+1)
	c.waitCount(&landed, landing)
	for i := 1; i < 4; i++ {
		c.wipe(i)
	}
	for i := range 4 {
		c.nodes[i].env.awayAfter, c.nodes[i].env.seats = patience, 0 // Five nodes would double the groups once more.
		c.start(i)
	}
	c.waitReason(4, "silent") // By then it has refused the last snapshot of a lost disk.
	snapshots.over.Store(true)
	admin, _ := c.operator(4)
	c.eventually("assess", func() error { // It depends on the group that has landed whether both survivors can be kept.
		_, err := admin.Assess(t.Context(), late.cfg.Listen)
		if landing > 0 && strings.Contains(fmt.Sprint(err), "store-0 has its keys from before a split: to go on from those, start store-4 on") {
			c.wipe(4)
			c.start(4)
		}
		return err
	})
	d := c.rebuild(admin, 4)
	if landing == 0 && len(d.Unborn) != 3 || len(d.Dropped) > 0 || !d.Covers("stet", "key0") {
		t.Fatalf("the damage is %+v", d)
	}
	c.eventually("reopen", func() error { return admin.Reopen(t.Context(), c.nodes[4].cfg.Listen, d) })
	defer c.keepReading(4, "key", objects)()
	c.waitSplit(objects, 4)
	c.waitReady()
	c.expect(1, objects)
}

// waitSplit waits until the nodes that run have three copies of each large object, all under its own of so many groups.
func (c *cluster) waitSplit(objects map[string][]byte, groups int) {
	c.t.Helper()
	want := map[string]int{}
	for key, value := range objects {
		if len(value) > data.MaxInline {
			want[fmt.Sprint("/node/data/", blob.GroupOf("stet/"+key, groups))] += roster.Copies
		}
	}
	c.eventually("finish the split", func() error {
		got := map[string]int{}
		for i, n := range c.nodes {
			if n.stop != nil {
				for _, name := range c.blobs(i) {
					got[path.Dir(name)]++
				}
			}
		}
		if !maps.Equal(got, want) {
			return fmt.Errorf("the groups have %v blobs, want %v", got, want)
		}
		return nil
	})
}

// No node may repair anything, and one lacks blobs. Each has room for two large ones in all of its reserve.
func TestGroupsSplitOnNodesThatHaveNoRoom(t *testing.T) {
	t.Parallel()
	c, objects := newCluster(t, 3), map[string][]byte{}
	for i, n := range c.nodes {
		n.cfg.Groups = 1
		c.start(i)
	}
	c.waitReady()
	for i := range 32 {
		key := fmt.Sprint("pack", i)
		objects[key] = content(i, blobdir.Small>>(i%2))
		c.put(0, key, objects[key])
	}
	c.waitBlobs(3*32, 0, 1, 2)
	c.shutDown(2)
	maps.Copy(objects, c.fill(0, "late", 12))
	for _, n := range c.nodes {
		n.env.fs = sizedFS{n.disk, n, n.blobs.Load().Used() - blobdir.Reserve*5/8 + 2*blobdir.Small}
	}
	c.beginSplit(4) // The second doubling waits for the end of the first.
	defer c.keepReading(0, "", objects)()
	c.waitGroups(0, 4)
	c.expect(2, objects)
}
