package clustertest

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

// The connect finds the sandbox running, and prolongs it while the pause saves it. A use in its last second takes the same way.
func TestAConnectBesideAPauseWithoutMemoryReboots(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	user, _, secret := c.tenant("acme")
	box := must(user.Run(c.ctx, specOf(address.SandboxPrefix+strings.Repeat("a", 26), "agent"), "", nil))(t)
	must(user.Update(c.ctx, lifetime(box.Name, time.Hour)))(t)
	config := c.issue(pki.Admin, "admin").ClientTLS(pki.Controller)
	config.Certificates = nil
	transport := &http.Transport{TLSClientConfig: config}
	defer transport.CloseIdleConnections()
	call := func(verb, body string) func() int {
		return background(func() int {
			url := "https://" + c.controllers[0] + address.Path + "/sandboxes/" + address.SandboxID{Name: box.Name, Actor: box.Id}.String() + "/" + verb
			req := must(http.NewRequestWithContext(c.ctx, http.MethodPost, url, strings.NewReader(body)))(t)
			req.Header.Set("X-Api-Key", secret)
			res, err := transport.RoundTrip(req)
			check(t, err)
			defer res.Body.Close()
			return res.StatusCode
		})
	}
	host := c.nodes["w1"].host
	cutting := &host.all()[0].(*fakeInstance).mu
	cutting.Lock()
	letCut := sync.OnceFunc(cutting.Unlock)
	defer letCut()
	paused := call("pause", `{"memory": false}`)
	for r, err := range user.Feed(c.ctx, "", 0, true) {
		if check(t, err); r.Kind == "suspend" {
			break
		}
	}
	connected := call("connect", `{"timeout": 7200}`)
	c.eventually("it has been prolonged", func() bool { return must(host.repo.Heads.Get(c.ctx, box.Id))(t).Spec.Lifetime == 2*time.Hour })
	letCut()
	equal(t, paused(), http.StatusNoContent)
	equal(t, connected(), http.StatusOK)
	equal(t, must(user.Inspect(c.ctx, box.Name))(t).State, "running")
	equal(t, len(must(host.repo.Heads.Get(c.ctx, box.Id))(t).Wishes), 1)
}
