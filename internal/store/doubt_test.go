package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/roster"
	"github.com/stet-run/stet/internal/store/trust"
)

// expectNoAnswer fails if a node says anything of an object within a few elections' time.
func (c *cluster) expectNoAnswer(i int, key string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		if _, _, err := c.nodes[i].s3.Get(ctx, key); err == nil || errors.Is(err, blob.ErrNotFound) {
			c.t.Fatalf("node %d answers for %s: %v", i, key, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// Node 0 comes back with both of its volumes as they were. Node 2 has seen no more of it, whether or not it has stayed up.
func TestASnapshotOfAWholeMachineLosesNothing(t *testing.T) {
	t.Parallel()
	for _, staysUp := range []bool{false, true} {
		t.Run(fmt.Sprint("stays up: ", staysUp), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(1, 1))
			c := startCluster(t, 3)
			n := c.nodes[0]
			if c.isolate(2); !staysUp {
				c.powerOff(rng, 2)
			}
			host, disk := restarted(n.host), c.copyDisk(0)
			objects := c.fill(0, "acknowledged", 12)
			c.powerOff(rng, 0, 1)
			n.setDisk(disk)
			n.host = host
			c.start(0)
			if !staysUp {
				c.start(2)
			}
			c.expectNoAnswer(0, "acknowledged0")
			c.expectWitness(0, "this machine was restarted", objects)
		})
	}
}

// forgetSightings has a node that is down know nothing of how far its peers had got, as of the second before a power cut.
func (c *cluster) forgetSightings(i int) {
	db := must(openMeta(c.nodes[i].cfg, c.nodes[i].disk))
	if err := errors.Join(db.Delete(trust.WitnessKey, pebble.Sync), db.Close()); err != nil {
		c.t.Fatal(err)
	}
}

// Node 1 vouches for the snapshot, and is then cut off. Only its logs show what is missing.
func TestASnapshotThatAllVouchForElectsNoShorterLog(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 1))
	c := startCluster(t, 3)
	n := c.nodes[0]
	c.crash(rng, 2)
	host, disk := restarted(n.host), c.copyDisk(0)
	objects := c.fill(0, "acknowledged", 24)
	c.powerOff(rng, 0, 1)
	c.forgetSightings(1)
	n.setDisk(disk)
	n.host = host
	c.setCut(1, 2, true) // Node 1 waits for node 2, and so stands for nothing.
	for i := range c.nodes {
		c.start(i)
	}
	c.waitJoined(0)
	c.waitJoined(2)
	c.expectNoAnswer(0, "acknowledged0")

	c.shutDown(0) // The doubt outlives a restart.
	c.start(0)
	c.waitJoined(0)
	c.expectNoAnswer(0, "acknowledged0")
	c.shutDown(1)
	c.reconnect(1)
	c.expectWitness(0, "this machine was restarted", objects)
}

// The only disk with a longer log is lost just after it has vouched.
func TestABarEndsWithTheDiskThatSetIt(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 1))
	c := startCluster(t, 3)
	objects := c.fill(0, "before", 6)
	c.waitReady()
	c.crash(rng, 2)
	host, disk := restarted(c.nodes[0].host), c.copyDisk(0)
	c.fill(0, "lost", 24)
	c.powerOff(rng, 0, 1)
	c.forgetSightings(1)
	c.nodes[0].setDisk(disk)
	c.nodes[0].host = host
	c.setCut(1, 2, true)
	for i := range c.nodes {
		c.start(i)
	}
	c.waitJoined(0)
	c.wipe(1)
	c.reconnect(1)
	c.start(1)
	c.waitReady()
	c.expect(0, objects)
}

func TestAnAnchorIsExactWithoutASync(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 1))
	c := startCluster(t, 3)
	c.crash(rng, 2)
	c.fill(0, "before", 24)
	for range 3 { // A periodic note may fall into one such moment, but not into all.
		c.put(0, "key", []byte("old"))
		backup := c.copyDisk(0)
		c.put(0, "key", []byte("new"))
		c.crash(rng, 0, 1)
		c.nodes[0].cfg.Log = slog.New(slog.DiscardHandler)
		db := must(openMeta(c.nodes[0].cfg, backup))
		me, stamp := must(member.BeginRun(db, "store-0")), must(groups.LoadStamp(db))
		must(0, db.Close())
		if d := trust.NewAnchor(c.nodes[0].host, me.ID, nil).Doubt(stamp.Load(), true); !d.Copy {
			t.Fatalf("a snapshot from just before a crash has the doubt %+v", d)
		}
		c.start(0)
		c.start(1)
	}
}

// After a power cut of all, one node never returns.
func TestAPowerCutWaitsForEveryDiskOrAnOperator(t *testing.T) {
	t.Parallel()
	t.Run("the disk", func(t *testing.T) { awaitTheThird(t, func(c *cluster) { c.start(2) }) })
	t.Run("an operator", func(t *testing.T) {
		awaitTheThird(t, func(c *cluster) {
			c.wipe(2)
			c.start(2)
			c.expectNoAnswer(0, "before0") // Node 1 may be a snapshot, and node 2 without its volume.
			c.vouch(0, 1)
		})
	})
}

func awaitTheThird(t *testing.T, relieve func(*cluster)) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "before", 6)
	c.powerOff(rand.New(rand.NewPCG(1, 1)), c.all()...)
	for i := range 2 {
		c.nodes[i].env.witnessTime = 0
		c.start(i)
	}
	for i := range 2 {
		c.waitReason(i, "only store-2 can tell whether this disk is an old copy: this machine was restarted, so start each, on an empty directory if")
	}
	c.expectNoAnswer(0, "before0")
	relieve(c)
	c.waitReady()
	c.shutDown(2)
	maps.Copy(objects, c.fill(0, "after", 6))
	for i := range 2 { // a rolling restart of those that are left
		c.shutDown(i)
		c.start(i)
		c.expect(i, objects)
	}
}

func TestARestartedMachineWaitsOnlyForItsOwnGroups(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	var members []roster.Member
	for i, n := range c.nodes {
		n.cfg.Groups = 2
		members = append(members, roster.Member{Name: n.cfg.Name})
		c.start(i)
	}
	c.waitReady()
	objects := c.fill(0, "key", 12)
	placement := roster.Found(0, members, 2).Placement
	number := func(name string) int {
		return slices.IndexFunc(members, func(m roster.Member) bool { return m.Name == name })
	}
	me, stranger := number(placement[0][0]), number(placement[1][0])
	if slices.Contains(placement[1], placement[0][0]) || slices.Contains(placement[0], placement[1][0]) {
		t.Fatalf("the groups overlap: %v", placement)
	}
	c.powerOff(rand.New(rand.NewPCG(1, 1)), me, stranger)
	c.start(me)
	c.waitReady(me)
	c.shutDown(number(placement[0][1]))
	c.expect(me, objects)
}

func TestAColdBackupOfAllNodesWaitsForARecovery(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodes int
		files bool // are copied, to machines that have seen no more
	}{"volumes": {3, false}, "files": {3, true}, "volumes of five": {5, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, test.nodes)
			all := func(do func(int)) {
				for i := range c.nodes {
					do(i)
				}
			}
			objects := c.fill(0, "before", 12)
			all(c.shutDown)
			var disks []*vfs.MemFS
			var hosts []trust.Machine
			all(func(i int) { disks, hosts = append(disks, c.copyDisk(i)), append(hosts, restarted(c.nodes[i].host)) })
			all(c.start)
			c.fill(0, "lost", 24)
			all(c.shutDown)
			for i, n := range c.nodes {
				if n.setDisk(disks[i]); test.files {
					n.setDisk(vfs.NewCrashableMem())
					must(vfs.Clone(disks[i], n.disk, "/node", "/node"))
					n.host = hosts[i]
				}
			}
			for range 2 { // A restart does not make them any newer.
				all(c.shutDown)
				all(c.start)
				all(func(i int) { c.waitReason(i, "are copies or gone") })
				c.expectNoAnswer(0, "lost0")
			}
			admin, _ := c.operator(0)
			if d := must(admin.Assess(t.Context(), c.nodes[0].cfg.Listen)); !d.Copies || len(d.Survivors) != d.Groups {
				t.Fatalf("the damage is %+v", d)
			}
			d := c.rebuild(admin, 0)
			if _, _, err := c.nodes[1].s3.Get(t.Context(), "lost0"); len(d.Dropped) > 0 || !strings.Contains(fmt.Sprint(err), "closed until") {
				t.Fatalf("after %+v a client gets %v", d, err)
			}
			c.eventually("reopen", func() error { return admin.Reopen(t.Context(), c.nodes[0].cfg.Listen, d) })
			c.waitReady()
			all(c.shutDown)
			all(c.start)
			c.expect(1, objects)
		})
	}
}

func TestNodesThatAreCopiedOneAtATimeNeedNoRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "key", 12)
	for i, n := range c.nodes {
		c.shutDown(i)
		moved := vfs.NewCrashableMem()
		must(vfs.Clone(n.disk, moved, "/node", "/node"))
		n.setDisk(moved)
		c.start(i)
		c.waitReady()
	}
	c.expect(0, objects)
}

// Their bytes are those of a power cut, after which the store must serve unattended.
func TestSnapshotsOfAllMachinesAreCopiesOnlyWithoutTheirMarks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "before", 6)
	c.powerOff(rand.New(rand.NewPCG(1, 1)), c.all()...)
	var disks []*vfs.MemFS
	var hosts []trust.Machine
	for i, n := range c.nodes {
		disks, hosts = append(disks, c.copyDisk(i)), append(hosts, restarted(n.host))
	}
	for i := range c.nodes {
		c.start(i)
	}
	c.expect(0, objects)
	c.fill(0, "lost", 6)
	for i, n := range c.nodes {
		c.shutDown(i)
		n.setDisk(disks[i])
		n.host = hosts[i]
		must(0, n.disk.Remove("/node/"+trust.MarkFile))
	}
	for i := range c.nodes {
		c.start(i)
	}
	c.waitReason(0, "are copies or gone")
	c.expectNoAnswer(0, "lost0")
}

func (c *cluster) vouch(nodes ...int) {
	c.t.Helper()
	for _, i := range nodes {
		admin, _ := c.operator(i)
		c.eventually("vouch", func() error {
			if name, err := admin.Vouch(c.t.Context(), c.nodes[i].cfg.Listen); name == "" {
				return errors.Join(errors.New("the disk is not in doubt"), err)
			}
			return nil
		})
	}
}

// Node 0 is a snapshot of its machine, node 2 was away, and node 1 starts once without its volume.
func TestAStartWithoutAVolumeVouchesForNoDisk(t *testing.T) {
	t.Parallel()
	t.Run("stopped", func(t *testing.T) { startWithoutAVolume(t, patience, func(c *cluster) { c.shutDown(2) }) })
	t.Run("still in touch", func(t *testing.T) {
		startWithoutAVolume(t, 0, func(c *cluster) { c.crash(rand.New(rand.NewPCG(1, 1)), 2) })
	})
}

func startWithoutAVolume(t *testing.T, farewell time.Duration, leave func(*cluster)) {
	t.Parallel()
	c, rng := newCluster(t, 3), rand.New(rand.NewPCG(1, 1))
	c.nodes[2].env.farewellTime = farewell
	c.each(c.start)
	c.waitReady()
	c.shutDown(0) // A start notes all who answer as contacts.
	c.start(0)
	c.waitReady()
	leave(c)
	host, disk := restarted(c.nodes[0].host), c.copyDisk(0)
	objects := c.fill(0, "acknowledged", 12)
	c.powerOff(rng, 0, 1)
	c.nodes[0].setDisk(disk)
	c.nodes[0].host = host
	volume := c.nodes[1].disk
	c.wipe(1)
	c.each(c.start)
	c.waitReason(0, "only store-1 can tell")
	c.expectNoAnswer(0, "acknowledged0")
	c.shutDown(1)
	c.nodes[1].setDisk(volume)
	c.start(1)
	c.waitReady()
	c.expect(0, objects)
}

func TestAnOperatorVouchesForARebootedNodeBesideADeadOne(t *testing.T) {
	t.Parallel()
	c, rng := startCluster(t, 3), rand.New(rand.NewPCG(1, 1))
	c.crash(rng, 2)
	objects := c.fill(0, "key", 6)
	c.powerOff(rng, 1)
	c.start(1)
	c.waitReason(1, "--vouch")
	c.vouch(1)
	c.expect(1, objects)
	var log syncBuffer
	c.nodes[2].cfg.Log = log.logger()
	c.start(2)
	if c.waitReady(); strings.Contains(log.String(), "aside") {
		t.Errorf("the absent disk has lost its place:\n%s", log.String())
	}
}
