package clustertest

import (
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

func TestAWorkerThatADrainExpectsJoinsCordoned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	await := func(want string) {
		c.eventually("w2 is "+want, func() bool { states, _ := c.states(); return states["w2"] == want })
	}
	refused(t, c.Drain(c.ctx, []string{"w2"}, nil), connect.CodeNotFound, "no worker is named")
	check(t, c.DrainWith(c.ctx, &v1.DrainRequest{Nodes: []string{"w2"}, Expected: true}, nil))
	await("down")
	c.run("a", "w1")
	c.kill("c1")
	c.start("c1")
	c.addWorker(2)
	await("drained")
	check(t, c.Uncordon(c.ctx, []string{"w2"}))
	await("ready")
}
