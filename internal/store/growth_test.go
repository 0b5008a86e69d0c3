package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/recovery"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

// groups returns how many a node knows of.
func (c *cluster) groups(i int) int {
	if dir := c.nodes[i].blobs.Load(); dir != nil {
		return dir.Groups()
	}
	return 0
}

func (c *cluster) waitGroups(i, want int) {
	c.t.Helper()
	c.eventually("split", func() error {
		if got := c.groups(i); got < want {
			return fmt.Errorf("%d groups, want %d", got, want)
		}
		return nil
	})
}

// keepReading lists and reads objects through a node until stop is called. Any may be refused, and none may be missing or wrong.
func (c *cluster) keepReading(i int, prefix string, objects map[string][]byte) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	done, s, want := make(chan struct{}), c.nodes[i].s3, slices.Sorted(maps.Keys(objects))
	go func() {
		defer close(done)
		for n := 0; timers.Sleep(ctx, 20*time.Millisecond) == nil; n++ {
			key := want[n%len(want)]
			if got, _, err := s.Get(ctx, key); errors.Is(err, blob.ErrNotFound) || err == nil && !bytes.Equal(got, objects[key]) {
				c.t.Errorf("get %s: %d bytes, %v", key, len(got), err)
			}
			if n%10 > 0 {
				continue
			}
			var listed []string
			var failure error
			for o, err := range s.List(ctx, prefix) {
				listed, failure = append(listed, o.Key), errors.Join(failure, err)
			}
			if failure == nil && !slices.Equal(listed, want) {
				c.t.Errorf("listed %d of %d objects", len(listed), len(want))
			}
		}
	}()
	stop = func() { cancel(); <-done }
	c.t.Cleanup(stop)
	return stop
}

func TestAStoreGrowsFromThreeNodesToThirtyAndShrinksUnderLoad(t *testing.T) {
	c := newCluster(t, 3)
	start := func(i int) {
		c.nodes[i].cfg.Zone, c.nodes[i].cfg.Groups, c.nodes[i].env.seats = fmt.Sprint("zone-", i%3), 0, roster.SeatsPerNode
		c.nodes[i].env.pace.Audit = 5 * time.Second
		c.start(i)
	}
	for i := range 3 {
		start(i)
	}
	c.waitReady()
	objects := c.fill(0, "old", 600)
	w, stopReading := c.startWorkload(1), c.keepReading(1, "old", objects)
	coded := map[string][]byte{}
	for len(c.nodes) < 30 {
		for range 9 {
			start(c.add())
		}
		c.waitReady()
		s := c.committer(c.all()...)
		for n := range 12 {
			key := fmt.Sprint("coded/", len(c.nodes), "/", n)
			coded[key] = content(len(coded), 1<<20)
			c.eventually("put "+key, func() error {
				_, err := s.Put(t.Context(), key, coded[key], blob.Condition{})
				return err
			})
		}
	}
	c.waitGroups(29, 96)
	c.waitReady()
	w.progress()
	for i := range c.nodes {
		c.eventually("use every node", func() error {
			if len(c.blobs(i)) == 0 {
				return fmt.Errorf("node %d holds nothing", i)
			}
			return nil
		})
	}
	if !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.blobs.Load().Shards().Used() > 0 }) {
		t.Error("nothing was coded")
	}
	c.expect(29, objects)
	c.expect(29, coded)
	leavers := c.all()[3:]
	for _, i := range leavers {
		c.eventually("remove", func() error { return c.admin.Remove(t.Context(), c.nodes[0].cfg.PeerListen, c.nodes[i].cfg.Name) })
	}
	for left := range len(leavers) { // They share the work, so any may be the last.
		c.eventually("dismiss one more", func() error {
			s, err := c.status(0)
			if err == nil && len(s.Members) >= len(c.nodes)-left {
				err = fmt.Errorf("%d members are left", len(s.Members))
			}
			return err
		})
	}
	c.waitState(Left, leavers...)
	for _, i := range leavers {
		c.wipe(i)
	}
	c.waitReady()
	w.progress()
	stopReading()
	c.shutDown(2)
	w.check(0)
	c.expect(1, objects)
	c.expect(1, coded)
}

// blobsSince returns the blobs on a node that each node has uploaded in the run that it began at its time.
func (c *cluster) blobsSince(i int, began []time.Time) (blobs []string) {
	for j, since := range began {
		answer, err := c.request(j, http.MethodHead, "old0", nil, nil)
		if err != nil {
			return []string{err.Error()}
		}
		for _, name := range c.blobs(i) {
			ticket := must(catalog.ParseTicket(path.Base(name)))
			if fmt.Sprintf("%x", uint64(ticket.Node)) == answer.Get(blob.NodeHeader) && ticket.Run >= uint64(since.UnixMicro()) {
				blobs = append(blobs, name)
			}
		}
	}
	return blobs
}

// Two groups become 32 while nodes crash, lose their power together, and come back empty.
func TestGroupsSplitThroughFaults(t *testing.T) {
	t.Parallel()
	t.Run("a wipe follows a reboot", func(t *testing.T) { splitThroughFaults(t, true, false) })
	t.Run("a wipe overtakes a reboot", func(t *testing.T) { splitThroughFaults(t, true, true) })
	t.Run("a wipe overtakes a crash", func(t *testing.T) { splitThroughFaults(t, false, true) })
}

func splitThroughFaults(t *testing.T, reboot, overtaken bool) {
	t.Parallel()
	c, rng := newCluster(t, 3), rand.New(rand.NewPCG(1, 2))
	for i, n := range c.nodes {
		n.cfg.Groups = 2
		c.start(i)
	}
	c.waitReady()
	objects := c.fill(0, "old", 120)
	w, stopReading := c.startWorkload(2), c.keepReading(1, "old", objects)
	for i, n := range c.nodes {
		c.shutDown(i)
		n.env.seats = 32
	}
	began := make([]time.Time, len(c.nodes))
	for round, fault := range []func(){
		func() {},
		func() { c.crash(rng, 1) },
		func() { c.powerOff(rng, 0, 1, 2) },
		func() {
			if reboot {
				c.powerOff(rng, 2)
			} else {
				c.waitReady(2) // Until then its doubt from the power cut would outlast the crash.
				c.crash(rng, 2)
			}
			w.progress()
		},
		func() {
			if !overtaken {
				c.waitJoined(2)
			}
			c.wipe(1)
		},
	} {
		if round > 0 && (round != 4 || !overtaken) { // No split begins while a node is down.
			c.waitGroups(0, 2<<round)
			time.Sleep(time.Duration(rng.IntN(500)) * time.Millisecond)
		}
		fault()
		for i, n := range c.nodes {
			if n.stop == nil && (round != 3 || !overtaken) {
				began[i] = time.Now()
				c.start(i)
			}
		}
	}
	if reboot && overtaken {
		c.vouch(2)
	}
	c.waitReady()
	w.progress()
	stopReading()
	w.check(0)
	for o, err := range c.nodes[0].s3.List(t.Context(), "k") {
		c.eventually("delete", func() error { return c.nodes[0].s3.Delete(t.Context(), must(o, err).Key) })
	}
	// Only the last uploads of the nine runs that have ended, by two clients each, may wait until they are old.
	c.eventually("collect at once", func() error {
		for i := range c.nodes {
			if all, recent := len(c.blobs(i)), c.blobsSince(i, began); all > 80+2*9 || len(recent) > 0 {
				return fmt.Errorf("node %d has %d blobs, and of the last runs %v", i, all, recent)
			}
		}
		return nil
	})
	for i, n := range c.nodes {
		c.shutDown(i)
		n.env.pace.Orphan = time.Second
		c.start(i)
	}
	for i := range c.nodes {
		c.waitBlobs(80, i)
		c.expect(i, objects)
	}
}

// The client is that of a worker which has last heard from a node before the split.
func TestACommitOfOneWhoHasNotHeardOfASplitLandsAndKeepsItsGuard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	var stale []blob.Store
	for range 3 {
		stale = append(stale, c.settledCommitter(0))
	}
	groupOf := func(key string, groups int) int { return blob.GroupOf("stet/"+key, groups) }
	var parted []string // They share a group with the head until the split.
	for n := 0; len(parted) < 3; n++ {
		if key := fmt.Sprint("pack", n); groupOf(key, 8) == groupOf("head", 8) && groupOf(key, 16) != groupOf("head", 16) {
			parted = append(parted, key)
		}
	}
	objects := map[string][]byte{parted[1]: content(1, 20_000), parted[2]: content(2, 20_000)}
	for key, data := range objects {
		c.put(0, key, data)
	}
	for i, n := range c.nodes {
		c.shutDown(i)
		n.env.seats = 16
		c.start(i)
	}
	for i := range c.nodes {
		c.waitGroups(i, 16)
	}
	c.waitReady()
	guardOf := func(key string, groups int) string {
		return recovery.GuardKey(func(name string) bool { return groupOf(name, groups) == groupOf(key, groups) })
	}
	c.put(0, guardOf(parted[0], 16), []byte("second"))
	c.put(0, guardOf("head", 16), []byte("second"))
	commit := blob.Commit{
		PackKey: parted[0], Pack: content(0, 20_000), Key: "head", Data: []byte("new"), Condition: blob.Condition{Absent: true},
		Drop: []string{parted[1]}, Guard: blob.Guard{Key: guardOf("head", 8), Value: "second"},
	}
	if first, again := must(stale[0].Commit(t.Context(), commit)), must(stale[1].Commit(t.Context(), commit)); first != again {
		t.Errorf("the tags are %s and %s", first, again)
	}
	late := blob.Commit{Drop: []string{parted[2], "head"}, Guard: blob.Guard{Key: commit.Guard.Key, Value: "first"}}
	if _, err := stale[2].Commit(t.Context(), late); !errors.Is(err, blob.ErrPrecondition) {
		t.Errorf("a deletion from before the last recovery: %v", err)
	}
	if _, _, err := c.settled(0).Get(t.Context(), parted[1]); !errors.Is(err, blob.ErrNotFound) {
		t.Errorf("what the commit has dropped: %v", err)
	}
	c.expect(1, map[string][]byte{"head": commit.Data, parted[0]: commit.Pack, parted[2]: objects[parted[2]]})
}
