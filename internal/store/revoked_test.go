package store

import (
	"context"
	"encoding/json"
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/peer"
)

func TestARevokedAdminIsRefusedOnItsOpenConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	client := peer.NewClient(must(c.authority.Issue(pki.Admin, "leaver")).ClientTLS(pki.Store), nil)
	defer client.Close()
	node := c.nodes[0].cfg
	if err := client.Call(t.Context(), node.PeerListen, statusPath, struct{}{}, &Status{}); err != nil {
		t.Fatal(err)
	}
	_, list := pki.Revocation(pki.Admin, "leaver")
	node.Identity.Revoke(list)
	if client.Call(t.Context(), node.PeerListen, statusPath, struct{}{}, &Status{}) == nil {
		t.Error("it is still served")
	}
}

func TestARevocationOutlastsARestartWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, onDisk)
	startProcess := func() {
		cfg, ended := c.nodes[0].cfg, make(chan error)
		cfg.Identity = must(pki.Parse(cfg.Identity.PEM()))
		ctx, cancel := context.WithCancel(t.Context())
		go func() { ended <- Run(ctx, cfg) }()
		c.nodes[0].stop = func() {
			cancel()
			if err := <-ended; err != nil {
				t.Errorf("%s: %v", cfg.Name, err)
			}
		}
	}
	admitted := func(id *pki.Identity) error {
		client := peer.NewClient(id.ClientTLS(pki.Store), nil)
		defer client.Close()
		return client.Call(t.Context(), c.nodes[0].cfg.PeerListen, statusPath, struct{}{}, &Status{})
	}
	startProcess()
	c.start(1)
	c.start(2)
	c.waitReady()
	leaver, other := must(c.authority.Issue(pki.Admin, "leaver")), must(c.authority.Issue(pki.Admin, "other"))
	key, list := pki.Revocation(pki.Admin, "leaver")
	c.put(0, key, must(json.Marshal(list)))
	c.eventually("it is refused", func() error {
		if admitted(leaver) == nil {
			return errors.New("it is served")
		}
		return nil
	})
	for _, i := range c.all() {
		c.shutDown(i)
	}
	startProcess()
	c.eventually("it is back", func() error { return admitted(other) })
	if admitted(leaver) == nil {
		t.Error("it is served again")
	}
}

func TestAWorkerLeavesARevokedStoreNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	worker, cfg := must(c.authority.Issue(pki.Worker, "worker")), c.clientConfig(0)
	cfg.Verify = worker.VerifyConnection
	client := must(blob.NewS3(cfg))
	put := func() error { _, err := client.Put(t.Context(), "key", nil, blob.Condition{}); return err }
	c.eventually("put", put)
	_, list := pki.Revocation(pki.Store, c.nodes[0].cfg.Name)
	if worker.Revoke(list); put() == nil {
		t.Error("it still writes to that node")
	}
}
