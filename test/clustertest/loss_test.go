package clustertest

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// Each call waits for a worker that never answers again, in one term and across the leader's death.
func TestACallFailsIfItsActorWasRolledBackMeanwhile(t *testing.T) {
	t.Parallel()
	for _, leaderDies := range []bool{false, true} {
		t.Run(fmt.Sprint("leader dies: ", leaderDies), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 2)
			calls := map[string]func(name string) error{
				"move":       func(name string) error { return errOf(c.Move(c.ctx, name, "")) },
				"suspend":    func(name string) error { return errOf(c.Suspend(c.ctx, name)) },
				"checkpoint": func(name string) error { return errOf(c.Checkpoint(c.ctx, name, "")) },
				"label":      func(name string) error { return errOf(c.Checkpoint(c.ctx, name, "kept")) },
				"fork":       func(name string) error { return errOf(c.Fork(c.ctx, name, "child", 0)) },
				"drain":      func(string) error { return c.Drain(c.ctx, []string{"w1"}, nil) },
			}
			for name := range calls {
				url := c.run(name, "w1")
				must(c.Checkpoint(c.ctx, name, "kept"))(t)
				c.get(url + "/add")
			}
			_, leader := c.states()
			c.nodes["w1"].isolated.Store(true)
			time.Sleep(50 * time.Millisecond)
			results := map[string]func() error{}
			for name, call := range calls {
				results[name] = background(func() error { return call(name) })
			}
			if leaderDies {
				time.Sleep(100 * time.Millisecond)
				c.kill(leader)
			}
			for name, result := range results {
				refused(t, result(), connect.CodeAborted, name+" lost its instance on w1 and was rolled back to generation 1")
			}
			equal(t, must(c.History(c.ctx, "label"))(t)[0].Label, "kept")

			// The loss is told once. Later calls have lost nothing.
			equal(t, must(c.Save(c.ctx, "checkpoint", ""))(t).Epoch, 2)
			must(c.Suspend(c.ctx, "suspend"))(t)
			must(c.Suspend(c.ctx, "move"))(t)
			check(t, c.Drain(c.ctx, []string{"w1"}, nil))
		})
	}
}

func TestADrainAlwaysEnds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls := c.counting("w1", 2)
	for name, url := range urls {
		must(c.Checkpoint(c.ctx, name, ""))(t)
		equal(t, c.get(url+"/add"), "2")
	}
	c.nodes["w1"].host.unsavable.Store(true)
	var last *v1.DrainResponse
	drain := func(force bool) error {
		req := &v1.DrainRequest{Nodes: []string{"w1"}, Timeout: durationpb.New(time.Second), Force: force}
		return c.DrainWith(c.ctx, req, func(r *v1.DrainResponse) { last = r })
	}
	refused(t, drain(false), connect.CodeDeadlineExceeded, "w1-1 has not left")
	equal(t, c.get(urls["w1-1"]+"/count"), "2")

	refused(t, drain(true), connect.CodeAborted, "w1 may be switched off, but work was lost")
	equal(t, fmt.Sprint(slices.Sorted(maps.Keys(last.Lost))), "[w1-0 w1-1]")
	c.expect(urls, "w2")
}

func TestAForcedDrainSavesWhatItCan(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	urls := c.counting("w1", 2)
	req := &v1.DrainRequest{Nodes: []string{"w1"}, Timeout: durationpb.New(100 * time.Millisecond), Force: true}
	check(t, c.DrainWith(c.ctx, req, nil)) // There is nowhere to go.
	c.kill("w1")
	c.addWorker(2)
	c.expect(urls, "w2")
}

func TestADrainTellsOfALossAlthoughTheActorHasNowhereToRun(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.counting("w1", 1)
	var progress buffer
	wait := background(func() error {
		return c.Drain(c.ctx, []string{"w1"}, func(p *v1.DrainResponse) { fmt.Fprintln(&progress, p.Remaining) })
	})
	c.eventually("the drain has begun", func() bool { return progress.String() != "" })
	c.nodes["w1"].isolated.Store(true)
	refused(t, wait(), connect.CodeAborted, "w1-0 lost its instance on w1 before it was ever saved")
}

// The requests are held up on their way, as by a controller that is cut off, until the failover is over.
// Some callers tell how long they have been trying, and some do not.
func TestACallFailsAlthoughItArrivesAfterTheLoss(t *testing.T) {
	t.Parallel()
	for _, to := range []string{"the leader", "a follower", "a later leader"} {
		t.Run(to, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 3)
			urls := c.counting("w1", 5)
			_, leader := c.states()
			index := int(leader[1]-'1'+map[string]byte{"a follower": 1, "a later leader": 2}[to]) % 3
			var held atomic.Bool
			address := c.relay(c.controllers[index], &held)
			connectSlowly := func() *client.Client {
				slow := must(client.New(client.Config{Controllers: []string{address}, Identity: c.issue(pki.Admin, "admin").PEM()}))(t)
				t.Cleanup(slow.Close)
				return slow
			}
			slow, unconnected := connectSlowly(), connectSlowly()
			must(slow.Inspect(c.ctx, "w1-0"))(t)
			plain := c.plainClient(address, false)
			must(plain.Inspect(c.ctx, connect.NewRequest(&v1.InspectRequest{Name: "w1-0"})))(t)
			save := func(api stetv1connect.StetServiceClient, name string) error {
				return errOf(api.Checkpoint(c.ctx, connect.NewRequest(&v1.CheckpointRequest{Name: name})))
			}

			c.nodes["w1"].isolated.Store(true)
			held.Store(true)
			results := []func() error{
				background(func() error { return errOf(slow.Checkpoint(c.ctx, "w1-0", "")) }),
				background(func() error { return errOf(slow.Suspend(c.ctx, "w1-1")) }),
				background(func() error { return slow.Drain(c.ctx, []string{"w1"}, nil) }),
				background(func() error { return errOf(unconnected.Checkpoint(c.ctx, "w1-2", "")) }),
				background(func() error { return save(plain, "w1-3") }),
				background(func() error { return save(c.plainClient(address, true), "w1-4") }),
			}
			for name := range urls {
				c.eventually("it runs again", func() bool { a := c.inspect(name); return a.Epoch > 1 && a.State == "running" })
				must(c.Move(c.ctx, name, ""))(t) // Its successor can no longer date the loss.
			}
			if to == "a later leader" {
				c.kill(leader)
				c.eventually("another leads", func() bool { _, next := c.states(); return next != "" && next != leader })
			}
			held.Store(false)
			for _, result := range results {
				refused(t, result(), connect.CodeAborted, "lost its instance on w1")
			}
			check(t, save(plain, "w1-3"))
			must(slow.Checkpoint(c.ctx, "w1-0", ""))(t)
		})
	}
}

// A request can have been on its way for as long as its connection has been idle.
func TestAnIdleConnectionHearsOfALossOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	c.counting("w1", 1)
	req := &v1.CheckpointRequest{Name: "w1-0"}
	var plain []stetv1connect.StetServiceClient
	var timed []*client.Client
	for i, address := range c.controllers {
		plain = append(plain, c.plainClient(address, i > 0))
		must(plain[i].Checkpoint(c.ctx, connect.NewRequest(req)))(t)
		timed = append(timed, must(client.New(client.Config{Controllers: []string{address}, Identity: c.issue(pki.Admin, "admin").PEM()}))(t))
		defer timed[i].Close()
		must(timed[i].Save(c.ctx, req.Name, ""))(t)
	}
	c.kill("w1")
	c.eventually("it runs again", func() bool { a := c.inspect(req.Name); return a.Node == "w2" && a.State == "running" })
	for i := range c.controllers {
		must(timed[i].Save(c.ctx, req.Name, ""))(t)
		check(t, timed[i].Drain(c.ctx, []string{"w1"}, nil))
		refused(t, errOf(plain[i].Checkpoint(c.ctx, connect.NewRequest(req))), connect.CodeAborted, "lost its instance on w1")
		c.eventually("a new connection hears nothing", func() bool { return errOf(plain[i].Checkpoint(c.ctx, connect.NewRequest(req))) == nil })
	}
}

// The start fails once it has the head. With the store away too, its worker cannot give that back.
func TestAStartThatFailsLosesNoWork(t *testing.T) {
	t.Parallel()
	for _, outage := range []bool{false, true} {
		t.Run(fmt.Sprint("outage: ", outage), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			urls := c.counting("w1", 1)
			must(c.Suspend(c.ctx, "w1-0"))(t)
			host := c.nodes["w1"].host
			host.slow.Lock()
			resumed := background(func() error { return errOf(c.Resume(c.ctx, "w1-0")) })
			c.eventually("it is being rebuilt", func() bool { return host.reading.Load() > 0 })
			c.addWorker(2)
			c.awaitReady()
			host.broken.Store(true)
			host.storeless.Store(outage)
			host.slow.Unlock()
			check(t, resumed())
			c.expect(urls, "w2")
			if loss := c.inspect("w1-0").LastLoss; loss != nil {
				t.Errorf("it is said to have lost work: %v", loss)
			}
		})
	}
}

func TestAnActorWhoseWorkerCannotFetchItsPagesGoesOnElsewhere(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls := c.counting("w1", 1)
	must(c.Checkpoint(c.ctx, "w1-0", ""))(t)
	c.nodes["w1"].host.fetching.Store(true)
	c.nodes["w1"].host.storeless.Store(true)
	c.eventually("it says why it waits", func() bool { return strings.Contains(c.inspect("w1-0").LastError, "reach the store") })
	c.eventually("it runs elsewhere", func() bool { return c.where("w1-0") == "running on w2 in epoch 2" })
	c.expect(urls, "w2")
	equal(t, c.inspect("w1-0").LastLoss.GetNode(), "w1")
}

// plainClient returns a caller that sends each request once, and no header of Stet's.
func (c *cluster) plainClient(address string, http2 bool) stetv1connect.StetServiceClient {
	transport := &http.Transport{TLSClientConfig: c.issue(pki.Admin, "admin").ClientTLS(pki.Controller), ForceAttemptHTTP2: http2}
	c.t.Cleanup(transport.CloseIdleConnections)
	return stetv1connect.NewStetServiceClient(&http.Client{Transport: transport}, "https://"+address)
}

func TestAMoveToAWorkerThatHasJustDiedLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls := c.counting("w1", 1)
	reached, release := c.holdWrite("w1-0")
	moved := background(func() error { return errOf(c.Move(c.ctx, "w1-0", "w2")) })
	c.eventually("the swap is on its way", reached)
	c.nodes["w2"].isolated.Store(true)
	release()
	refused(t, moved(), connect.CodeAborted, "did not stay on w2")
	c.nodes["w2"].isolated.Store(false)
	c.expect(urls, "w1")
	equal(t, c.inspect("w1-0").LastLoss, nil)
}

func TestAnActorThatHasRunAfterItsMoveIsLostWithItsWorker(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls := c.counting("w1", 1)
	must(c.Move(c.ctx, "w1-0", "w2"))(t)
	equal(t, c.get(urls["w1-0"]+"/add"), "2")
	c.nodes["w2"].isolated.Store(true)
	c.eventually("it is back", func() bool { return c.where("w1-0") == "running on w1 in epoch 3" })
	c.nodes["w2"].isolated.Store(false)
	equal(t, c.inspect("w1-0").LastLoss.GetNode(), "w2")
}

// The head says that the worker may run the actor, and it is cut off before it does. Nobody can tell that from a death just after the thaw.
func TestAWorkerThatDiesJustBeforeAThawCountsAsALossOfNoGeneration(t *testing.T) {
	t.Parallel()
	saved, loss := loseWorkerBeforeThaw(t)
	equal(t, loss.GetGeneration(), saved)
}

// loseWorkerBeforeThaw returns the generation in which an actor was suspended, and its last loss after that fault in its resumption.
func loseWorkerBeforeThaw(t *testing.T) (uint64, *v1.Loss) {
	c := newCluster(t, 1, 1)
	urls := c.counting("w1", 1)
	saved := must(c.Suspend(c.ctx, "w1-0"))(t)
	swap, gate := blobtest.Op{Verb: "put", Key: "heads/" + saved.Id}, make(chan struct{})
	defer close(gate)
	var swaps atomic.Int32
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		err := apply()
		if op == swap && swaps.Add(1) == 2 { // The first is the claim.
			<-gate
		}
		return err
	})
	background(func() error { return errOf(c.Resume(c.ctx, "w1-0")) })
	c.eventually("the mark is cleared", func() bool { return swaps.Load() >= 2 })
	c.nodes["w1"].isolated.Store(true)
	defer c.nodes["w1"].isolated.Store(false)
	c.addWorker(2)
	c.eventually("it is back", func() bool { return strings.HasPrefix(c.where("w1-0"), "running on w2") })
	c.expect(urls, "w2")
	return saved.Generation, c.inspect("w1-0").LastLoss
}
