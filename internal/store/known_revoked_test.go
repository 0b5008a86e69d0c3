//go:build known

package store

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/store/peer"
)

func TestKnownARevocationOutlastsARestartWithoutAQuorum(t *testing.T) {
	c := startCluster(t, 3)
	admitted := func(id *pki.Identity) error {
		client := peer.NewClient(id.ClientTLS(pki.Store), nil)
		defer client.Close()
		return client.Call(t.Context(), c.nodes[0].cfg.PeerListen, statusPath, struct{}{}, &Status{})
	}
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
	c.nodes[0].cfg.Identity = must(pki.Parse(c.nodes[0].cfg.Identity.PEM())) // As a new process has it.
	c.start(0)
	c.eventually("it is back", func() error { return admitted(other) })
	if admitted(leaver) == nil {
		t.Error("it is served again")
	}
}
