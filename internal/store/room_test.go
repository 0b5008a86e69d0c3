package store

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/roster"
)

// A sizedFS has room for so many bytes of blobs.
type sizedFS struct {
	vfs.FS
	node *testNode
	size int64
}

func (s sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := blobdir.Reserve + s.size
	if dir := s.node.blobs.Load(); dir != nil {
		free -= dir.Used()
	}
	return vfs.DiskUsage{AvailBytes: uint64(free), TotalBytes: uint64(blobdir.Reserve + s.size)}, nil
}

// A twelve is a store of 12 nodes in three zones, whose groups hold equally much.
type twelve struct {
	*cluster
	objects map[string][]byte
	// copies, unless it is over, refuses large blobs in zone 1.
	copies *refusal
}

func startTwelve(t *testing.T, fill float64) twelve {
	const groups, each, size = 48, 2, blobdir.Small
	c := twelve{newCluster(t, 12), map[string][]byte{}, &refusal{under: "/node/data/tmp/"}}
	c.copies.over.Store(true)
	for i, n := range c.nodes {
		n.cfg.Zone, n.cfg.Groups, n.env.awayAfter = fmt.Sprint("zone-", i%3), groups, 4*time.Second
		if i%3 == 1 {
			c.copies.on(n)
		}
		n.env.fs = sizedFS{n.env.fs, n, int64(groups * each * size * roster.Copies / 12 / fill)}
		c.start(i)
	}
	c.waitReady()
	inGroup := map[int]int{}
	for n := 0; len(c.objects) < groups*each; n++ {
		key := fmt.Sprint("filler/", n)
		if group := blob.GroupOf("stet/"+key, groups); inGroup[group] < each {
			inGroup[group]++
			c.objects[key] = content(n, size)
			c.eventually("put "+key, func() error { // With a condition, as that is never coded.
				if _, err := c.nodes[1].s3.Put(t.Context(), key, c.objects[key], blob.Condition{Absent: true}); !errors.Is(err, blob.ErrPrecondition) {
					return err
				}
				return nil
			})
		}
	}
	c.settle(false)
	return c
}

// settle waits until the nodes that run are ready and evenly full, and each object has three copies in as many zones as it should.
// It fails if the store calls itself nearly full meanwhile, and then reads everything.
func (c twelve) settle(overflowing bool) {
	c.t.Helper()
	c.eventually("settle", func() error {
		if _, _, _ = c.nodes[1].s3.Get(c.t.Context(), "absent"); c.nodes[1].s3.Room(c.t.Context()) >= blob.Scarce {
			c.t.Fatal("the store refuses new actors")
		}
		zonesOf, zones := map[string][]string{}, map[string]bool{}
		var counts []int
		warned := false
		for i, n := range c.nodes {
			if n.stop == nil {
				continue
			}
			s, err := c.status(i)
			if err != nil || s.State != Ready {
				return errors.Join(err, fmt.Errorf("node %d is %s: %s", i, s.State, s.Reason))
			}
			blobs := c.blobs(i)
			for _, name := range blobs {
				zonesOf[name] = append(zonesOf[name], n.cfg.Zone)
			}
			counts, zones[n.cfg.Zone], warned = append(counts, len(blobs)), true, warned || s.Warning != ""
		}
		least := len(zones)
		if overflowing {
			least--
		}
		for name, in := range zonesOf {
			if slices.Sort(in); len(in) != roster.Copies || len(slices.Compact(slices.Clone(in))) < least {
				return fmt.Errorf("%s lies in %v", name, in)
			}
		}
		if len(zonesOf) != len(c.objects) || warned != overflowing || float64(slices.Max(counts)*len(counts)) > 1.15*float64(roster.Copies*len(c.objects)) {
			return fmt.Errorf("the nodes hold %v of %d blobs; a warning: %v", counts, len(zonesOf), warned)
		}
		return nil
	})
	c.expect(1, c.objects)
}

// The object's group has two holders in zone 2, and its third is slow.
func TestAPutToAnOverflowingGroupWaitsForASecondZone(t *testing.T) {
	c := startTwelve(t, 0.5)
	for _, i := range []int{3, 6, 9} {
		c.shutDown(i)
	}
	c.settle(true)
	held, key := map[string]bool{}, ""
	for i := 2; i < len(c.nodes); i += 3 {
		for _, name := range c.blobs(i) {
			for n := 0; held[name] && key == ""; n++ {
				if path.Dir(name) == fmt.Sprint("/node/data/", blob.GroupOf(fmt.Sprint("stet/late", n), c.nodes[0].cfg.Groups)) {
					key = fmt.Sprint("late", n)
				}
			}
			held[name] = true
		}
	}
	c.copies.over.Store(false)
	ctx, s3, early := c.t.Context(), c.nodes[1].s3, make(chan bool, 1)
	go func() {
		for err := error(nil); ctx.Err() == nil && !errors.Is(err, blob.ErrPrecondition); {
			began := time.Now()
			if _, err = s3.Put(ctx, key, content(1, blobdir.Small), blob.Condition{Absent: true}); err == nil {
				early <- !c.copies.over.Load() && time.Since(began) < 10*time.Second // It waits no longer.
				return
			}
		}
		early <- false
	}()
	c.eventually("commit", func() error { _, _, err := s3.Get(ctx, key); return err })
	time.Sleep(300 * time.Millisecond)
	if c.copies.over.Store(true); <-early {
		c.t.Error("a put was acknowledged while only one zone had it")
	}
	c.eventually("delete", func() error { return s3.Delete(ctx, key) })
}

func TestTheFirstNodeThatReturnsToAZoneTakesOnlyItsShare(t *testing.T) {
	c := startTwelve(t, 0.5)
	for _, i := range []int{0, 3, 6, 9} {
		c.shutDown(i)
	}
	c.settle(false)
	c.start(0)
	c.settle(true)
	// Another zone fails at once. Every group has a vote on the one node, and a copy outside that zone.
	for _, i := range []int{2, 5, 8, 11} {
		c.isolate(i)
	}
	c.expect(0, c.objects)
	for _, i := range []int{2, 5, 8, 11} {
		c.reconnect(i)
	}
	for _, i := range []int{3, 6, 9} {
		c.start(i)
	}
	c.settle(false)
}

func TestDeadNodesDoNotFillTheirZone(t *testing.T) {
	for _, removed := range []bool{false, true} {
		t.Run(fmt.Sprint("removed=", removed), func(t *testing.T) {
			c := startTwelve(t, 0.6)
			for _, i := range []int{0, 3} {
				c.shutDown(i)
			}
			for _, i := range []int{0, 3} {
				if removed {
					c.eventually("remove", func() error { return c.admin.Remove(t.Context(), c.nodes[1].cfg.PeerListen, c.nodes[i].cfg.Name) })
				}
			}
			c.settle(true)
		})
	}
}

func TestAStoreMakesRoomForTheWorkersOnItsDisk(t *testing.T) {
	t.Parallel()
	const size = 32 << 20
	c, shared := newCluster(t, 3, onDisk), t.TempDir()
	for i, n := range c.nodes {
		n.cfg.SharedDisk = shared
		c.start(i)
	}
	c.waitReady()
	client := c.nodes[0].s3
	c.put(0, "large", content(1, size))
	worker := must(room.OpenNeighbours(shared, "worker", c.nodes[0].cfg.Dir))
	for _, step := range []struct {
		spare int64
		want  blob.Room
	}{{size * 5 / 2, blob.Short}, {size * 100, blob.Ample}} {
		c.eventually(fmt.Sprintf("with %d bytes to spare", step.spare), func() error {
			must(0, worker.Publish(room.Account{Spare: step.spare}))
			if got := client.Room(t.Context()); got != step.want {
				return fmt.Errorf("its room is %v, want %v", got, step.want)
			}
			return nil
		})
	}
}

func TestAStoreTellsTheWorkersOnItsDiskOfItsReserve(t *testing.T) {
	t.Parallel()
	c, shared := newCluster(t, 3, onDisk), t.TempDir()
	for i, n := range c.nodes {
		n.cfg.SharedDisk = shared
		c.start(i)
	}
	worker := must(room.OpenNeighbours(shared, "worker", c.nodes[0].cfg.Dir))
	c.eventually("publish", func() error {
		if accounts := worker.Accounts(); len(accounts) == 0 || accounts[0].Reserved < blobdir.Reserve {
			return fmt.Errorf("the accounts are %v", accounts)
		}
		return nil
	})
}

func TestAnEmptyNodeTakesLittleRoom(t *testing.T) {
	t.Parallel()
	var taken int64
	for _, name := range must(filepath.Glob(filepath.Join(startCluster(t, 3, onDisk).nodes[0].cfg.Dir, metaDir, "*"))) {
		var info unix.Stat_t
		if unix.Stat(name, &info) == nil {
			taken += info.Blocks * 512
		}
	}
	if taken > 4*reserveAhead {
		t.Errorf("its metadata takes %d bytes", taken)
	}
}
