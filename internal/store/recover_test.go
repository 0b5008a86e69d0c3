package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/rebuild"
)

// operator returns what an admin reaches a node's S3 address with.
func (c *cluster) operator(i int) (*Admin, blob.Store) {
	conf, cfg := must(c.authority.Issue(pki.Admin, "admin")).ClientTLS(pki.Store), c.clientConfig(i)
	cfg.Certificates = conf.Certificates
	admin := NewAdmin(conf)
	c.t.Cleanup(admin.Close)
	return admin, must(blob.NewS3(cfg))
}

func (c *cluster) rebuild(admin *Admin, i int) (d rebuild.Damage) {
	c.t.Helper()
	c.eventually("rebuild", func() (err error) {
		d, err = admin.Rebuild(c.t.Context(), c.nodes[i].cfg.Listen)
		return err
	})
	return d
}

func TestRebuildFromTheLastDisk(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3), t.Context()
	admin, privileged := c.operator(1)
	addr := c.nodes[1].cfg.Listen
	objects := c.fill(0, "key", 30)
	if d := c.rebuild(admin, 1); len(d.Survivors) > 0 {
		t.Fatalf("a sound store was rebuilt: %+v", d)
	}
	before := c.blobs(0)
	c.put(0, "holed", content(1, blobdir.Small))
	c.waitBlobs(21, 0)
	c.expect(0, map[string][]byte{"holed": content(1, blobdir.Small)})
	c.waitReady()
	c.shutDown(0)
	for _, path := range c.blobs(0) {
		if !slices.Contains(before, path) {
			_ = c.nodes[0].disk.Remove(path)
		}
	}
	c.put(1, "missed", nil)
	c.shutDown(1)
	c.shutDown(2)
	lost := c.nodes[2].disk
	c.wipe(1)
	c.start(0)
	c.start(1)

	// Node 2 may only be away, with a write that nobody else has.
	c.eventually("refuse while a member is silent", func() error {
		if _, err := admin.Rebuild(ctx, addr); !strings.Contains(fmt.Sprint(err), "store-2 does not answer") {
			return fmt.Errorf("got %w", err)
		}
		return nil
	})
	c.wipe(2)
	c.start(2)
	if _, err := c.admin.Rebuild(ctx, addr); !strings.Contains(fmt.Sprint(err), "may not call") {
		t.Fatalf("a controller's rebuild: %v", err)
	}
	d := c.rebuild(admin, 1)
	if len(d.Survivors) != d.Groups || !slices.Equal(d.Dropped, []string{"stet/holed"}) {
		t.Fatalf("the damage is %+v", d)
	}

	c.shutDown(0) // It stays closed over a restart, and for a second try.
	c.start(0)
	if again := c.rebuild(admin, 1); len(again.Survivors) != d.Groups || !slices.Equal(again.Dropped, d.Dropped) {
		t.Fatalf("the damage is then %+v", again)
	}
	for i, n := range c.nodes {
		_, _, read := n.s3.Get(ctx, "key0")
		_, write := n.s3.Put(ctx, "key0", nil, blob.Condition{})
		if !strings.Contains(fmt.Sprint(read), "closed until") || !strings.Contains(fmt.Sprint(write), "closed until") {
			t.Fatalf("node %d serves a client: %v; %v", i, read, write)
		}
	}
	objects["mended"] = content(2, 100_000)
	c.eventually("write as an admin", func() error {
		_, err := privileged.Put(ctx, "mended", objects["mended"], blob.Condition{})
		return err
	})
	c.eventually("reopen", func() error { return admin.Reopen(ctx, addr, d) })
	c.waitReady()

	c.shutDown(2) // The lost disk turns up, and must not be believed.
	c.nodes[2].setDisk(lost)
	c.start(2)
	c.waitReady()
	c.shutDown(0)
	c.expect(2, objects)
	for _, key := range []string{"missed", "holed"} {
		c.eventually("get "+key, func() error {
			if _, _, err := c.nodes[2].s3.Get(ctx, key); !errors.Is(err, blob.ErrNotFound) {
				return fmt.Errorf("got %w", err)
			}
			return nil
		})
	}
}

func TestRebuildLeavesSoundGroupsOpen(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	admin, _ := c.operator(4)
	objects := c.fill(0, "key", 30)
	c.waitBlobs(3*20, c.all()...)
	c.expect(2, objects)
	c.waitReady()
	for i := range 2 {
		c.shutDown(i)
	}
	for i := range 2 {
		c.nodes[i].setDisk(vfs.NewCrashableMem())
		c.start(i)
	}
	d := c.rebuild(admin, 4)
	sound := maps.Clone(objects)
	maps.DeleteFunc(sound, func(key string, _ []byte) bool { return d.Covers("stet", key) })
	if len(sound) == 0 || len(sound) == len(objects) || len(d.Dropped) > 0 {
		t.Fatalf("%d objects are sound after %+v", len(sound), d)
	}
	c.expect(3, sound)
	c.eventually("reopen", func() error { return admin.Reopen(t.Context(), c.nodes[4].cfg.Listen, d) })
	c.waitReady()
	c.expect(0, objects)
}

// The last of three nodes is being replaced. Its successor has all the metadata and none of the data when the other two lose their disks.
func TestRebuildKeepsWhatOnlyALeavingNodeHolds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.nodes[2].cfg.Name = "store-9" // It comes after its successor by name.
	for i := range 3 {
		c.start(i)
	}
	c.waitReady()
	objects := map[string][]byte{}
	for i := range 16 {
		key := fmt.Sprint("pack", i)
		objects[key] = content(i, blobdir.Small)
		c.put(0, key, objects[key])
	}
	c.waitBlobs(3*len(objects), 0, 1, 2)

	copies := refusal{under: "/node/data/tmp/"}
	copies.on(c.nodes[c.add()])
	c.start(3)
	c.eventually("join", func() error {
		if s, err := c.status(0); len(s.Members) < 4 {
			return fmt.Errorf("not yet: %w", err)
		}
		return nil
	})
	c.eventually("remove", func() error { return c.admin.Remove(t.Context(), c.nodes[0].cfg.PeerListen, "store-9") })
	c.eventually("the successor asks for the data", func() error {
		if n := copies.count.Load(); n < int64(4*len(objects)) {
			return fmt.Errorf("%d times so far", n)
		}
		return nil
	})

	for i := range 2 {
		c.shutDown(i)
	}
	for i := range 2 {
		c.nodes[i].setDisk(vfs.NewCrashableMem())
		c.start(i)
	}
	admin, _ := c.operator(2)
	d := c.rebuild(admin, 2)
	if len(d.Dropped) > 0 {
		t.Fatalf("the rebuild from %v deleted %v", d.Survivors, d.Dropped)
	}
	copies.over.Store(true)
	c.eventually("reopen", func() error { return admin.Reopen(t.Context(), c.nodes[0].cfg.Listen, d) })
	c.waitState(Left, 2)
	c.shutDown(2)
	c.expect(0, objects)
}

func TestRebuildWithSuccessorsAtNewAddresses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "key", 12)
	c.waitReady()
	for i, n := range c.nodes[:2] {
		c.wipe(i)
		n.cfg.PeerListen = strings.Replace(n.cfg.PeerListen, ":9901", ":9902", 1)
	}
	c.start(0)
	c.start(1)
	c.recoverThrough(2)
	c.expect(0, objects)
}

func TestRebuildOpensTheGroupsThatSurvive(t *testing.T) {
	t.Parallel()
	for survivor := range 4 { // One of them lacks the roster's group.
		t.Run(fmt.Sprint(survivor), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 4)
			objects := c.fill(0, "key", 24)
			c.waitReady()
			lost := slices.Delete(c.all(), survivor, survivor+1)
			for _, i := range lost {
				c.wipe(i)
			}
			for _, i := range lost {
				c.start(i)
			}
			admin, _ := c.operator(survivor)
			var d rebuild.Damage
			c.eventually("assess", func() (err error) {
				d, err = admin.Assess(t.Context(), c.nodes[survivor].cfg.Listen)
				return err
			})
			if len(d.Gone) != d.Groups/4 {
				t.Fatalf("the damage is %+v", d)
			}
			c.recoverThrough(0)
			maps.DeleteFunc(objects, func(key string, _ []byte) bool { return slices.Contains(d.Gone, blob.GroupOf("stet/"+key, d.Groups)) })
			maps.Copy(objects, c.fill(0, "later", 24))
			c.expect(lost[0], objects)
		})
	}
}
