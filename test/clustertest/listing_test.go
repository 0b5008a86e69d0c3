package clustertest

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// countListings counts the finished listings of the sixteen parts of all actors' objects, and of single actors'.
func countListings(c *cluster) (all, single *atomic.Int64) {
	all, single = new(atomic.Int64), new(atomic.Int64)
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "list" && strings.HasPrefix(op.Key, "data/") && len(op.Key) <= len("data/0") {
			defer all.Add(1)
		} else if op.Verb == "list" && strings.HasPrefix(op.Key, "data/") {
			defer single.Add(1)
		}
		return apply()
	})
	return all, single
}

func TestALargeTenantIsMeasuredWithoutListings(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	many, _, _ := c.tenant("many")
	c.run("lone", "")
	for i := range 40 {
		must(many.Run(c.ctx, specOf(fmt.Sprint("a", i), "agent"), "", nil))(t)
	}
	_, listed := countListings(c)
	check(t, errOf(c.SetQuota(c.ctx, "many", &v1.Amounts{StoredBytes: 1 << 30})))
	must(many.Run(c.ctx, specOf("more", "agent"), "", nil))(t)
	c.store.SetRoom(blob.Scarce)
	c.eventually("the charges are published", func() bool {
		_, _, err := c.store.Get(c.ctx, snapshot.ChargesKey)
		return err == nil
	})
	if listed.Load() >= 40 {
		t.Errorf("it took %d listings", listed.Load())
	}
}

func TestAWorkersDeathHasOnlyTheLatelyRemovedSwept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	searches, _ := countListings(c)
	c.run("a", "")
	stray := "data/" + c.inspect("a").Id + "/1-late"
	c.eventually("the term's first search is over", func() bool { return searches.Load() >= 16 })
	check(t, c.Remove(c.ctx, "a"))
	c.kill("w1")
	must(c.store.Put(c.ctx, stray, []byte("pack"), blob.Condition{}))(t)
	c.eventually("the upload is deleted", func() bool {
		_, _, err := c.store.Get(c.ctx, stray)
		return errors.Is(err, blob.ErrNotFound)
	})
	equal(t, searches.Load(), 16)
}
