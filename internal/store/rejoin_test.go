package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/member"
)

func TestEveryNodeIsWipedInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "key", 60)
	for i := range 3 {
		c.wipe(i)
		c.start(i)
		c.waitReady(i)
		if got := len(c.blobs(i)); got != 40 {
			t.Fatalf("node %d is ready with %d of 40 blobs", i, got)
		}
	}
	c.expect(0, objects)
}

func TestNodeIsWipedAgainWhileItRejoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "key", 30)
	for life := 800 * time.Millisecond; life <= 2200*time.Millisecond; life += 200 * time.Millisecond {
		c.wipe(2)
		c.start(2)
		time.Sleep(life)
	}
	c.waitReady()
	c.shutDown(0)
	c.expect(2, objects)
}

// Nodes 0 and 1 commit without node 2. Then 0 dies and 1 forgets. If 1 could vote, it would
// elect 2, and the commit would be lost.
func TestWipedNodeDoesNotElectOneThatIsBehind(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.put(0, "head", []byte("old"))
	c.shutDown(2)
	c.put(0, "head", []byte("new"))
	c.shutDown(0)
	c.wipe(1)
	c.start(1)
	c.start(2)
	for start := time.Now(); time.Since(start) < 4*time.Second; time.Sleep(100 * time.Millisecond) {
		for _, i := range []int{1, 2} {
			if data, _, err := c.nodes[i].s3.Get(t.Context(), "head"); err == nil || errors.Is(err, blob.ErrNotFound) {
				t.Fatalf("node %d answered %q, %v", i, data, err)
			}
		}
	}
	c.start(0)
	c.waitReady()
	c.expect(1, map[string][]byte{"head": []byte("new")})
}

func TestOldDiskRejoinsAsNew(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "early", 30)
	backup := c.nodes[1].disk.CrashClone(vfs.CrashCloneCfg{}) // of the very run that goes on
	c.shutDown(2)
	maps.Copy(objects, c.fill(0, "late", 30))
	c.shutDown(1)
	c.shutDown(0) // the witness must remember over a restart
	c.start(0)
	c.start(2)
	c.waitReady(0)
	c.nodes[1].setDisk(backup)
	var log syncBuffer
	c.nodes[1].cfg.Log = log.logger()
	c.start(1)
	c.waitReady()
	if !strings.Contains(log.String(), member.ErrOutdated.Error()) {
		t.Errorf("the old disk went unnoticed:\n%s", log.String())
	}
	c.shutDown(0)
	c.expect(1, objects)
	c.start(0)
	c.eventually("drop the old metadata", func() error {
		if hasAside(backup, "/node") {
			return errors.New("still there")
		}
		return nil
	})
}

func TestDamagedMetadataRejoinsAsNew(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "key", 30)
	for i, suffix := range []string{".log", ".sst", "MANIFEST"} {
		c.shutDown(i)
		if suffix == ".sst" { // a restart turns the write-ahead log into a table
			c.start(i)
			c.waitReady(i)
			c.shutDown(i)
		}
		hit := false
		for _, name := range must(c.nodes[i].disk.List("/node/meta")) {
			if data := must(c.nodes[i].disk.UnsafeGetFileDataBuffer("/node/meta/" + name)); strings.Contains(name, suffix) && len(data) > 0 {
				for at := len(data) / 4; at < len(data); at += 64 {
					data[at] ^= 1
				}
				hit = true
			}
		}
		if !hit {
			t.Fatalf("no %s file to damage", suffix)
		}
		c.start(i)
		c.waitReady()
		c.expect(i, objects)
	}
}

func TestNodeFarBehindGetsSnapshots(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for i, n := range c.nodes {
		n.cfg.Groups = 1
		c.start(i)
	}
	c.waitReady()
	c.fill(0, "gone", 9)
	c.shutDown(2)
	for j := range 9 {
		c.eventually("delete", func() error { return c.nodes[0].s3.Delete(t.Context(), fmt.Sprint("gone", j)) })
	}
	objects := c.fill(0, "kept", 9)
	var wg sync.WaitGroup
	for w := range 8 {
		wg.Go(func() {
			for j := range 100 {
				c.put(w%2, fmt.Sprint("churn", w), content(j, 10))
			}
		})
	}
	wg.Wait()
	c.shutDown(0) // its log has been truncated, and must load
	c.start(0)
	c.start(2)
	c.waitReady()
	c.waitBlobs(6, 2)
	c.powerOff(rand.New(rand.NewPCG(1, 1)), 2)
	c.start(2)
	c.waitJoined(2)
	c.shutDown(1)
	c.expect(2, objects)
	if _, _, err := c.settled(2).Get(t.Context(), "gone1"); !errors.Is(err, blob.ErrNotFound) {
		t.Errorf("a deleted object: %v", err)
	}
}

func TestNodeMovesToAnotherAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "key", 6)
	c.shutDown(1)
	c.nodes[1].cfg.PeerListen = c.subnet + "99:9901"
	c.start(1)
	c.waitReady()
	c.shutDown(0)
	c.expect(1, objects)
}

func TestSecondNodeOfOneNameIsKeptOut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	twin := c.add()
	c.nodes[twin].cfg.Name = c.nodes[0].cfg.Name
	c.start(twin)
	c.eventually("refuse the twin", func() error {
		s, err := c.status(twin)
		if err == nil && (s.State != Joining || !strings.Contains(s.Reason, "is called store-0 too")) {
			err = fmt.Errorf("%+v", s)
		}
		return err
	})
	c.waitReady(0)
}

func TestLongDeadNodeIsRebuiltElsewhere(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for i, n := range c.nodes {
		n.env.awayAfter = 2 * time.Second
		c.start(i)
	}
	c.waitReady()
	objects := c.fill(0, "key", 30)
	c.shutDown(3)
	c.waitBlobs(3*20, 0, 1, 2)
	c.start(3)
	c.waitReady(3)
	c.waitBlobs(3*20, c.all()...)
	c.shutDown(0)
	c.expect(3, objects)
}

type syncBuffer struct {
	mu sync.Mutex
	b  bytes.Buffer
}

func (s *syncBuffer) logger() *slog.Logger { return slog.New(slog.NewTextHandler(s, nil)) }

func (s *syncBuffer) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.b.Write(p)
}

func (s *syncBuffer) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.b.String()
}
