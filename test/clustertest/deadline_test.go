package clustertest

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// refuseSwaps has the store fail every write of an actor's head. The context outlasts any call that ends by itself.
func (c *cluster) refuseSwaps(name string) context.Context {
	swap := blobtest.Op{Verb: "put", Key: "heads/" + c.inspect(name).Id}
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op == swap {
			return errCut
		}
		return apply()
	})
	ctx, cancel := context.WithTimeout(c.ctx, 90*time.Second)
	c.t.Cleanup(cancel)
	return ctx
}

func TestAForkEndsAlthoughTheStoreGoesInItsSwap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	must(c.Suspend(c.ctx, "a"))(t)
	refused(t, errOf(c.Fork(c.refuseSwaps("a"), "a", "b", 0)), connect.CodeDeadlineExceeded, "the store does not answer")
	c.store.SetFault(nil)
	must(c.Fork(c.ctx, "a", "b", 0))(t)
}

func TestARemovalEndsAlthoughTheStoreGoesInItsSweep(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := must(c.Suspend(c.ctx, "a"))(t).Id
	must(c.Fork(c.ctx, "a", "b", 0))(t)
	check(t, c.Remove(c.refuseSwaps("a"), "b"))
	c.store.SetFault(nil)
	c.eventually("the fork's pin is gone", func() bool {
		return len(must(snapshot.NewRepo(c.store).Heads.Get(c.ctx, id))(t).Pins) == 0
	})
}

// The outage outlasts the tries of one call to the store, or else the patience of a user's call.
func TestACallOutlastsOnlyABriefOutageOfTheStore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	var failures atomic.Int64
	head := "heads/" + c.inspect("a").Id
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == head && failures.Add(-1) >= 0 {
			return errCut
		}
		return apply()
	})
	failures.Store(8)
	must(c.History(c.ctx, "a"))(t)
	failures.Store(math.MaxInt64)
	refused(t, errOf(c.History(c.ctx, "a")), connect.CodeDeadlineExceeded, "the store does not answer")
}

// A leader reads the quotas for its first new actor.
func TestARunOutlastsOnlyABriefOutageOfTheQuotas(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	var failures atomic.Int64
	failures.Store(math.MaxInt64)
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == "access/quotas" && failures.Add(-1) >= 0 {
			return errCut
		}
		return apply()
	})
	refused(t, errOf(c.Run(c.ctx, specOf("a", "agent"), "", nil)), connect.CodeDeadlineExceeded, "the store does not answer")
	equal(t, names(c, c.Client), "")
	failures.Store(8)
	c.run("a", "")
	equal(t, failures.Load() < 0, true)
}
