package clustertest

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/controller"
	"github.com/stet-run/stet/internal/control/index"
)

// admitted reports whether a server lets a role make a request.
func (c *cluster) admitted(role, server pki.Role, url string) bool {
	res, err := c.as(role, "x", server).Post("https://"+url, "application/json", strings.NewReader("{"))
	if err != nil {
		return false
	}
	defer res.Body.Close()
	body, _ := io.ReadAll(res.Body)
	return !strings.Contains(string(body), "may not call")
}

func TestEachCallAdmitsOnlyItsRoles(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	only := func(server pki.Role, url string, roles ...pki.Role) {
		t.Helper()
		for _, role := range pki.Roles {
			if got := c.admitted(role, server, url); got != slices.Contains(roles, role) {
				t.Errorf("%s at %s: admitted is %v", role, url, got)
			}
		}
	}
	addresses := map[pki.Role]string{pki.Controller: c.controllers[0], pki.Worker: c.address(11, 7200), pki.Gateway: c.address(1, 7306)}
	for server, address := range addresses {
		only(server, address+"/metrics", pki.Monitor, pki.Controller)
		only(server, address+"/debug/pprof/heap", pki.Controller)
	}
	only(pki.Controller, c.controllers[0]+"/nodes", pki.Admin, pki.Monitor, pki.Controller)
	only(pki.Controller, c.controllers[0]+"/nodes/w1/metrics", pki.Admin, pki.Monitor, pki.Controller)
	only(pki.Controller, c.controllers[0]+"/nodes/w1/debug/pprof/heap", pki.Admin, pki.Controller)

	users := v1.File_stet_v1_stet_proto.Services().ByName("StetService").Methods()
	for i := range users.Len() {
		only(pki.Controller, c.controllers[0]+"/stet.v1.StetService/"+string(users.Get(i).Name()), pki.Admin, pki.Controller)
	}
	workers := v1.File_stet_v1_cluster_proto.Services().ByName("WorkerService").Methods()
	for i := range workers.Len() {
		name, callers := string(workers.Get(i).Name()), []pki.Role{pki.Controller}
		switch name {
		case "Warm", "Advancing":
			callers = []pki.Role{pki.Worker}
		case "Prepare", "Start": // The source of a move calls these too.
			callers = append(callers, pki.Worker)
		}
		only(pki.Worker, addresses[pki.Worker]+"/stet.v1.WorkerService/"+name, callers...)
	}
}

func TestTheLeaderPassesOnMetricsAndListsTheirSources(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	for node, want := range map[string]string{"c1": `stet_actors{state="running"} 1`, "w1": `stet_actor_epoch{actor="a"`, "g": "stet_gateway_held_requests 0"} {
		contains(t, string(must(c.Metrics(c.ctx, node))(t)), want)
	}
	refused(t, errOf(c.Metrics(c.ctx, "w2")), connect.CodeNotFound, "no node is named")
	req := must(http.NewRequestWithContext(c.ctx, http.MethodGet, "https://"+c.controllers[0]+"/nodes", nil))(t)
	res, err := c.as(pki.Monitor, "m", pki.Controller).Do(req)
	check(t, err)
	defer res.Body.Close()
	contains(t, string(must(io.ReadAll(res.Body))(t)), `{"targets":["`+c.address(1, 7306)+`"],"labels":{"node":"g","role":"gateway"}}`)
}

func TestNamesThatAreNotTextAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	const junk = "a\xff"
	for _, err := range []error{
		errOf(c.Inspect(c.ctx, junk)), errOf(c.Checkpoint(c.ctx, "a", junk)), c.Drain(c.ctx, []string{junk}, nil),
		errOf(c.Exec(c.ctx, client.Exec{Actor: "a", Args: []string{"true"}, Dir: junk})),
		errOf(c.Run(c.ctx, &v1.Spec{Name: "b", Args: []string{"true"}}, junk, func(io.Writer) error { return nil })),
	} {
		contains(t, fmt.Sprint(err), "is not UTF-8")
	}
	refused(t, errOf(c.Checkpoint(c.ctx, "a", "12")), connect.CodeInvalidArgument, "put a letter")
}

func TestDeadNodesAreRemovedAndAControllerIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	c.run("a", "w1")
	states := func() map[string]string { states, _ := c.states(); return states }
	for _, name := range []string{"c3", "w1", "g"} {
		refused(t, c.RemoveNode(c.ctx, name), connect.CodeFailedPrecondition, "is ready")
	}
	gateway := stetv1connect.NewControlServiceClient(c.as(pki.Gateway, "g", pki.Controller), "https://"+c.controllers[1])
	c.kill("c3", "w1", "g")
	for _, name := range []string{"c3", "w1", "g"} {
		c.eventually(name+" is down", func() bool { return states()[name] == "down" })
		check(t, c.RemoveNode(c.ctx, name))
	}
	c.eventually("g's credentials are refused", func() bool {
		_, err := gateway.Locate(c.ctx, connect.NewRequest(&v1.LocateRequest{}))
		return connect.CodeOf(err) == connect.CodeUnauthenticated
	})
	config := controller.Config{
		Name: "c4", Keys: clusterKeys, Dir: t.TempDir(), Listen: c.address(4, 7100), Advertise: c.address(4, 7100), Controllers: c.controllers,
		Peers: map[string]string{"c4": c.address(4, 7101)}, Identity: c.issue(pki.Controller, "c4"), Etcd: index.Etcd{Unsynced: true},
	}
	c.add("c4", &node{run: func(ctx context.Context) error { return controller.RunOn(ctx, config, c.store) }})
	c.eventually("c4 is ready", func() bool { return states()["c4"] == "ready" })

	// Two controllers are a quorum only if c3 has lost its vote.
	c.kill("c1")
	want := map[string]string{"c1": "down", "c2": "ready", "c4": "ready", "w2": "ready"}
	c.eventually("the removals outlast c1", func() bool { return maps.Equal(states(), want) })
	c.eventually("a runs on w2", func() bool { a := c.inspect("a"); return a.State == "running" && a.Node == "w2" })
}

func TestAControllerThatANewIndexHasNeverHeardCanBeRemoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.wipe("c1", "c2", "c3")
	c.start("c1", "c2")
	states := func() map[string]string { states, _ := c.states(); return states }
	want := map[string]string{"c1": "ready", "c2": "ready", "c3": "down", "g": "ready"}
	c.eventually("it is listed", func() bool { return maps.Equal(states(), want) })
	check(t, c.RemoveNode(c.ctx, "c3"))
	delete(want, "c3")
	c.eventually("it has no vote", func() bool { return maps.Equal(states(), want) })
}

// A script that waits for all to be ready may then stop the next.
func TestAStoppedControllerIsNotReady(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	_, leader := c.states()
	stopped := slices.DeleteFunc([]string{"c2", "c3"}, func(name string) bool { return name == leader })[0]
	c.kill(stopped)
	states, _ := c.states()
	equal(t, states[stopped], "down")
}
