//go:build known

package clustertest

import (
	"context"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/gateway"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/node/worker"
	"github.com/stet-run/stet/internal/snapshot"
)

func TestKnownASecondWorkerOfOneNameEndsTheFirstsLease(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.get(c.run("a", "w1") + "/add")
	host := &fakeHost{dir: t.TempDir(), instances: map[string]*fakeInstance{}, repo: snapshot.NewRepo(c.store)}
	config := worker.Config{Name: "w1", Listen: c.address(12, 7200), Advertise: c.address(12, 7200), Controllers: c.controllers, Identity: c.issue(pki.Worker, "w1")}
	n := &node{host: host}
	n.run = func(ctx context.Context) error { return worker.RunOn(ctx, config, mortalHost{host, &n.dead}, c.store) }
	c.add("second", n)
	t.Cleanup(func() { c.kill("second") })
	time.Sleep(5 * lease.TTL)
	equal(t, c.inspect("a").Epoch, 1)
}

func TestKnownAGatewayHidesAControllerOfItsName(t *testing.T) {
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
