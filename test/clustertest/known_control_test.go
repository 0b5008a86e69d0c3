//go:build known

package clustertest

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// The head says that the worker may run the actor, and it is cut off before it does.
func TestKnownAWorkerThatDiesBeforeAThawLosesNothing(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.run("a", "")
	must(c.Suspend(c.ctx, "a"))(t)
	swap, gate := blobtest.Op{Verb: "put", Key: "heads/" + c.inspect("a").Id}, make(chan struct{})
	defer close(gate)
	var swaps atomic.Int32
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		err := apply()
		if op == swap && swaps.Add(1) == 2 { // The first is the claim.
			<-gate
		}
		return err
	})
	background(func() error { return errOf(c.Resume(c.ctx, "a")) })
	c.eventually("the mark is cleared", func() bool { return swaps.Load() >= 2 })
	c.nodes["w1"].isolated.Store(true)
	defer c.nodes["w1"].isolated.Store(false)
	c.addWorker(2)
	c.eventually("it is back", func() bool { return strings.HasPrefix(c.where("a"), "running on w2") })
	equal(t, c.inspect("a").LastLoss, nil)
}

func TestKnownAnUnreadHeadHoldsUpNoRun(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.run("hidden", "")
	must(c.Suspend(c.ctx, "hidden"))(t)
	c.hideHead("hidden")
	c.start("c1")
	c.awaitReady()
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	must(c.Run(ctx, specOf("other", "agent"), "", nil))(t)
}

// On a saturated host, the next process can take longer to start than the last grant lasts.
func TestKnownASlowRestartOutlastsItsLease(t *testing.T) {
	c := newCluster(t, 1, 2)
	urls, w1 := c.counting("w1", 1), c.nodes["w1"]
	w1.stop()
	time.Sleep(2 * lease.TTL)
	c.start("w1")
	c.awaitReady()
	c.expect(urls, "w1")
}
