package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/record"
)

// flip turns a bit wherever a file under a node's directory holds the 32 bytes at the start of mark.
func (c *cluster) flip(i int, dir string, mark []byte) {
	c.t.Helper()
	disk, hit := c.nodes[i].disk, false
	dir = path.Join(c.nodes[i].cfg.Dir, dir)
	for _, name := range must(disk.List(dir)) {
		data := must(disk.UnsafeGetFileDataBuffer(path.Join(dir, name)))
		for at := bytes.Index(data, mark[:32]); at >= 0; at = bytes.Index(data, mark[:32]) {
			data[at], hit = data[at]^1, true
		}
	}
	if !hit {
		c.t.Fatalf("node %d does not have those bytes in %s", i, dir)
	}
}

// stopWithSmallObjects returns a store that is down, node 0 first, whose tables hold an object in each group, and those objects' keys by group.
func stopWithSmallObjects(t *testing.T) (c *cluster, objects map[string][]byte, keys map[int]string) {
	c, objects, keys = startCluster(t, 3), map[string][]byte{}, map[int]string{}
	for n := 0; len(keys) < c.nodes[0].cfg.Groups; n++ {
		key := fmt.Sprint("key", n)
		objects[key], keys[blob.GroupOf("stet/"+key, c.nodes[0].cfg.Groups)] = content(n, 12_000), key
		c.put(0, key, objects[key])
	}
	c.waitReady()
	c.shutDown(0)
	c.put(1, blobtest.Beside(c.nodes[0].s3, keys[3], "missed"), nil) // So node 0's state is behind the others' logs.
	c.each(c.shutDown)
	for _, n := range c.nodes {
		db := must(openMeta(n.cfg, n.disk))
		must(0, errors.Join(db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), db.Close()))
	}
	return c, objects, keys
}

func TestABadBitInEachNodesMetadataLosesNothing(t *testing.T) {
	t.Parallel()
	c, objects, keys := stopWithSmallObjects(t)
	var log syncBuffer
	for i, n := range c.nodes {
		c.flip(i, metaDir, objects[keys[1+2*i]][6000:])
		n.cfg.Log = log.logger()
		c.start(i)
	}
	for i := range c.nodes {
		c.expect(i, objects)
	}
	c.waitReady()
	if strings.Count(log.String(), "mending the metadata") != 3 || strings.Contains(log.String(), "aside") {
		t.Errorf("not each node was mended once:\n%s", log.String())
	}
}

func TestMetadataThatNoNodeCanMendStaysInPlace(t *testing.T) {
	t.Parallel()
	c, objects, keys := stopWithSmallObjects(t)
	sound := c.copyDisk(0)
	mark := objects[keys[3]][6000:]
	for i := range c.nodes {
		c.flip(i, metaDir, mark)
		c.start(i)
	}
	for i := range c.nodes {
		c.waitReason(i, "no other node has supplied group")
	}
	c.shutDown(0)
	c.nodes[0].setDisk(sound)
	c.start(0)
	c.waitReady()
	c.expect(1, objects)
}

// A rottingFS turns a bit in what it reads from a database's tables, wherever those hold the bytes in rot.
type rottingFS struct {
	vfs.FS
	rot *atomic.Pointer[[]byte]
}

type rottingFile struct {
	vfs.File
	rot *atomic.Pointer[[]byte]
}

func (r rottingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := r.FS.Open(name, opts...)
	if err != nil || path.Base(path.Dir(name)) != metaDir || path.Ext(name) != ".sst" {
		return f, err
	}
	return rottingFile{f, r.rot}, nil
}

// Rename ends the rot when the database is replaced.
func (r rottingFS) Rename(old, name string) error {
	if path.Base(name) == metaDir {
		r.rot.Store(nil)
	}
	return r.FS.Rename(old, name)
}

func (f rottingFile) ReadAt(p []byte, off int64) (int, error) {
	n, err := f.File.ReadAt(p, off)
	if mark := f.rot.Load(); mark != nil && bytes.Contains(p[:n], *mark) {
		p[bytes.Index(p, *mark)] ^= 1
	}
	return n, err
}

func TestAScrubFindsAndMendsASmallObject(t *testing.T) {
	t.Parallel()
	c, objects, keys := stopWithSmallObjects(t)
	var rot atomic.Pointer[[]byte]
	c.nodes[0].env.fs = rottingFS{c.nodes[0].disk, &rot}
	for i := range c.nodes {
		c.start(i)
	}
	c.waitReady()
	if found := c.scrub(0); found != 0 {
		t.Fatalf("a scrub of a sound node finds %d", found)
	}
	c.expect(0, objects) // Pebble's cache now hides the damage from every read.
	rot.Store(new(objects[keys[3]][6000:6032]))
	// A compaction may meet the damage first, and end the run under the scrub.
	if found, err := c.admin.Scrub(t.Context(), c.nodes[0].cfg.PeerListen); found != 1 && err == nil && rot.Load() != nil {
		t.Fatalf("the scrub finds %d", found)
	}
	if c.waitReady(); rot.Load() != nil {
		t.Fatal("the node is ready with its damage")
	}
	c.expect(0, objects)
}

func TestAfterACrashOneGoodCopyOfEachBlockIsEnough(t *testing.T) {
	t.Parallel()
	c, data := startCluster(t, 3), content(1, 300_000)
	c.put(0, "key", data)
	c.waitBlobs(3, c.all()...)
	c.waitReady()
	c.put(0, "later", nil) // Its sync also makes the applied state durable, so the first audit knows of the blob.
	c.waitReady()
	c.crash(rand.New(rand.NewPCG(1, 1)), c.all()...)
	for i := range c.nodes {
		c.flip(i, dataDir+"/segments", data[i*65536+100:])
		c.start(i)
	}
	c.waitReady()
	for i := range c.nodes {
		if found := c.scrub(i); found != 0 {
			t.Errorf("node %d is ready with %d damaged copies", i, found)
		}
	}
	c.expect(0, map[string][]byte{"key": data})
}

func TestAScrubFindsALostFileOfShards(t *testing.T) {
	c := startCoded(t, 9, func(n *testNode) { n.env.pace.Audit = time.Hour })
	c.putStripes(8, packSize)
	c.waitReady()
	c.eraseShards(4)
	c.scrub(4)
	if c.waitReady(); c.shardsOn(4) < 8 {
		t.Fatalf("the node is ready with %d shards", c.shardsOn(4))
	}
}

func TestBadBitsInOneGroupOnEveryNodeLoseNothing(t *testing.T) {
	t.Parallel()
	c, objects := startCluster(t, 3), map[string][]byte{}
	var beside []string
	for n := 0; len(beside) < 9; n++ {
		key := fmt.Sprintf("key%03d", n)
		objects[key] = content(n, 12_000)
		if c.put(0, key, objects[key]); blob.GroupOf("stet/"+key, c.nodes[0].cfg.Groups) == 3 {
			beside = append(beside, key)
		}
	}
	c.eventually("stop with one state on all nodes", func() error { // An election as they stop adds an entry on some.
		c.waitReady()
		c.each(c.isolate)
		c.each(c.shutDown)
		c.each(c.reconnect)
		indexes := map[uint64]bool{}
		for _, n := range c.nodes {
			var at groups.Position
			db := must(openMeta(n.cfg, n.disk))
			must(record.Load(db, catalog.SpaceOf(3).Position(), &at))
			must(0, errors.Join(db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), db.Close()))
			indexes[at.Index] = true
		}
		if len(indexes) == 1 {
			return nil
		}
		c.each(c.start)
		return errors.New("they differ")
	})
	for i := range c.nodes {
		c.flip(i, metaDir, objects[beside[1+3*i]][6000:])
		c.start(i)
	}
	c.each(func(i int) { c.expect(i, objects) })
}

func TestBadBitsInOneGroupAtThreeStatesLoseNothing(t *testing.T) {
	t.Parallel()
	c, objects := startCluster(t, 3), map[string][]byte{}
	var beside []string
	for n := 0; len(beside) < 12; n++ {
		if key := fmt.Sprintf("key%03d", n); blob.GroupOf("stet/"+key, c.nodes[0].cfg.Groups) == 3 {
			objects[key], beside = content(n, 12_000), append(beside, key)
			c.put(0, key, objects[key])
		}
	}
	c.waitReady()
	c.shutDown(0)
	rewrite := func(key string) {
		objects[key] = content(1000, 12_000)
		c.put(2, key, objects[key])
	}
	rewrite(beside[10])
	// Node 1 gets the state of before a last write, as a crash can leave it. Its log has that write.
	c.shutDown(1)
	earlier := must(openMeta(c.nodes[1].cfg, c.copyDisk(1)))
	defer earlier.Close()
	c.start(1)
	rewrite(beside[11])
	c.waitReady()
	c.each(c.shutDown)
	for i, n := range c.nodes {
		db := must(openMeta(n.cfg, n.disk))
		if i == 1 {
			rewind(db, earlier, 3)
		}
		must(0, errors.Join(db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), db.Close()))
		c.flip(i, metaDir, objects[beside[1+3*i]][6000:])
	}
	for i, n := range c.nodes {
		n.env.damaged = true // So none applies a further entry before it meets its damage.
		c.start(i)
	}
	c.each(func(i int) { c.expect(i, objects) })
}

func TestANodeWithoutRoomToMendMakesRoomToRejoin(t *testing.T) {
	t.Parallel()
	c, objects, keys := stopWithSmallObjects(t)
	n := c.nodes[0]
	c.flip(0, metaDir, objects[keys[3]][6000:])
	must(0, must(n.disk.Create(path.Join(n.cfg.Dir, metaDir, "bulk"), "")).Close())
	n.env.fs = bulkyFS{n.disk, n.cfg.Dir}
	c.each(c.start)
	c.waitReady()
	c.fill(1, "later", 3)
	c.waitReady()
	c.expect(0, objects)
}

// A bulkyFS has no room for a snapshot or a blob while it has the database that holds a file called bulk.
type bulkyFS struct {
	vfs.FS
	dir string
}

func (b bulkyFS) full() bool {
	_, inUse := b.Stat(path.Join(b.dir, metaDir, "bulk"))
	_, aside := b.Stat(path.Join(b.dir, member.AsideDir, "bulk"))
	return inUse == nil || aside == nil
}

func (b bulkyFS) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if b.full() {
		return vfs.DiskUsage{AvailBytes: 16 * mib}, nil
	}
	return b.FS.GetDiskUsage(dir)
}

func (b bulkyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if path.Base(path.Dir(name)) == incomingDir && b.full() {
		return nil, syscall.ENOSPC
	}
	return b.FS.Create(name, category)
}

// A running node has its tables' footers in memory. Its next run can read nothing of them, not even its votes.
func TestNodesWithDamagedFootersTakeTurns(t *testing.T) {
	t.Parallel()
	c, objects, _ := stopWithSmallObjects(t)
	c.each(c.start)
	c.waitReady()
	for i := range 2 {
		c.expect(i, objects)
		disk, dir := c.nodes[i].disk, path.Join(c.nodes[i].cfg.Dir, metaDir)
		tables := slices.DeleteFunc(must(disk.List(dir)), func(name string) bool { return path.Ext(name) != ".sst" })
		f := must(disk.OpenReadWrite(path.Join(dir, slices.Max(tables)), ""))
		must(f.WriteAt([]byte("bad"), must(f.Stat()).Size()-3))
		must(0, f.Close())
	}
	for i := range 2 {
		if found := c.scrub(i); found != 1 {
			t.Fatalf("the scrub of node %d finds %d", i, found)
		}
	}
	c.waitReady()
	c.each(func(i int) { c.expect(i, objects) })
}
