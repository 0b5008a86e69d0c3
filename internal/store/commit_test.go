package store

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/recovery"
)

// committer returns a streaming client of these nodes.
func (c *cluster) committer(nodes ...int) blob.Store { return c.streaming(c.clientConfig(nodes...)) }

func (c *cluster) settledCommitter(nodes ...int) blob.Store {
	return blobtest.Settled{Store: c.committer(nodes...)}
}

// streaming returns a client that has heard that the store takes commit streams.
func (c *cluster) streaming(cfg blob.Config) blob.Store {
	s := must(blob.NewS3(cfg))
	c.eventually("hear of streams", func() error {
		if _, _, err := s.Get(c.t.Context(), "none"); s.Group("none") == blob.NoGroup {
			return fmt.Errorf("not yet: %w", err)
		}
		return nil
	})
	return s
}

func commitOf(s blob.Store, head string, n int, cond blob.Condition) blob.Commit {
	return blob.Commit{PackKey: blobtest.Beside(s, head, fmt.Sprint(head, "/", n)), Pack: content(n, 20_000), Key: head, Data: fmt.Append(nil, head, n), Condition: cond}
}

func TestARepeatedCommitLandsOnceAndARefusedOneLeavesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	first := commitOf(c.committer(0), "head", 1, blob.Condition{Absent: true})
	etag := must(c.settledCommitter(0).Commit(t.Context(), first))
	if again, err := c.settledCommitter(1).Commit(t.Context(), first); again != etag {
		t.Fatalf("through another node: tag %s, not %s: %v", again, etag, err)
	}
	s := c.settledCommitter(2)
	if _, err := s.Commit(t.Context(), commitOf(s, "head", 2, blob.Condition{Absent: true})); !errors.Is(err, blob.ErrPrecondition) {
		t.Fatalf("a rival: %v", err)
	}
	c.waitBlobs(3, c.all()...)
	c.expect(1, map[string][]byte{"head": first.Data, first.PackKey: first.Pack})
}

// The node takes requests, and never answers them.
func TestACommitGoesRoundANodeThatHangs(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var hang sync.RWMutex
	c.nodes[0].env.fs = hangable(c.nodes[0].disk, &hang)
	for i := range 3 {
		c.start(i)
	}
	c.waitReady()
	s := c.committer(c.all()...)
	hang.Lock()
	defer hang.Unlock()
	objects := map[string][]byte{}
	for n := range 8 {
		commit := commitOf(s, fmt.Sprint("head", n), n, blob.Condition{Absent: true})
		if _, err := s.Commit(t.Context(), commit); err != nil {
			t.Fatal(err)
		}
		objects[commit.Key], objects[commit.PackKey] = commit.Data, commit.Pack
	}
	c.expect(1, objects)
}

func TestACommitThatReachesNoQuorumSaysThatItIsUnsent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	s := c.committer(0)
	commit := commitOf(s, "head", 1, blob.Condition{Absent: true})
	for _, down := range [][]int{{1, 2}, {0}} {
		for _, i := range down {
			c.shutDown(i)
		}
		c.eventually("refuse", func() error {
			if _, err := s.Commit(t.Context(), commit); !errors.Is(err, blob.ErrUnsent) {
				return fmt.Errorf("got %w", err)
			}
			return nil
		})
	}
	for i := range 3 {
		c.start(i)
	}
	c.waitReady()
	if _, _, err := c.settled(1).Get(t.Context(), "head"); !errors.Is(err, blob.ErrNotFound) {
		t.Fatalf("the head: %v", err)
	}
}

func TestACommitDeletesOnlyIfItsSwapHolds(t *testing.T) {
	t.Parallel()
	c, ctx := startCluster(t, 3), t.Context()
	s := c.committer(0)
	old, guard := blobtest.Beside(s, "head", "old"), blobtest.Beside(s, "head", recovery.GuardPrefix)
	kept := map[string][]byte{old: content(1, 20_000), guard: []byte("now")}
	for key, data := range kept {
		c.put(0, key, data)
	}
	c.put(0, "head", nil)
	commit := blob.Commit{Key: "head", Data: []byte("1"), Condition: blob.Condition{Absent: true}, Drop: []string{old}}
	c.expectRefusal("a rival", blob.ErrPrecondition.Error(), func() error { _, err := s.Commit(ctx, commit); return err })
	for _, value := range []string{"before", "now"} {
		c.expect(1, kept)
		commit.Data, commit.Condition, commit.Guard = []byte(value), blob.Condition{}, blob.Guard{Key: guard, Value: value}
		c.eventually("commit", func() error { _, err := s.Commit(ctx, commit); return err })
		kept["head"] = commit.Data
	}
	c.expectAbsent(old)
}
