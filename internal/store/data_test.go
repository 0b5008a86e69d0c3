package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/data"
)

// damage flips a bit in one block of a node's only blob, as a failing disk would.
func (c *cluster) damage(i, block int) {
	c.t.Helper()
	c.waitBlobs(1, i)
	f := must(c.nodes[i].disk.OpenReadWrite(c.blobs(i)[0], vfs.WriteCategoryUnspecified))
	defer f.Close()
	b, at := []byte{0}, int64(block*blobdir.Frame+7)
	must(f.ReadAt(b, at))
	b[0] ^= 0x10
	must(f.WriteAt(b, at))
}

func (c *cluster) scrub(i int) int {
	return must(c.admin.Scrub(c.t.Context(), c.nodes[i].cfg.PeerListen))
}

func TestWipeAndCorruptionLeaveAGoodCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := map[string][]byte{"pack": content(1, 1<<20)}
	c.put(0, "pack", objects["pack"])
	c.waitReady()
	c.wipe(0)
	c.damage(1, 40)
	c.expect(1, objects)
	c.start(0)
	c.waitReady()
	c.expect(0, objects)
	for i := range 3 {
		if n := c.scrub(i); n != 0 {
			t.Errorf("node %d is ready with %d damaged blobs", i, n)
		}
	}
}

func TestScrubMendsThreeDamagedCopies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := map[string][]byte{"pack": content(1, 1<<20)}
	c.put(0, "pack", objects["pack"])
	for i := range 3 {
		c.damage(i, 20*i)
	}
	if n := c.scrub(0); n != 1 {
		t.Errorf("the scrub found %d damaged blobs", n)
	}
	c.waitReady(0)
	if n := c.scrub(0); n != 0 {
		t.Errorf("ready with %d damaged blobs", n)
	}
	for i := range 3 {
		c.expect(i, objects)
	}
}

func TestScrubCountsAMissingFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for i, n := range c.nodes {
		n.env.pace.Audit = time.Hour // An audit would find it first.
		c.start(i)
	}
	c.waitReady()
	c.put(0, "pack", content(1, 1<<20))
	c.waitBlobs(3, 0, 1, 2)
	c.eventually("count it", func() error { // A copy whose commit the node has yet to settle is fetched without a scrub.
		c.waitReady()
		c.waitBlobs(1, 0)
		if err := c.nodes[0].disk.Remove(c.blobs(0)[0]); err != nil {
			return err
		}
		if n := c.scrub(0); n != 1 {
			return fmt.Errorf("the scrub found %d damaged blobs", n)
		}
		return nil
	})
	c.waitReady()
	if n := c.scrub(0); n != 0 {
		t.Errorf("ready with %d damaged blobs", n)
	}
}

func TestLostBlockIsAnErrorAndShows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	data := content(1, 1<<20)
	c.put(0, "pack", data)
	for i := range 3 {
		c.damage(i, 30)
	}
	if _, _, err := c.nodes[0].s3.Get(t.Context(), "pack"); err == nil || errors.Is(err, blob.ErrNotFound) {
		t.Errorf("get: %v", err)
	}
	p := make([]byte, 100_000)
	c.eventually("read beside the damage", func() error { return c.nodes[1].s3.ReadAt(t.Context(), "pack", p, 31*blobdir.Block) })
	if !bytes.Equal(p, data[31*blobdir.Block:][:len(p)]) {
		t.Error("wrong bytes beside the damage")
	}
	c.eventually("report the loss", func() error {
		if s := must(c.status(0)); s.State == Ready {
			t.Fatal("ready without a good copy")
		} else if !strings.Contains(s.Reason, "1 blobs missing") {
			return errors.New(s.Reason)
		}
		return nil
	})
	c.eventually("delete", func() error { return c.nodes[0].s3.Delete(t.Context(), "pack") })
	c.waitReady()
}

func TestMissingCopiesAreRestored(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.shutDown(2)
	c.fill(0, "key", 30)
	c.start(2)
	c.waitReady(2)
	if n := len(c.blobs(2)); n != 20 {
		t.Errorf("ready with %d of 20 blobs", n)
	}
	for _, name := range must(c.nodes[1].disk.List("/node/data/segments")) {
		if err := c.nodes[1].disk.Remove("/node/data/segments/" + name); err != nil {
			t.Fatal(err)
		}
	}
	c.waitBlobs(20, 1)
}

// Each round cuts the power of all nodes in the middle of writes, and keeps only two of them.
// Each ending drops unsynced writes on all disks. Only beside an empty one does a reboot need an operator.
func TestAcknowledgedWritesSurvivePowerLoss(t *testing.T) {
	t.Parallel()
	t.Run("of the machines", func(t *testing.T) {
		losePower(t, (*cluster).powerOff, func(c *cluster, _ int) { c.each(c.start) })
	})
	t.Run("of the disks, and one is lost", func(t *testing.T) {
		losePower(t, (*cluster).crash, func(c *cluster, lost int) { c.wipe(lost); c.each(c.start) })
	})
	t.Run("of the machines, and a disk is lost", func(t *testing.T) {
		losePower(t, (*cluster).powerOff, func(c *cluster, lost int) { c.wipe(lost); c.each(c.start); c.vouch((lost+1)%3, (lost+2)%3) })
	})
}

func losePower(t *testing.T, end func(*cluster, *rand.Rand, ...int), begin func(c *cluster, lost int)) {
	t.Parallel()
	c := startCluster(t, 3)
	rng := rand.New(rand.NewPCG(1, 2))
	for round := range 6 {
		var mu sync.Mutex
		acknowledged := map[string][]byte{}
		var wg sync.WaitGroup
		for w := range 6 {
			n := c.nodes[w%3]
			outages := n.outages.Load()
			wg.Go(func() {
				for j := 0; n.outages.Load() == outages; j++ {
					key, data := fmt.Sprint(round, "-", w, "-", j), content(j, []int{200, 40_000}[j%2])
					commit := blob.Commit{Key: key, Data: data}
					land := func() (string, error) { return n.s3.Put(t.Context(), key, data, blob.Condition{}) }
					if w >= 3 {
						commit.PackKey, commit.Pack = blobtest.Beside(n.s3, key, "pack"+key), content(-j, 9000)
						land = func() (string, error) { return n.s3.Commit(t.Context(), commit) }
					}
					if _, err := land(); err == nil && n.outages.Load() == outages {
						mu.Lock()
						if acknowledged[key] = data; commit.Pack != nil {
							acknowledged[commit.PackKey] = commit.Pack
						}
						mu.Unlock()
					}
				}
			})
		}
		c.eventually("write", func() error {
			mu.Lock()
			defer mu.Unlock()
			if len(acknowledged) < 50 {
				return errors.New("no progress")
			}
			return nil
		})
		end(c, rng, 0, 1, 2)
		wg.Wait()
		begin(c, round%3) // Any two disks have them all.
		c.expect((round+1)%3, acknowledged)
		c.waitReady()
	}
}

func TestOrphansAreCollected(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for i, n := range c.nodes {
		n.env.pace.Orphan = 3 * time.Second
		c.start(i)
	}
	c.waitReady()
	objects := c.fill(0, "key", 6)
	c.put(0, "replaced", content(1, 50_000))
	c.put(0, "replaced", content(2, 50_000))
	// This is what an upload leaves whose node died for good before it proposed.
	orphan := catalog.Ticket{Node: 77, Run: 1, N: 5}
	must(c.nodes[1].disk.Create("/node/data/3/"+orphan.String(), vfs.WriteCategoryUnspecified)).Close()
	c.waitBlobs(3*5, 0, 1, 2)
	c.expect(1, objects)
}

func TestACopyThatLandsAfterItsDeletionIsCollected(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for i := range c.nodes {
		c.start(i)
	}
	c.waitReady()
	c.put(0, "key", content(1, 50_000))
	c.waitBlobs(1, 2)
	late := c.blobs(2)[0]
	if err := c.settled(1).Delete(t.Context(), "key"); err != nil {
		t.Fatal(err)
	}
	c.waitBlobs(0, c.all()...)
	must(c.nodes[2].disk.Create(late, vfs.WriteCategoryUnspecified)).Close()
	c.waitBlobs(0, 2)
}

// The command that would have told the group of the settled blob fails, and no upload follows it.
func TestALateCopyIsCollectedThoughTheNewsOfItWasLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.put(0, "key", content(1, 50_000))
	c.isolate(0)
	c.eventually("refuse", func() error {
		if _, err := c.nodes[0].s3.Put(t.Context(), "key", nil, blob.Condition{Absent: true}); err == nil || errors.Is(err, blob.ErrPrecondition) {
			return fmt.Errorf("a node that is cut off answers %w", err)
		}
		return nil
	})
	c.waitBlobs(1, 2)
	late := c.blobs(2)[0]
	c.eventually("delete", func() error { return c.nodes[1].s3.Delete(t.Context(), "key") })
	c.waitBlobs(0, 1, 2)
	must(c.nodes[2].disk.Create(late, vfs.WriteCategoryUnspecified)).Close()
	c.reconnect(0)
	c.waitBlobs(0, c.all()...)
}

// A scarceFS has only so many bytes left while full is set.
type scarceFS struct {
	vfs.FS
	full *atomic.Bool
	left uint64
}

func (s scarceFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if s.full.Load() {
		return vfs.DiskUsage{AvailBytes: s.left}, nil
	}
	return s.FS.GetDiskUsage(path)
}

func TestFullDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var full [3]atomic.Bool
	for i, n := range c.nodes {
		n.env.fs = scarceFS{n.disk, &full[i], blobdir.Reserve / 2}
		c.start(i)
	}
	c.waitReady()
	full[0].Store(true)
	objects := c.fill(0, "key", 6)
	c.waitState(CatchingUp, 0)
	full[1].Store(true)
	c.eventually("refuse", func() error {
		_, err := c.nodes[0].s3.Put(t.Context(), "big", content(1, 4<<20), blob.Condition{})
		if err == nil {
			t.Fatal("one copy was enough")
		} else if errors.Is(err, blob.ErrFull) {
			return nil
		}
		return err
	})
	c.eventually("refuse small data, and say so", func() error {
		_, err := c.nodes[0].s3.Put(t.Context(), "small", nil, blob.Condition{})
		if room := c.nodes[2].s3.Room(t.Context()); !errors.Is(err, blob.ErrFull) || room != blob.Scarce {
			_, _, _ = c.nodes[2].s3.Get(t.Context(), "small")
			return fmt.Errorf("room %d: %w", room, err)
		}
		return nil
	})
	etag := must(c.settled(0).Put(t.Context(), "head", []byte("leases and heads go on"), blob.Condition{Absent: true}))
	must(c.settled(0).Put(t.Context(), "head", content(2, 200_000), blob.Condition{ETag: etag}))
	c.expect(0, objects)
	c.eventually("delete", func() error { return c.nodes[0].s3.Delete(t.Context(), "key1") })
	full[0].Store(false)
	full[1].Store(false)
	c.waitReady()
	c.waitBlobs(3*3, 0, 1, 2)
}

// A node on a disk that something else has filled frees a few megabytes of its own, and is then not stuck.
func TestOneSwampedDiskLeavesTheStoreItsRoom(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var full [3]atomic.Bool
	for i, n := range c.nodes {
		n.env.fs = scarceFS{n.disk, &full[i], 4 << 20}
		c.start(i)
	}
	c.waitReady()
	await := func(want blob.Room) {
		t.Helper()
		c.eventually("tell its room", func() error {
			_, _, _ = c.nodes[2].s3.Get(t.Context(), "absent")
			if room := c.nodes[2].s3.Room(t.Context()); room != want {
				return fmt.Errorf("room %d, not %d", room, want)
			}
			return nil
		})
	}
	full[0].Store(true)
	full[1].Store(true)
	await(blob.Scarce)
	full[1].Store(false)
	await(blob.Ample)
}

// Something else takes the reserve too, on every node.
func TestMetadataWaitsForSpace(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var full atomic.Bool
	defer full.Store(false)
	for i, n := range c.nodes {
		n.env.fs = errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite) {
				return syscall.ENOSPC
			}
			return nil
		}))
		c.start(i)
	}
	c.waitReady()
	objects := c.fill(0, "before", 6)
	full.Store(true)
	for _, size := range []int{100, 100_000} {
		if _, err := c.nodes[0].s3.Put(t.Context(), "during", content(1, size), blob.Condition{}); err == nil {
			t.Errorf("%d bytes were acknowledged without being written", size)
		}
	}
	full.Store(false)
	c.fill(1, "after", 6)
	c.expect(2, objects)
}

// hangable returns a disk whose writes wait while hang is locked.
func hangable(disk vfs.FS, hang *sync.RWMutex) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			hang.RLock()
			defer hang.RUnlock()
		}
		return nil
	}))
}

// While no disk syncs, each create is proposed again through other replicas. Then all copies commit.
func TestRepeatedProposalIsNotRefusedByItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	var hang sync.RWMutex
	for i, n := range c.nodes {
		n.env.fs = hangable(n.disk, &hang)
		c.start(i)
	}
	c.waitReady()
	hang.Lock()
	time.AfterFunc(5*data.FirstTry/2, hang.Unlock)
	var created atomic.Int64
	var wg sync.WaitGroup
	for i := range 40 {
		wg.Go(func() {
			in := &s3.PutObjectInput{Bucket: new("stet"), Key: new(fmt.Sprint(i)), IfNoneMatch: new("*")}
			_, err := c.sdk(i%4, "secret").PutObject(t.Context(), in, func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
			if err == nil {
				created.Add(1)
			} else if !strings.Contains(err.Error(), "ServiceUnavailable") {
				t.Errorf("the only create of its key: %v", err)
			}
		})
	}
	if wg.Wait(); created.Load() == 0 {
		t.Error("no create outlasted the hang")
	}
}

func TestHungDiskStallsNoOtherNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var hang sync.RWMutex
	c.nodes[0].env.fs = hangable(c.nodes[0].disk, &hang)
	for i := range 3 {
		c.start(i)
	}
	c.waitReady()
	hang.Lock()
	resume := sync.OnceFunc(hang.Unlock)
	defer resume()
	objects := c.fill(1, "key", 12)
	c.expect(2, objects)
	resume()
	c.waitReady()
	c.waitBlobs(8, 0)
}

// The replicas have begun to write by the time that the client gives up.
func TestAnUploadThatBreaksOffLeavesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	kept := content(1, 3<<20)
	c.put(0, "key", kept)
	broken := io.MultiReader(bytes.NewReader(content(2, 2<<20)), iotest.ErrReader(io.ErrClosedPipe))
	_, err := c.sdk(0, "secret").PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("stet"), Key: new("key"), Body: broken, ContentLength: new(int64(3 << 20))},
		func(o *s3.Options) { o.Retryer = aws.NopRetryer{} })
	if err == nil {
		t.Fatal("two thirds of a body were accepted")
	}
	c.expect(1, map[string][]byte{"key": kept})
	c.waitBlobs(3, c.all()...)
	c.eventually("remove the partial copies", func() error {
		for _, n := range c.nodes {
			if left := must(n.disk.List("/node/data/tmp")); len(left) > 0 {
				return fmt.Errorf("%s has %v", n.cfg.Name, left)
			}
		}
		return nil
	})
}
