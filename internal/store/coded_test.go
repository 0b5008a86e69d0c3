package store

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// These stores have a dozen nodes each, so their tests do not run in parallel.

// A codedCluster has its nodes dealt out to three zones, and a client of them all.
type codedCluster struct {
	*cluster
	client  blob.Store
	objects map[string][]byte
}

const packSize = blob.MinDirect + 12345

func startCoded(t *testing.T, nodes int, options ...func(*testNode)) *codedCluster {
	c := &codedCluster{cluster: newCluster(t, nodes), objects: map[string][]byte{}}
	for i := range c.nodes {
		c.join(i, options...)
	}
	c.waitReady()
	c.connect()
	return c
}

func (c *codedCluster) join(i int, options ...func(*testNode)) {
	c.nodes[i].cfg.Zone, c.nodes[i].env.pace.Orphan = fmt.Sprint("zone-", i%3), patience/4
	for _, option := range options {
		option(c.nodes[i])
	}
	c.start(i)
}

func (c *codedCluster) connect() { c.client = c.committer(c.all()...) }

func soonAway(n *testNode) { n.env.awayAfter = 2 * time.Second }

func (c *codedCluster) zone(z int) []int {
	return slices.DeleteFunc(c.all(), func(i int) bool { return i%3 != z })
}

func (c *codedCluster) running() []int {
	return slices.DeleteFunc(c.all(), func(i int) bool { return c.nodes[i].stop == nil })
}

func (c *codedCluster) putPack(size int) (key string) {
	c.t.Helper()
	key = fmt.Sprint("pack-", len(c.objects))
	c.objects[key] = content(len(c.objects), size)
	c.eventually("put "+key, func() error {
		_, err := c.client.Put(c.t.Context(), key, c.objects[key], blob.Condition{})
		return err
	})
	return key
}

// putStripes puts objects until each is coded, as a node that is slow to answer can make one copies.
func (c *codedCluster) putStripes(count, size int) {
	c.t.Helper()
	for range count {
		key := c.putPack(size)
		c.eventually("code "+key, func() error {
			if c.layoutOf(key).Nodes != nil {
				return nil
			}
			_, err := c.client.Put(c.t.Context(), key, c.objects[key], blob.Condition{})
			return errors.Join(errors.New("it has copies"), err)
		})
	}
}

// layoutOf returns the zero layout unless a node says that an object is coded.
func (c *codedCluster) layoutOf(key string) blob.Layout {
	answer, _ := c.request(c.running()[0], http.MethodGet, key, http.Header{blob.LayoutHeader: {"1"}}, nil)
	return layoutIn(answer)
}

func layoutIn(answer http.Header) (l blob.Layout) {
	_ = record.Decode(must(base64.RawURLEncoding.DecodeString(answer.Get(blob.LayoutHeader))), &l)
	return l
}

func (c *cluster) shardsOn(nodes ...int) (count int) {
	for _, i := range nodes {
		for g := range roster.MaxGroups {
			if dir := c.nodes[i].blobs.Load(); dir != nil {
				count += len(dir.Shards().List(g))
			}
		}
	}
	return count
}

func (c *cluster) waitShards(want int, nodes ...int) {
	c.t.Helper()
	c.eventually(fmt.Sprint("count the shards on ", nodes), func() error {
		if got := c.shardsOn(nodes...); got != want {
			return fmt.Errorf("%d, want %d", got, want)
		}
		return nil
	})
}

// waitWhole waits until each zone has its third of every object's shards, and all nodes are ready.
func (c *codedCluster) waitWhole(code erasure.Code) {
	c.t.Helper()
	for z := range 3 {
		c.waitShards(len(c.objects)*code.PerZone(), slices.DeleteFunc(c.running(), func(i int) bool { return i%3 != z })...)
	}
	c.waitReady()
}

// expectAll reads every object whole and in part, through one node and from the holders.
func (c *codedCluster) expectAll() {
	c.t.Helper()
	through, rng := c.running()[0], rand.New(rand.NewPCG(1, 1))
	c.expect(through, c.objects)
	for key, want := range c.objects {
		off := rng.IntN(len(want))
		for _, part := range [][2]int{{0, len(want)}, {off, off + rng.IntN(len(want)-off) + 1}} {
			for _, s := range []blob.Store{c.client, c.nodes[through].s3} {
				got := make([]byte, part[1]-part[0])
				c.eventually("read "+key, func() error { return s.ReadAt(blob.Immutable(c.t.Context()), key, got, int64(part[0])) })
				if !bytes.Equal(got, want[part[0]:part[1]]) {
					c.t.Fatalf("bytes %v of %s are wrong", part, key)
				}
			}
		}
	}
}

// shardFiles returns the paths of a node's segments of shards.
func (c *cluster) shardFiles(i int) (paths []string) {
	const dir = "/node/data/shards/"
	for _, name := range must(c.nodes[i].disk.List(dir)) {
		paths = append(paths, dir+name)
	}
	return paths
}

func (c *cluster) eraseShards(i int) {
	for _, path := range c.shardFiles(i) {
		_ = c.nodes[i].disk.Remove(path)
	}
}

// damageShards flips a bit in one block of each shard on a node that is down.
func (c *cluster) damageShards(i, block int, shardSize int64) {
	for _, path := range c.shardFiles(i) {
		data := must(c.nodes[i].disk.UnsafeGetFileDataBuffer(path))
		for start, room := 0, int(blobdir.Paged(shardSize)); start+room <= len(data); start += room {
			data[start+blobdir.HeaderSize+block*blobdir.Frame] ^= 1
		}
	}
}

func TestStripesOutliveAZoneAndTwoMoreDisks(t *testing.T) {
	for nodes, code := range map[int]erasure.Code{9: erasure.Narrow, 15: erasure.Wide} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			var broken atomic.Bool
			c := startCoded(t, nodes, func(n *testNode) {
				if n.cfg.Name == "store-1" || n.cfg.Name == "store-2" {
					n.env.fs = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
						if broken.Load() && strings.Contains(op.Path, "/shards/") {
							return syscall.EIO
						}
						return nil
					}))
				}
			})
			for i := range 6 {
				c.objects[fmt.Sprint("pack-", i)] = content(i, 2<<20+i)
				c.uploadAs(code, fmt.Sprint("pack-", i), content(i, 2<<20+i))
			}
			c.waitWhole(code)
			broken.Store(true)
			for _, i := range c.zone(0) {
				c.shutDown(i)
			}
			c.expectAll()
			late := c.putPack(packSize)
			c.expectAll()

			broken.Store(false)
			for _, i := range c.zone(0) {
				c.wipe(i)
				c.start(i)
			}
			c.waitBlobs(3, c.all()...)
			delete(c.objects, late)
			c.waitWhole(code)
			for _, i := range c.zone(2) {
				c.shutDown(i)
			}
			c.expectAll()
		})
	}
}

func TestAnOldDiskRebuildsItsShardsAndDropsTheDeleted(t *testing.T) {
	c := startCoded(t, 9)
	c.putStripes(8, packSize)
	c.waitWhole(erasure.Narrow)
	old := c.nodes[4].disk.CrashClone(vfs.CrashCloneCfg{})
	c.putStripes(8, packSize)
	for _, key := range []string{"pack-0", "pack-3", "pack-9"} {
		c.eventually("delete", func() error { return c.client.Delete(t.Context(), key) })
		delete(c.objects, key)
	}
	c.waitWhole(erasure.Narrow)
	c.shutDown(4)
	c.nodes[4].setDisk(old)
	c.start(4)
	c.waitReady()
	if got := c.shardsOn(4); got < len(c.objects) {
		t.Fatalf("the node is ready with %d shards of %d", got, len(c.objects))
	}
	c.waitWhole(erasure.Narrow)
	c.expectAll()
}

func TestScrubMendsAStripeWhoseShardsAreAllDamaged(t *testing.T) {
	c := startCoded(t, 9)
	c.putStripes(3, packSize)
	c.waitWhole(erasure.Narrow)
	for i := range c.nodes {
		c.shutDown(i)
	}
	for i := range c.nodes {
		c.damageShards(i, i%3, erasure.Narrow.ShardSize(packSize))
		c.start(i)
	}
	c.waitReady()
	if damaged := c.scrub(0); damaged != 3 {
		t.Fatalf("the scrub found %d damaged shards, want 3", damaged)
	}
	c.expectAll()
	for i := range c.nodes {
		c.scrub(i)
		c.waitReady(i)
		if damaged := c.scrub(i); damaged > 0 {
			t.Fatalf("node %d is ready with %d damaged shards", i, damaged)
		}
	}
	c.expectAll()
}

func TestShardsOfALongDeadZoneMoveAwayAndBack(t *testing.T) {
	c := startCoded(t, 12, soonAway)
	c.putStripes(12, packSize)
	c.waitWhole(erasure.Narrow)
	c.shutDown(0)
	c.waitWhole(erasure.Narrow)
	for _, i := range c.zone(0) {
		c.shutDown(i)
	}
	c.waitShards(8*len(c.objects), c.running()...)
	c.eventually("warn", func() error {
		for _, i := range c.running() {
			if s, _ := c.status(i); strings.Contains(s.Warning, "have no node in their zone") {
				return nil
			}
		}
		return errors.New("no node does")
	})
	c.expectAll()
	for _, i := range c.zone(0) {
		c.start(i)
	}
	c.waitWhole(erasure.Narrow)
	for _, i := range c.zone(1) {
		c.shutDown(i)
	}
	c.expectAll()
}

// writeUntil puts packs from several clients until the returned function is called, and notes those that were acknowledged while all had power.
func (c *codedCluster) writeUntil(prefix string) (acknowledged *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var mu sync.Mutex
	var writers sync.WaitGroup
	acknowledged, nodes := new(atomic.Int64), c.nodes
	outages := func() (sum int64, now bool) {
		for _, n := range nodes {
			count := n.outages.Load()
			sum, now = sum+count, now || count%2 == 1
		}
		return sum, now
	}
	for w := range 3 {
		writers.Go(func() {
			for i := w; timers.Sleep(ctx, time.Duration(i)*time.Millisecond) == nil; i += 3 {
				key, data := fmt.Sprint(prefix, i), content(i, packSize+i)
				before, _ := outages()
				_, err := c.client.Put(ctx, key, data, blob.Condition{})
				if after, now := outages(); err == nil && after == before && !now {
					mu.Lock()
					c.objects[key] = data
					mu.Unlock()
					acknowledged.Add(1)
				}
			}
		})
	}
	return acknowledged, func() { cancel(); writers.Wait() }
}

func (c *cluster) waitCount(count *atomic.Int64, want int64) {
	c.t.Helper()
	c.eventually("wait for writes", func() error {
		if count.Load() < want {
			return fmt.Errorf("%d of %d", count.Load(), want)
		}
		return nil
	})
}

func TestDirectUploadsSurvivePowerLoss(t *testing.T) {
	for _, nodes := range []int{3, 9} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c, rng := startCoded(t, nodes), rand.New(rand.NewPCG(1, 2))
			for round := range 3 {
				acknowledged, stop := c.writeUntil(fmt.Sprint("round-", round, "-"))
				c.waitCount(acknowledged, 8)
				c.powerOff(rng, c.all()...)
				stop()
				for i := range c.nodes {
					c.start(i)
				}
				c.waitReady()
			}
			for _, i := range c.zone(1) {
				c.shutDown(i)
			}
			c.expectAll()
		})
	}
}

func TestAStoreGrowsIntoCodingAndShrinksOutOfItUnderLoad(t *testing.T) {
	c := startCoded(t, 3)
	for range 9 {
		c.add()
	}
	c.connect()
	acknowledged, stop := c.writeUntil("load-")
	defer stop()
	c.waitCount(acknowledged, 3)
	for i := 3; i < 12; i++ {
		c.join(i)
	}
	c.eventually("wait for stripes", func() error {
		if count := c.shardsOn(c.all()...); count < 10*erasure.Narrow.Shards() {
			return fmt.Errorf("%d shards", count)
		}
		return nil
	})
	for _, leaving := range [][]int{{9, 10, 11}, {3, 4, 5, 6, 7, 8}} {
		for _, i := range leaving {
			c.eventually("remove", func() error { return c.admin.Remove(t.Context(), c.nodes[0].cfg.PeerListen, c.nodes[i].cfg.Name) })
		}
		for _, i := range leaving {
			c.waitState(Left, i)
			c.shutDown(i)
		}
	}
	stop()
	c.waitReady()
	c.waitShards(0, 0, 1, 2)
	c.shutDown(1)
	c.expectAll()
}

func TestTheShardOfAHungDiskGoesToASpareOrFollowsLater(t *testing.T) {
	for nodes, spare := range map[int]bool{9: false, 12: true} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			var hang sync.RWMutex
			var hung atomic.Int64
			c := startCoded(t, nodes, func(n *testNode) {
				if n.cfg.Name == "store-1" {
					n.env.fs = hungFS(n.disk, &hang, func(op errorfs.Op) bool {
						return strings.Contains(op.Path, "/shards/") && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && hung.Add(1) > 0
					})
				}
			})
			c.putStripes(3, packSize)
			c.waitWhole(erasure.Narrow)
			slow := must(strconv.ParseUint(must(c.request(1, http.MethodHead, "", nil, nil)).Get(blob.NodeHeader), 16, 64))
			// A plan may leave that node out. Another straggler can take the spare, so only four in a row must go right.
			inARow := 0
			c.eventually("commit stripes while one of their disks hangs", func() error {
				c.waitReady()
				hang.Lock()
				defer hang.Unlock()
				hung.Store(0)
				c.objects["late"] = content(9, packSize)
				if _, err := c.client.Put(t.Context(), "late", c.objects["late"], blob.Condition{}); err != nil {
					return err
				}
				holders := c.layoutOf("late").Nodes
				if hung.Load() == 0 || len(holders) == 0 {
					return fmt.Errorf("%d writes hung, and the holders are %v", hung.Load(), holders)
				} else if slices.Contains(holders, slow) == spare {
					inARow = 0
					return fmt.Errorf("the disk of %d hung, and the holders are %v", slow, holders)
				} else if inARow++; inARow < 4 {
					return fmt.Errorf("only %d in a row went right", inARow)
				}
				return nil
			})
			c.waitWhole(erasure.Narrow)
			c.expectAll()
		})
	}
}

func TestARecoveryDropsOnlyTheStripesThatAreLost(t *testing.T) {
	c := startCoded(t, 9)
	admin, _ := c.operator(8)
	c.putStripes(4, packSize)
	c.waitWhole(erasure.Narrow)
	if d := c.rebuild(admin, 8); len(d.Survivors) > 0 {
		t.Fatalf("a sound store was rebuilt: %+v", d)
	}
	for i := range erasure.Narrow.Parity + 1 {
		c.shutDown(i)
	}
	for i := range erasure.Narrow.Parity + 1 {
		c.eraseShards(i)
		c.start(i)
	}
	for i := range erasure.Narrow.Parity + 1 {
		c.waitReason(i, "shards missing")
	}
	c.putStripes(4, packSize)
	d := c.rebuild(admin, 8)
	if want := []string{"stet/pack-0", "stet/pack-1", "stet/pack-2", "stet/pack-3"}; !slices.Equal(d.Dropped, want) {
		t.Fatalf("dropped %v, want %v", d.Dropped, want)
	}
	c.eventually("reopen", func() error { return admin.Reopen(t.Context(), c.nodes[8].cfg.Listen, d) })
	for _, name := range d.Dropped {
		delete(c.objects, strings.TrimPrefix(name, "stet/"))
	}
	c.waitWhole(erasure.Narrow)
	c.expectAll()
}

func TestShardsSpreadToNewNodes(t *testing.T) {
	c := startCoded(t, 9)
	c.putStripes(60, 2*packSize)
	for range 3 {
		c.join(c.add())
	}
	c.waitReady()
	c.eventually("even out", func() error {
		for i := range c.nodes {
			if count, mean := c.shardsOn(i), 60*9/12; float64(count) > 1.15*float64(mean) {
				return fmt.Errorf("node %d has %d shards, and the mean is %d", i, count, mean)
			}
		}
		return nil
	})
	c.waitWhole(erasure.Narrow)
	c.expectAll()
}

func TestACodedStoreTellsTheRoomThatItsCodeGives(t *testing.T) {
	const room = 40 * mib
	c := startCoded(t, 9, func(n *testNode) {
		disk := &smallDisk{FS: n.disk}
		disk.room.Store(room)
		n.env.fs = disk
	})
	waitFree := func(want int64) {
		c.eventually("hear of the room", func() error {
			if free := c.client.Free(t.Context(), 0); free > want || free < want-2*mib {
				return fmt.Errorf("%d bytes, want %d", free, want)
			}
			return nil
		})
	}
	waitFree(4 * room)
	c.putStripes(5, 4*mib)
	waitFree(4*room - 20*mib)
}
