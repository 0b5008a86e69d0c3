package clustertest

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// hideHead has the controller lose its index, and an actor's head go unanswered.
func (c *cluster) hideHead(name string) {
	key := "heads/" + c.inspect(name).Id
	c.wipe("c1")
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == key {
			return errCut
		}
		return apply()
	})
}

func TestADrainDoesNotWaitForAnotherWorkersHead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("hidden", "w2")
	urls := c.counting("w1", 1)
	must(c.Suspend(c.ctx, "hidden"))(t)
	c.hideHead("hidden")
	c.start("c1")
	c.eventually("it listens", func() bool { // The call is to begin before the leader has heard from the worker.
		conn, err := net.Dial("tcp", c.controllers[0])
		return err == nil && conn.Close() == nil
	})
	ctx, cancel := context.WithTimeout(c.ctx, 40*time.Second)
	defer cancel()
	check(t, c.Drain(ctx, []string{"w1"}, nil))
	c.expect(urls, "w2")
}

func TestADrainDoesNotVouchForADeadWorkerWhileAHeadIsUnread(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("hidden", "w1")
	c.hideHead("hidden")
	c.start("c1")
	c.awaitReady()
	c.kill("w1")
	if err := c.Drain(c.ctx, []string{"w1"}, nil); err == nil || !strings.Contains(err.Error(), "work may have been lost") {
		t.Fatalf("the drain: %v", err)
	}
}
