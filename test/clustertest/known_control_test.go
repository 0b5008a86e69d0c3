//go:build known

package clustertest

import (
	"context"
	"testing"
	"time"
)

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
