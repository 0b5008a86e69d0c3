package clustertest

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
)

// counting starts actors on a worker, each with a count of 1 that is not saved, and returns their URLs by name.
func (c *cluster) counting(node string, n int) map[string]string {
	urls := map[string]string{}
	for i := range n {
		name := fmt.Sprint(node, "-", i)
		urls[name] = c.run(name, node)
		equal(c.t, c.get(urls[name]+"/add"), "1")
	}
	return urls
}

// expect fails unless each actor has kept its count of 1, and runs on node.
func (c *cluster) expect(urls map[string]string, node string) {
	c.t.Helper()
	for name, url := range urls {
		equal(c.t, c.get(url+"/count")+" "+c.inspect(name).Node, "1 "+node)
	}
}

func TestAShutdownDrainsAndARestartDoesNot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w1 := c.counting("w1", 20), c.nodes["w1"]
	w1.stop()
	equal(t, len(w1.host.all()), 20)
	c.start("w1")
	c.awaitReady()
	c.expect(urls, "w1")

	w1.shuttingDown.Store(true)
	w1.stop()
	equal(t, len(w1.host.all()), 0)
	equal(t, len(c.nodes["w2"].host.all()), 20)
	c.expect(urls, "w2")

	w1.shuttingDown.Store(false)
	c.start("w1")
	c.awaitReady() // No cordon is left.
	c.run("after", "w1")
}

func TestAShutdownWithNowhereToGoLosesNothing(t *testing.T) {
	t.Parallel()
	for name, dead := range map[string][]string{"no room": nil, "no leader": {"c1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			urls, w1 := c.counting("w1", 3), c.nodes["w1"]
			c.kill(dead...)
			w1.shuttingDown.Store(true)
			c.kill("w1")
			w1.shuttingDown.Store(false)
			c.start(append(dead, "w1")...)
			c.awaitReady()
			c.expect(urls, "w1")
		})
	}
}

func TestADrainSparesTheNextInLine(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	urls := c.counting("w1", 10)
	refused(t, c.Drain(c.ctx, []string{"w1"}, nil, "w9"), connect.CodeNotFound, `no worker is named "w9"`)
	check(t, c.Drain(c.ctx, []string{"w1"}, nil, "w2"))
	c.expect(urls, "w3")
	check(t, c.Drain(c.ctx, []string{"w3"}, nil))
	c.expect(urls, "w2") // No other fits.
}
