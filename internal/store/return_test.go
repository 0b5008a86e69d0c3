package store

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

// waitReason waits until a node gives a reason with these words for not being ready.
func (c *cluster) waitReason(i int, words string) {
	c.t.Helper()
	c.eventually(fmt.Sprintf("node %d does not say %q", i, words), func() error {
		s, err := c.status(i)
		if err == nil && !strings.Contains(s.Reason, words) {
			err = fmt.Errorf("%s: %s", s.State, s.Reason)
		}
		return err
	})
}

// apartFromRoster returns so many nodes of one group, without which the roster's group keeps its quorum.
func (c *cluster) apartFromRoster(count int) (nodes []int) {
	var members []roster.Member
	for _, n := range c.nodes {
		members = append(members, roster.Member{Name: n.cfg.Name})
	}
	placement := roster.Found(0, members, c.nodes[0].cfg.Groups).Placement
	needed := placement[catalog.GroupOf(catalog.RosterKey, len(placement))][1:]
	for _, holders := range placement {
		nodes = slices.DeleteFunc(c.all(), func(i int) bool {
			return !slices.Contains(holders, members[i].Name) || slices.Contains(needed, members[i].Name)
		})
		if len(nodes) >= count {
			return nodes[:count]
		}
	}
	c.t.Fatal("there is no such group")
	return nil
}

// Nodes start once on empty directories, as when their volumes are not mounted.
func TestDisksThatAGroupNeedsKeepTheirPlace(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ down, empty int }{{2, 1}, {2, 2}, {3, 3}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 6)
			objects := c.fill(0, "key", 24)
			away, disks := c.apartFromRoster(test.down), map[int]*vfs.MemFS{}
			for _, i := range away {
				c.shutDown(i)
				disks[i] = c.nodes[i].disk
			}
			for _, i := range away[:test.empty] {
				c.wipe(i)
				c.start(i)
			}
			for _, i := range away[:test.empty] {
				c.waitReason(i, "cannot do without this node's earlier disk")
			}
			for _, i := range away {
				c.shutDown(i)
			}
			var log syncBuffer
			for _, i := range away {
				c.nodes[i].setDisk(disks[i])
				c.nodes[i].cfg.Log = log.logger()
				c.start(i)
			}
			c.waitReady()
			c.expect(away[0], objects)
			if strings.Contains(log.String(), "aside") {
				t.Errorf("a disk was not trusted:\n%s", log.String())
			}
		})
	}
}

func TestMetadataThatWasSetAsideOutlivesLaterOnes(t *testing.T) {
	t.Parallel()
	cfg, disk := Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}, vfs.Default
	for life := range 3 {
		db := must(openMeta(cfg, disk))
		mark := must(disk.Create(fmt.Sprint(cfg.Dir, "/meta/life", life), ""))
		if err := errors.Join(mark.Close(), db.Close(), setAside(disk, cfg.Dir)); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"/meta.old/life0", "/meta.old/meta.old/life2"} {
		if _, err := disk.Stat(cfg.Dir + name); err != nil {
			t.Error(err)
		}
	}
}

// startPolite starts three nodes, none of which stops before the others have taken note, or tires of waiting for a witness.
func startPolite(t *testing.T, options ...func(*cluster)) *cluster {
	c := newCluster(t, 3, options...)
	for i, n := range c.nodes {
		n.env.farewellTime, n.env.witnessTime = patience, time.Hour
		c.start(i)
	}
	c.waitReady()
	return c
}

func (c *cluster) copyDisk(i int) *vfs.MemFS {
	return c.nodes[i].disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

// commitWithoutNode2 writes objects that only nodes 0 and 1 have, and stops those.
func (c *cluster) commitWithoutNode2(count int) map[string][]byte {
	c.t.Helper()
	objects := c.fill(0, "after", count)
	c.shutDown(0)
	c.shutDown(1)
	return objects
}

// expectWitness sees a node wait for node 1, starts that, and finds the objects through every node.
func (c *cluster) expectWitness(waits int, why string, objects map[string][]byte) {
	c.t.Helper()
	c.waitReason(waits, "only store-1 can tell whether this disk is an old copy: "+why)
	c.start(1)
	c.waitReady()
	for i := range c.nodes {
		c.expect(i, objects)
	}
}

// Nodes 0 and 1 commit without node 2. Node 0 then comes back from a copy, and only node 2 is there to ask.
func TestAnOldDiskWaitsForAWitness(t *testing.T) {
	t.Parallel()
	c := startPolite(t)
	c.shutDown(2)
	objects := c.fill(0, "before", 6)
	host, backup := restarted(c.nodes[0].host), c.copyDisk(0)
	maps.Copy(objects, c.commitWithoutNode2(24))
	c.nodes[0].host = host // The anchor is no help.
	c.nodes[0].setDisk(backup)
	c.start(2)
	for range 2 { // A stop in good order does not make it any newer.
		c.shutDown(0)
		c.start(0)
		c.waitReason(0, "only store-1 can tell")
	}
	c.expectWitness(0, "", objects)
}

// Nothing is written between the copy and node 2's stop.
func TestANodeThatStopsIsAWitnessOfEarlierCopies(t *testing.T) {
	t.Parallel()
	c := startPolite(t)
	backup := c.copyDisk(0)
	c.shutDown(2)
	objects := c.commitWithoutNode2(24)
	c.nodes[0].setDisk(backup)
	c.start(2)
	c.waitReason(2, "can tell")
	c.start(0)
	c.eventually("set the copy aside", func() error {
		if !hasAside(backup, "/node") {
			return errors.New("it is in use")
		}
		return nil
	})
	c.start(1)
	c.waitReady()
	c.expect(0, objects)
}

// Node 2 stops before or after the copy is made. In the second order it vouches for the copy, and has seen no more.
func TestFilesThatWereCopiedBackWaitForAWitness(t *testing.T) {
	t.Parallel()
	for name, stops := range map[string][2]int{"before": {2, 0}, "after": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startPolite(t, onDisk)
			for _, n := range c.nodes {
				n.env.witnessTime = 0
			}
			c.shutDown(stops[0])
			c.shutDown(stops[1])
			backup := t.TempDir()
			if err := os.CopyFS(backup, os.DirFS(c.nodes[0].cfg.Dir)); err != nil {
				t.Fatal(err)
			}
			c.start(0)
			objects := c.commitWithoutNode2(6)
			c.nodes[0].cfg.Dir = backup
			defer c.shutDown(0)
			c.start(2)
			c.start(0)
			c.expectWitness(0, "its files were copied", objects)
		})
	}
}

// Node 2 crashes as node 0's files are copied, and so vouches for the copy.
func TestFilesThatWereCopiedAfterACrashWaitForAllMembers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	rng := rand.New(rand.NewPCG(1, 1))
	c.crash(rng, 0, 2)
	backup := vfs.NewCrashableMem()
	must(vfs.Clone(c.nodes[0].disk, backup, "/node", "/node"))
	c.start(0)
	objects := c.fill(0, "acknowledged", 12)
	c.powerOff(rng, 0, 1)
	c.nodes[0].setDisk(backup)
	c.start(2)
	c.start(0)
	c.expectWitness(0, "its files were copied", objects)
}

// Node 2 never returns from a crash of all. Node 0 stops as soon as it has started, and node 1 crashes again.
func TestAPeerThatHasNotAnsweredSinceTheStartIsNoWitness(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	rng := rand.New(rand.NewPCG(1, 1))
	objects := c.fill(0, "key", 3)
	c.crash(rng, c.all()...)
	c.start(0)
	c.start(1)
	c.expect(0, objects)
	c.shutDown(0)
	c.crash(rng, 1)
	c.start(0)
	c.start(1)
	c.expect(1, objects)
}

// All nodes end on machines that stay up, and one never returns.
func TestAnyTwoNodesServeAfterAllHaveEnded(t *testing.T) {
	t.Parallel()
	inTurn := func(c *cluster) {
		for i := range c.nodes {
			c.shutDown(i)
		}
	}
	for name, test := range map[string]struct {
		end  func(*cluster)
		lost int
	}{
		"stopped, without the last":   {inTurn, 2},
		"stopped, without the second": {inTurn, 1},
		"crashed":                     {func(c *cluster) { c.crash(rand.New(rand.NewPCG(1, 1)), c.all()...) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			objects := c.fill(0, "before", 6)
			for _, n := range c.nodes {
				n.env.witnessTime = time.Second
			}
			test.end(c)
			other := 3 - test.lost
			c.start(0)
			c.start(other)
			maps.Copy(objects, c.fill(0, "after", 6))
			for _, i := range []int{0, other} { // a rolling restart of those that are left
				c.shutDown(i)
				c.start(i)
				c.expect(i, objects)
			}
		})
	}
}

func TestAWitnessThatIsLostIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	t.Run("crash", func(t *testing.T) { loseAWitness(t, (*cluster).crash, func(*cluster) {}) })
	t.Run("reboot", func(t *testing.T) { loseAWitness(t, (*cluster).powerOff, func(c *cluster) { c.vouch(0) }) })
}

func loseAWitness(t *testing.T, end func(*cluster, *rand.Rand, ...int), operate func(*cluster)) {
	t.Parallel()
	c := newCluster(t, 3)
	c.nodes[2].env.farewellTime = patience
	for i := range c.nodes {
		c.start(i)
	}
	c.waitReady()
	c.shutDown(2)
	objects := c.fill(0, "key", 12)
	end(c, rand.New(rand.NewPCG(1, 1)), 0, 1)
	c.start(0)
	c.start(2)
	c.waitReason(0, "can tell")
	c.wipe(1)
	c.start(1)
	operate(c)
	c.waitReady()
	c.expect(2, objects)
}

// Node 3 holds a blob of each group, some of which are not its own.
func TestBlobsStayWhileTheirGroupIsInDoubt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.shutDown(0)
	c.shutDown(3)
	for g := range c.nodes[3].cfg.Groups {
		must(c.nodes[3].disk.Create(fmt.Sprintf("/node/data/%d/%s", g, catalog.Ticket{Node: 77, Run: 1, N: 5}), "")).Close()
	}
	c.start(3)
	c.waitReady(3)
	time.Sleep(2 * c.nodes[3].env.pace.Audit)
	if n := len(c.blobs(3)); n != 8 {
		t.Errorf("%d of 8 blobs are left while a node is down", n)
	}
	c.start(0)
	c.waitBlobs(6, 3)
}

// Node 2 stops before or after a snapshot is made of node 0, which has stopped too. No wait for node 1 may end by itself.
func TestAStoppedNodeWaitsForALateWitness(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stops [2]int
		whole bool
	}{
		"before": {[2]int{2, 0}, false}, "before, of the machine": {[2]int{2, 0}, true},
		"after": {[2]int{0, 2}, false}, "after, of the machine": {[2]int{0, 2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startPolite(t)
			c.shutDown(test.stops[0])
			c.shutDown(test.stops[1])
			snapshot, host := c.copyDisk(0), restarted(c.nodes[0].host)
			c.start(0)
			objects := c.commitWithoutNode2(12)
			c.nodes[0].setDisk(snapshot)
			why := "this machine has seen it further on"
			if test.whole {
				c.nodes[0].host, why = host, "this machine was restarted"
			}
			c.nodes[0].env.witnessTime, c.nodes[2].env.witnessTime = 0, 0
			c.start(0)
			c.start(2)
			c.expectWitness(0, why, objects)
		})
	}
}

// The roster cannot name the new address before the node that waits has voted.
func TestAWitnessIsFoundAtAnotherAddress(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"its own", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := startPolite(t)
			objects := c.fill(0, "key", 6)
			c.shutDown(2)
			c.shutDown(1)
			c.shutDown(0)
			if c.nodes[1].cfg.PeerListen = c.subnet + "99:9901"; disk == "empty" {
				c.wipe(1)
			}
			c.start(0)
			c.start(2)
			c.expectWitness(0, "", objects)
		})
	}
}

// Each node starts in turn without its volume, and later with it. No disk that node 0's knows is there to tell it the news.
func TestADiskReturnsAfterAllItsPeersWereReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "before", 6)
	var disks []*vfs.MemFS
	for i, n := range c.nodes {
		disks = append(disks, n.disk)
		c.wipe(i)
		c.start(i)
		c.waitReady()
	}
	maps.Copy(objects, c.fill(0, "meanwhile", 6))
	for i, n := range c.nodes {
		c.shutDown(i)
		n.setDisk(disks[i])
		c.start(i)
		c.waitReady()
	}
	c.expect(0, objects)
}
