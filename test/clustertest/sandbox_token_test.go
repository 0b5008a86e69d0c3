package clustertest

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/e2b/address"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// These controllers have no key to the store.
func TestASandboxsAccessTokenRestsOnASecretAndOutlastsANewKey(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	user, _, secret := c.tenant("acme")
	box := must(user.Run(c.ctx, specOf(address.SandboxPrefix+strings.Repeat("a", 26), "agent"), "", nil))(t)
	id := address.SandboxID{Name: box.Name, Actor: box.Id}
	config := c.issue(pki.Admin, "admin").ClientTLS(pki.Controller)
	config.Certificates = nil
	accessToken := func() string {
		req := must(http.NewRequestWithContext(c.ctx, http.MethodGet, "https://"+c.controllers[0]+address.Path+"/sandboxes/"+id.String(), nil))(t)
		req.Header.Set("X-Api-Key", secret)
		res, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(req)
		check(t, err)
		defer res.Body.Close()
		var sandbox struct{ EnvdAccessToken string }
		check(t, json.NewDecoder(res.Body).Decode(&sandbox))
		return sandbox.EnvdAccessToken
	}
	first := accessToken()
	token, mac, _ := strings.Cut(first, ".")
	equal(t, mac, pki.ControllersMAC(c.keys[0].Text(), "sandbox "+id.Public()+" for "+token))

	c.kill("c1")
	c.keys = []keyring.Key{keyring.NewKey(1), c.keys[0]}
	c.start("c1")
	c.awaitReady()
	equal(t, accessToken(), first)
}
