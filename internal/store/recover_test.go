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
)

// operator returns what an admin reaches a node's S3 address with.
func (c *cluster) operator(i int) (*Admin, blob.Store) {
	conf, cfg := must(c.authority.Issue(pki.Admin, "admin")).ClientTLS(pki.Store), c.clientConfig(i)
	cfg.Certificates = conf.Certificates
	admin := NewAdmin(conf)
	c.t.Cleanup(admin.Close)
	return admin, must(blob.NewS3(cfg))
}

func (c *cluster) rebuild(admin *Admin, i int) (d Damage) {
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
	if again := c.rebuild(admin, 1); len(again.Survivors) != d.Groups {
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
