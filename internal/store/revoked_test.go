package store

import (
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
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
