package clustertest

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
)

func TestARevokedCertificateLosesItsStreams(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	leaver := must(client.New(client.Config{Controllers: c.controllers, Identity: c.issue(pki.Admin, "leaver").PEM()}))(t)
	defer leaver.Close()
	var screen buffer
	keys, typed := io.Pipe()
	defer typed.Close()
	shell := background(func() error {
		return errOf(leaver.Exec(c.ctx, client.Exec{Actor: "a", Args: []string{"cat"}, Stdin: keys, Stdout: &screen}))
	})
	must(io.WriteString(typed, "attached"))(t)
	c.eventually("it is attached", func() bool { return screen.String() == "attached" })
	control := stetv1connect.NewControlServiceClient(c.as(pki.Gateway, "old", pki.Controller), "https://"+c.controllers[0])
	routes := must(control.WatchRoutes(c.ctx, connect.NewRequest(&v1.WatchRoutesRequest{})))(t)
	equal(t, routes.Receive(), true)

	check(t, c.Revoke(c.ctx, "admin", "leaver"))
	check(t, c.Revoke(c.ctx, "gateway", "old"))
	refused(t, shell(), connect.CodeUnauthenticated, "revoked")
	for routes.Receive() {
	}
	check(t, c.ctx.Err())
}

func TestEtcdRefusesARevokedController(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	old := &http.Client{Transport: &http.Transport{TLSClientConfig: c.issue(pki.Controller, "old").ClientTLS(pki.Controller)}}
	admitted := func() bool {
		res, err := old.Get("https://" + c.address(1, 7101) + "/members")
		if err != nil {
			return false
		}
		defer res.Body.Close()
		_, _ = io.Copy(io.Discard, res.Body)
		return res.StatusCode == http.StatusOK
	}
	equal(t, admitted(), true)
	check(t, c.Revoke(c.ctx, "controller", "old"))
	equal(t, admitted(), false)
	old.CloseIdleConnections()
	equal(t, admitted(), false)
}

func TestAGatewayRefusesARevokedMonitor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	monitor := c.as(pki.Monitor, "old", pki.Gateway)
	admitted := func() bool {
		res, err := monitor.Get("https://" + c.address(1, 7306) + "/metrics")
		if err != nil {
			return false
		}
		defer res.Body.Close()
		return res.StatusCode == http.StatusOK
	}
	equal(t, admitted(), true)
	check(t, c.Revoke(c.ctx, "monitor", "old"))
	c.eventually("it is refused", func() bool { return !admitted() })
}

func TestAControllerWithoutTheStoreLearnsOfRevocations(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	follower := 0
	if _, leader := c.states(); leader == "c1" {
		follower = 1
	}
	leaver := must(client.New(client.Config{Controllers: c.controllers[follower : follower+1], Identity: c.issue(pki.Admin, "leaver").PEM()}))(t)
	defer leaver.Close()
	must(leaver.Nodes(c.ctx))(t)
	c.nodes[fmt.Sprint("c", follower+1)].isolated.Store(true)
	check(t, c.Revoke(c.ctx, "admin", "leaver"))
	c.eventually("it is refused", func() bool { return connect.CodeOf(errOf(leaver.Nodes(c.ctx))) == connect.CodeUnauthenticated })
}

// Store nodes learn of revocations only from the store.
func TestARestartedControllerStoresTheRevocationsThatARecoveryLoses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	lists := map[string]string{pki.RevokedWorkersKey: "worker", pki.RevokedOthersKey: "admin"}
	for _, role := range lists {
		check(t, c.Revoke(c.ctx, role, "old"))
	}
	c.kill("c1")
	stored := map[string]string{}
	for key := range lists {
		data, _, err := c.store.Get(c.ctx, key)
		check(t, cmp.Or(err, c.store.Delete(c.ctx, key)))
		stored[key] = string(data)
	}
	c.start("c1")
	for key, want := range stored {
		c.eventually("the store has "+key+" again", func() bool { data, _, _ := c.store.Get(c.ctx, key); return string(data) == want })
	}
}

func TestAWorkerThatIsUpCanBeRevoked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("a", "w1")
	check(t, c.Revoke(c.ctx, "worker", "w1"))
	c.nodes["w1"].isolated.Store(true) // Stet's own store refuses its key, and this one checks none.
	c.eventually("its actor runs elsewhere", func() bool { a := c.inspect("a"); return a.Node == "w2" && a.State == "running" })
	c.eventually("it can be removed", func() bool { return c.RemoveNode(c.ctx, "w1") == nil })
}

func TestTheLastControllerCannotBeRevoked(t *testing.T) {
	t.Parallel()
	alone := newCluster(t, 1, 1)
	refused(t, alone.Revoke(alone.ctx, "controller", "c1"), connect.CodeFailedPrecondition, "no quorum")
}

func TestASecondOfThreeControllersCannotBeRevoked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.kill("c3")
	c.eventually("c3 is revoked", func() bool { return c.Revoke(c.ctx, "controller", "c3") == nil })
	c.eventually("the others are ready", func() bool { states, _ := c.states(); return states["c1"] == "ready" && states["c2"] == "ready" })
	refused(t, c.Revoke(c.ctx, "controller", "c2"), connect.CodeFailedPrecondition, "no quorum")
}
