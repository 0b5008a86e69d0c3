package clustertest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func (c *cluster) where(name string) string {
	a := c.inspect(name)
	return fmt.Sprint(a.State, " on ", a.Node, " in epoch ", a.Epoch)
}

// whereOnceHeard is where, after a change of leader. That waits only a moment for a worker before it answers without.
func (c *cluster) whereOnceHeard(name, worker string) string {
	c.t.Helper()
	c.eventually("the leader hears "+worker, func() bool { states, _ := c.states(); return states[worker] == "ready" })
	return c.where(name)
}

func TestCallsWaitThroughAFailover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	url, w1 := c.run("a", "w1"), c.nodes["w1"]
	var logs buffer
	follow := background(func() error {
		return c.Logs(c.ctx, "a", true, func(r *v1.Record) error { return errOf(logs.Write(r.Data)) })
	})
	c.get(url + "/add")
	saved := must(c.Checkpoint(c.ctx, "a", ""))(t)
	equal(t, c.get(url+"/add")+c.get(url+"/add"), "23")
	underWay := background(func() string { return c.get(url + "/hang") })
	c.eventually("all has arrived", func() bool { return logs.String() == "1 2 3 " && w1.host.delivered.Load() == 1 })
	equal(t, c.get(url+"/count"), "3")

	c.nodes["w2"].host.broken.Store(true)
	w1.isolated.Store(true)
	time.Sleep(50 * time.Millisecond)
	request := background(func() string { return c.get(url + "/add") })
	checkpoint := background(func() error { return errOf(c.Checkpoint(c.ctx, "a", "")) })
	equal(t, must(c.Exec(c.ctx, client.Exec{Actor: "a", Args: []string{"cat"}}))(t), 7)
	refused(t, checkpoint(), connect.CodeAborted, fmt.Sprint("a lost its instance on w1 and was rolled back to generation ", saved))
	equal(t, request(), "2")
	contains(t, underWay(), "502 stet: the actor gave no reply")
	a := c.inspect("a")
	equal(t, fmt.Sprint(a.Node, " ", a.RestoredFrom, c.nodes["w3"].host.delivered.Load()), fmt.Sprint("w3 ", saved, 0))
	const notice = "rolled back: the last of the output above was undone, and may come again\n"
	c.eventually("the logs go on", func() bool { return logs.String() == "1 2 3 "+notice+"2 " })

	w1.isolated.Store(false)
	c.eventually("the old instance is gone", func() bool { return len(w1.host.all()) == 0 })
	c.awaitReady()
	check(t, errors.Join(c.Remove(c.ctx, "a"), follow()))
}

func TestReturningWorkerKeepsWhatWasNotTaken(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	url := c.run("a", "")
	equal(t, c.get(url+"/add"), "1")
	c.nodes["w1"].stop()
	c.start("w1")
	equal(t, c.get(url+"/add"), "2")

	c.nodes["w1"].isolated.Store(true)
	c.eventually("it is pending", func() bool { return c.inspect("a").Reason == "no worker fits: w1 is down" })
	c.nodes["w1"].isolated.Store(false)
	equal(t, c.get(url+"/add"), "3")
	must(c.Checkpoint(c.ctx, "a", ""))(t)
	equal(t, c.where("a"), "running on w1 in epoch 1")
}

func TestWorkerPastItsLeaseProxiesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	url := c.run("a", "")
	equal(t, c.get(url+"/add"), "1")
	c.store.SetFault(func(blobtest.Op, func() error) error { return errCut })
	c.kill("c1")
	time.Sleep(lease.TTL)
	held := background(func() string { return c.get(url + "/add") })
	time.Sleep(time.Second)
	in := c.nodes["w1"].host.all()[0].(*fakeInstance)
	in.mu.Lock()
	equal(t, in.state.Count, 1)
	in.mu.Unlock()
	c.store.SetFault(nil)
	equal(t, held(), "2")
}

func TestOutagesStopNoActor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	url, unvisited := c.run("a", "w1"), c.run("b", "w2")
	count := 0
	work := func() {
		for end := time.Now().Add(lease.TTL + time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			count++
			equal(t, c.get(url+"/add"), fmt.Sprint(count))
		}
	}
	c.store.SetFault(func(blobtest.Op, func() error) error { return errCut })
	work()
	equal(t, c.where("a"), "running on w1 in epoch 1")
	c.store.SetFault(nil)

	c.kill("c1", "c2", "c3")
	work()
	equal(t, c.get(unvisited+"/add"), "1")
	c.wipe("c3")
	c.start("c1")
	api := stetv1connect.NewStetServiceClient(c.as(pki.Admin, "admin", pki.Controller), "https://"+c.controllers[0])
	c.eventually("it says why it waits", func() bool {
		return strings.Contains(fmt.Sprint(errOf(api.List(c.ctx, connect.NewRequest(&v1.ListRequest{})))), "waits for a quorum")
	})
	c.start("c3", "c2")
	c.awaitReady()

	_, leader := c.states()
	c.wipe(leader)
	equal(t, c.whereOnceHeard("a", "w1"), "running on w1 in epoch 1")
	c.start(leader)
	c.awaitReady()
	_, leader = c.states()
	c.kill(leader) // The wiped one is needed for a quorum.
	equal(t, c.whereOnceHeard("b", "w2"), "running on w2 in epoch 1")
	equal(t, c.get(url+"/count"), fmt.Sprint(count))
}

func TestControllersShareAnOutsideEtcd(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 2, outsideEtcd(t, 0))
	c.run("a", "w1")
	_, leader := c.states()
	c.kill(leader)
	equal(t, must(c.Move(c.ctx, "a", "w2"))(t).Node, "w2")
}

func TestIndexIsRebuiltFromTheStore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls := map[string]string{}
	for name, node := range map[string]string{"runs": "w1", "lost": "w2", "sleeps": "w1", "exits": "w1", "removed": "w1"} {
		urls[name] = c.run(name, node)
		c.get(urls[name] + "/add")
		must(c.Checkpoint(c.ctx, name, ""))(t)
	}
	must(c.Suspend(c.ctx, "sleeps"))(t)
	c.get(urls["exits"] + "/exit")
	check(t, c.Remove(c.ctx, "removed"))
	c.wipe("c1")
	c.kill("w2")
	c.start("c1")

	equal(t, c.get(urls["lost"]+"/add")+c.get(urls["runs"]+"/add"), "22")
	var all string
	for _, a := range collect(t, c.List(c.ctx)) {
		all += fmt.Sprint(a.Name, " ", a.State, " ", a.Node, ",")
	}
	equal(t, all, "exits exited ,lost running w1,runs running w1,sleeps suspended ,")
	equal(t, c.inspect("runs").Epoch, 1)
}

func TestDrainLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	var urls []string
	for i := range 20 {
		urls = append(urls, c.run(fmt.Sprint("a", i), ""))
		c.get(urls[i] + "/add")
	}
	refused(t, c.Drain(c.ctx, []string{"w1", "c1"}, nil), connect.CodeNotFound, `no worker is named "c1"`)
	drain := func() func() error {
		var progress buffer
		wait := background(func() error {
			return c.Drain(c.ctx, []string{"w1"}, func(p *v1.DrainResponse) { fmt.Fprintln(&progress, p.Remaining, p.Reason) })
		})
		c.eventually("the drain says why it waits", func() bool { return len(progress.String()) > len("20 \n") })
		contains(t, progress.String(), "no worker fits: w1 is cordoned")
		return wait
	}
	wait := drain()
	check(t, c.Uncordon(c.ctx, []string{"w1"}))
	refused(t, wait(), connect.CodeAborted, "uncordon")

	wait = drain()
	c.addWorker(2)
	check(t, wait())
	states, _ := c.states()
	equal(t, states["w1"], "drained")
	c.kill("w1")
	for _, url := range urls {
		equal(t, c.get(url+"/add"), "2")
	}
}

func TestHaltAndWakeLoseNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	saved, unsaved := c.run("saved", "w1"), c.run("unsaved", "w2")
	c.run("sleeps", "w1")
	must(c.Suspend(c.ctx, "sleeps"))(t)
	equal(t, c.get(saved+"/add")+c.get(unsaved+"/add"), "11")
	c.nodes["w2"].host.unsavable.Store(true)
	equal(t, fmt.Sprint(must(c.Halt(c.ctx))(t)), "map[unsaved:save: cannot save an io_uring]")
	equal(t, len(c.nodes["w1"].host.all())+len(c.nodes["w2"].host.all()), 0)
	refused(t, errOf(c.Run(c.ctx, specOf("new", "agent"), "", nil)), connect.CodeFailedPrecondition, "halted")

	c.kill("c1", "w1", "w2", "g")
	c.start("c1", "w1", "w2", "g")
	c.awaitReady()
	equal(t, len(must(c.Wake(c.ctx))(t)), 0)
	equal(t, c.inspect("saved").State+" "+c.inspect("sleeps").State, "running suspended")
	equal(t, c.get(saved+"/add")+c.get(unsaved+"/add"), "21")
}
