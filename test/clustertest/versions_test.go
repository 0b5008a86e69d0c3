package clustertest

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/version"
)

func (c *cluster) controlAs(role pki.Role, name string) stetv1connect.ControlServiceClient {
	return stetv1connect.NewControlServiceClient(c.as(role, name, pki.Controller), "https://"+c.controllers[0])
}

func TestAnOldStoreNodeHoldsTheClustersVersion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	stores := c.addStores()
	c.addWorker(1)
	c.awaitReady()
	_, secret, err := c.CreateToken(c.ctx, "acme", "")
	check(t, err)
	told := func() version.Version {
		holder := must(c.controlAs(pki.Controller, "c1").Authenticate(c.ctx, connect.NewRequest(&v1.AuthenticateRequest{Secret: secret})))(t)
		return version.Version(holder.Msg.ClusterVersion)
	}
	time.Sleep(4 * time.Second) // The version may rise meanwhile.
	equal(t, told(), version.Oldest)
	stores.with(func() { stores.lowest = uint32(version.Current) })
	c.eventually("the version has risen", func() bool { return told() == version.Current })
}

func TestNodesBelowTheOldestVersionAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	for _, old := range []uint32{0, uint32(version.Oldest - 1)} {
		renewal := &v1.RenewRequest{Owner: &v1.Owner{Node: "old", Lease: "l"}, Address: c.address(9, 7200), Version: old}
		refused(t, errOf(c.controlAs(pki.Worker, "old").Renew(c.ctx, connect.NewRequest(renewal))), connect.CodeFailedPrecondition, "upgrade every node")
		announcement := &v1.AnnounceRequest{Version: old}
		refused(t, errOf(c.controlAs(pki.Gateway, "old").Announce(c.ctx, connect.NewRequest(announcement))), connect.CodeFailedPrecondition, "upgrade every node")
	}
}
