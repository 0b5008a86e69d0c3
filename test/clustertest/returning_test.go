package clustertest

import (
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
)

func TestAControllerFromBeforeANewIndexJoinsItEmpty(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.run("a", "")
	c.kill("c3")
	relic := filepath.Join(c.nodes["c3"].dir, "etcd", "relic")
	check(t, os.WriteFile(relic, nil, 0o600))
	c.wipe("c1", "c2")
	c.start("c1", "c2")
	for _, address := range c.controllers[:2] {
		api := stetv1connect.NewStetServiceClient(c.as(pki.Admin, "admin", pki.Controller), "https://"+address)
		c.eventually("both have the new index", func() bool { return errOf(api.List(c.ctx, connect.NewRequest(&v1.ListRequest{}))) == nil })
	}
	c.kill("c2") // One is enough to tell.
	c.start("c3")
	c.eventually("it has asked", func() bool {
		_, err := os.Stat(filepath.Join(c.nodes["c3"].dir, "etcd", "outdated"))
		_, gone := os.Stat(relic)
		return err == nil || gone != nil
	})
	c.start("c2")
	c.awaitReady()
	if _, err := os.Stat(relic); err == nil {
		t.Error("it has joined with the log of the earlier index")
	}
}

func TestAControllerAtANewAddressTakesNoQuorumWithIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.kill("c1")
	control := stetv1connect.NewControlServiceClient(c.as(pki.Controller, "c1", pki.Controller), "https://"+c.controllers[1])
	c.eventually("its successor is refused", func() bool {
		_, err := control.Rejoin(c.ctx, connect.NewRequest(&v1.RejoinRequest{PeerUrl: "https://" + c.address(4, 7101)}))
		if err == nil {
			t.Fatal("it has a vote beside that of its predecessor")
		}
		return connect.CodeOf(err) == connect.CodeAlreadyExists
	})
	c.run("a", "")
}
