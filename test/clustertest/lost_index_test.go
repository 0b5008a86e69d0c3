package clustertest

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/snapshot"
)

func TestANewIndexShowsURLsWithoutItsGateway(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	url := c.run("a", "")
	stored := func() bool {
		data, _, _ := c.store.Get(c.ctx, "access/gateway")
		return strings.Contains(string(data), "http")
	}
	c.eventually("the gateway is stored", stored)
	c.kill("g")
	c.wipe("c1")
	c.start("c1")
	c.eventually("it leads", func() bool { _, leader := c.states(); return leader != "" })
	equal(t, c.inspect("a").Urls[httpPort], url)

	c.start("g")
	c.awaitReady()
	c.kill("g")
	c.eventually("it is removed", func() bool { return c.RemoveNode(c.ctx, "g") == nil })
	c.eventually("the store has forgotten it", func() bool { return !stored() })
	equal(t, len(c.inspect("a").Urls), 0)
}

func TestARepeatedRunOrForkFindsItsActorAfterTheIndexIsLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	api := c.repeatingAPI()
	run := func(id string) (*connect.Response[v1.RunResponse], error) {
		return api.Run(c.ctx, connect.NewRequest(&v1.RunRequest{Spec: specOf("a", "agent"), RequestId: id}))
	}
	fork := func() string {
		return must(api.Fork(c.ctx, connect.NewRequest(&v1.ForkRequest{Name: "a", NewName: "b", RequestId: "fork"})))(t).Msg.Actor.Id
	}
	a, b := must(run("run"))(t).Msg.Actor.Id, fork()
	c.wipe("c1")
	c.start("c1")
	c.awaitReady()
	equal(t, must(run("run"))(t).Msg.Actor.Id, a)
	equal(t, fork(), b)
	refused(t, errOf(run("another")), connect.CodeAlreadyExists, "exists")
}

// Only that head can tell whether the name is taken.
func TestARunWaitsForAnUnreadHead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("hidden", "")
	must(c.Suspend(c.ctx, "hidden"))(t)
	c.hideHead("hidden")
	c.start("c1")
	c.awaitReady()
	run := func(name string) func() error {
		return background(func() error { return errOf(c.Run(c.ctx, specOf(name, "agent"), "", nil)) })
	}
	taken, free := run("hidden"), run("other")
	time.Sleep(3 * time.Second)
	c.store.SetFault(nil)
	refused(t, taken(), connect.CodeAlreadyExists, "exists")
	check(t, free())
}

// An outdated etcd ends only with its process, so what the controllers do next is tested in package cli.
func TestTwoControllersFromBackupsCostNoActorAnything(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	for _, name := range []string{"c1", "c2", "c3"} {
		c.kill(name)
		n, run := c.nodes[name], c.nodes[name].run
		n.run = func(ctx context.Context) error { // As its unit does.
			if err := run(ctx); !errors.Is(err, index.ErrOutdated) {
				return err
			}
			return run(ctx) // One restart must do.
		}
		c.start(name)
	}
	c.awaitReady()
	_, leader := c.states()
	followers := slices.DeleteFunc([]string{"c1", "c2", "c3"}, func(name string) bool { return name == leader })
	backups := t.TempDir()
	for _, name := range followers {
		n := c.nodes[name]
		c.kill(name)
		check(t, os.CopyFS(filepath.Join(backups, name), os.DirFS(filepath.Join(n.dir, "etcd"))))
		c.start(name)
		c.awaitReady()
	}
	url, id := c.counting("w1", 1)["w1-0"], c.inspect("w1-0").Id
	c.wipe(followers...)
	for _, name := range followers {
		check(t, os.CopyFS(filepath.Join(c.nodes[name].dir, "etcd"), os.DirFS(filepath.Join(backups, name))))
	}
	c.start(followers...)
	time.Sleep(2 * lease.TTL)
	equal(t, c.get(url+"/count"), "1")
	equal(t, c.nodes["w1"].host.Deadline(id) > fence.Now(), true)
	equal(t, must(snapshot.NewRepo(c.store).Heads.Get(c.ctx, id))(t).Epoch, 1)
}

func TestADrainedWorkerStaysSoAfterTheIndexIsLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	check(t, c.Drain(c.ctx, []string{"w2"}, nil))
	c.wipe("c1")
	c.start("c1")
	var states map[string]string
	c.eventually("it is heard", func() bool {
		states, _ = c.states()
		return states["w2"] == "drained" || states["w2"] == "ready"
	})
	equal(t, states["w2"], "drained")
	check(t, c.Uncordon(c.ctx, []string{"w2"}))
	c.run("a", "w2")
}
