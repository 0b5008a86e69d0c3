//go:build known

package clustertest

import (
	"context"
	"testing"
	"time"
)

func TestKnownANewLeaderForgetsAnInterruptedRemoval(t *testing.T) {
	c := newCluster(t, 1, 0)
	s := c.addStores()
	ctx, interrupt := context.WithCancel(c.ctx)
	defer interrupt()
	removal := background(func() error { return c.RemoveNode(ctx, "s2") })
	c.eventually("it is leaving", s.isLeaving)
	interrupt()
	equal(t, removal() != nil, true)
	c.kill("c1")
	c.start("c1")
	c.awaitReady()
	s.with(func() { delete(s.members, "s2") })
	for end := time.Now().Add(5 * time.Second); !c.isRevoked("store/s2"); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("it has left the store, and is not revoked")
		}
	}
}
