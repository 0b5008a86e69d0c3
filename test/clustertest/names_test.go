package clustertest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/gateway"
	"github.com/stet-run/stet/internal/node/worker"
	"github.com/stet-run/stet/internal/snapshot"
)

// namesake returns the run of a worker on another machine, under the name w1.
func (c *cluster) namesake() func(context.Context) error {
	host := &fakeHost{dir: c.t.TempDir(), instances: map[string]*fakeInstance{}, repo: snapshot.NewRepo(c.store)}
	config := worker.Config{Name: "w1", Listen: c.address(12, 7200), Advertise: c.address(12, 7200), Controllers: c.controllers, Identity: c.issue(pki.Worker, "w1")}
	return func(ctx context.Context) error { return worker.RunOn(ctx, config, host, c.store) }
}

func TestASecondWorkerOfOneNameIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	urls := c.counting("w1", 1)
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	err := c.namesake()(ctx)
	c.expect(urls, "w1")
	equal(t, c.inspect("w1-0").Epoch, 1)
	contains(t, fmt.Sprint(err), "a worker named w1 is running at")
}

// No leader knows the dead one's lease, so none would end it unasked.
func TestAnotherMachineTakesADeadWorkersName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.wipe("c1")
	c.kill("w1")
	c.start("c1")
	c.add("second", &node{run: c.namesake()})
	c.eventually("it is ready", func() bool { states, _ := c.states(); return states["w1"] == "ready" })
	c.run("a", "w1")
	check(t, c.Remove(c.ctx, "a"))
}

func TestAGatewayHidesNoControllerOfItsName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	config := gateway.Config{
		Name: "c1", Listen: c.address(2, 7300), URL: "http://" + c.address(2, 7300), Controllers: c.controllers, Identity: c.issue(pki.Gateway, "c1"),
		PeerListen: c.address(2, 7306), PeerAdvertise: c.address(2, 7306),
	}
	c.add("second", &node{run: func(ctx context.Context) error { return gateway.Run(ctx, config) }})
	for range 250 {
		listed := false
		for _, n := range must(c.Nodes(c.ctx))(t) {
			listed = listed || n.Role == string(pki.Controller)
		}
		if !listed {
			t.Fatal("no controller is listed")
		}
		time.Sleep(20 * time.Millisecond)
	}
}
