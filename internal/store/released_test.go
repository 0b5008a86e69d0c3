package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// The archive holds three disks that commit ddd961b wrote, and must never be written again.
// Node 2 had been wiped and rebuilt, and node 1 was down for the last seven writes.
func releasedCluster(t *testing.T) *cluster {
	const subnet = "127.77.77."
	root := t.TempDir()
	if out, err := exec.Command("tar", "-C", root, "-xzf", "testdata/first-release.tar.gz").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Parallel() // Not before: until it executes, the child holds the ports of nodes that other tests restart.
	c := newCluster(t, 3, onDisk)
	for i, n := range c.nodes {
		dial := n.env.dial
		n.env.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			return dial(ctx, network, strings.Replace(addr, subnet, c.subnet, 1))
		}
		n.cfg.Dir = filepath.Join(root, n.cfg.Name)
		n.cfg.PeerAdvertise = fmt.Sprint(subnet, i+1, ":9901")
	}
	return c
}

func TestAStoresVersionWaitsForItsClusters(t *testing.T) {
	c := releasedCluster(t)
	stored := func() version.Version {
		var r roster.Roster
		c.waitReady()
		c.shutDown(0)
		db := must(openMeta(c.nodes[0].cfg, vfs.Default))
		must(record.Load(db, []byte("n/roster"), &r))
		if stamp := must(member.BeginRun(db, c.nodes[0].cfg.Name)).Format; stamp != version.Disk.Stamp(r.Format()) {
			t.Errorf("the disk has the stamp %d", stamp)
		}
		must(0, db.Close())
		c.start(0)
		return r.Format()
	}
	c.start(0)
	c.start(2)
	c.put(0, format.SerialKey, []byte("1"))
	c.start(1)
	c.eventually("hear of the last upgrade", func() error {
		if s, err := c.status(0); s.Lowest != uint32(version.Current) {
			return errors.Join(errors.New("a node is old"), err)
		}
		return nil
	})
	if time.Sleep(time.Second); stored() != version.Oldest {
		t.Fatal("it has risen before the cluster's")
	}
	c.put(1, version.Key, fmt.Append(nil, version.Current))
	c.eventually("rise", func() error {
		if stored() != version.Current {
			return errors.New("it has not")
		}
		return nil
	})
}

func TestReleasedDisksOpenWhole(t *testing.T) {
	c := releasedCluster(t)
	var log syncBuffer
	for i, n := range c.nodes {
		n.cfg.Log = log.logger()
		c.start(i)
	}
	c.waitReady()
	if strings.Contains(log.String(), "aside") {
		t.Errorf("a disk was not trusted:\n%s", log.String())
	}
	objects := map[string][]byte{"head": []byte("released")}
	for j := range 24 {
		objects[fmt.Sprint("key", j)] = bytes.Repeat(fmt.Append(nil, "value ", j, ";"), []int{10, 3000, 20000}[j%3])
	}
	for i, n := range c.nodes {
		c.expect(i, objects)
		if damaged := must(c.admin.Scrub(t.Context(), n.cfg.PeerListen)); damaged != 0 {
			t.Errorf("node %d has %d damaged blobs", i, damaged)
		}
	}
	s := c.settled(1)
	if _, _, err := s.Get(t.Context(), "deleted"); !errors.Is(err, blob.ErrNotFound) {
		t.Errorf("a deleted object: %v", err)
	}
	if _, err := s.Put(t.Context(), "head", nil, blob.Condition{ETag: `"23690fd759f17135ec9879b56ff2600c"`}); err != nil {
		t.Errorf("a swap from the tag that the release gave: %v", err)
	}
}

func TestANodeThatKnowsNoStoreVouchesForNoVersion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.start(0)
	c.waitReason(0, "not all founding nodes")
	if lowest, _ := c.admin.Lowest(t.Context(), slices.Values(c.nodes[0].cfg.Peers)); lowest > version.Oldest {
		t.Errorf("all nodes are said to have version %d", lowest)
	}
}
