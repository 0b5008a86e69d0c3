//go:build known

package clustertest

import (
	"context"
	"testing"
	"time"
)

// The worker has the head, and is cut off before the actor has run.
func TestKnownAWorkerThatDiesInAResumeLosesNothing(t *testing.T) {
	c := newCluster(t, 1, 1)
	urls, w1 := c.counting("w1", 1), c.nodes["w1"]
	must(c.Suspend(c.ctx, "w1-0"))(t)
	w1.host.slow.Lock()
	defer w1.isolated.Store(false)
	defer w1.host.slow.Unlock()
	resumed := background(func() error { return errOf(c.Resume(c.ctx, "w1-0")) })
	c.eventually("it is being rebuilt", func() bool { return w1.host.reading.Load() > 0 })
	w1.isolated.Store(true)
	c.addWorker(2)
	check(t, resumed())
	c.expect(urls, "w2")
	equal(t, c.inspect("w1-0").LastLoss, nil)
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
