//go:build known

package clustertest

import (
	"context"
	"testing"
	"time"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/controller"
	"github.com/stet-run/stet/internal/control/index"
)

// The store goes back to a backup from before the revocation. The gateway and the worker run on.
func TestKnownABackupAndEmptyControllersReviveARevokedBundle(t *testing.T) {
	c := newCluster(t, 1, 1)
	leaver := must(client.New(client.Config{Controllers: c.controllers, Identity: c.issue(pki.Admin, "leaver").PEM()}))(t)
	defer leaver.Close()
	check(t, c.Revoke(c.ctx, "admin", "leaver"))
	time.Sleep(2 * time.Second) // The gateway learns of it.
	c.kill("c1")
	check(t, c.store.Delete(c.ctx, pki.RevokedOthersKey))
	empty := controller.Config{
		Name: "c1", Dir: controllerDir(t), Listen: c.controllers[0], Advertise: c.controllers[0], Controllers: c.controllers,
		Peers: map[string]string{"c1": c.address(1, 7101)}, Identity: c.issue(pki.Controller, "c1"), Etcd: index.Etcd{Unsynced: true}, Keys: c.keys,
	}
	c.add("c1", &node{run: func(ctx context.Context) error { return controller.RunOn(ctx, empty, c.store) }})
	c.awaitReady()
	if _, err := leaver.Nodes(c.ctx); err == nil {
		t.Error("the revoked bundle is served")
	}
}
