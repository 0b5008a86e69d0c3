package clustertest

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// hideHead has the controller lose its index, and an actor's head go unanswered.
func (c *cluster) hideHead(name string) {
	key := "heads/" + c.inspect(name).Id
	c.wipe("c1")
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == key {
			return errCut
		}
		return apply()
	})
}

func TestADrainDoesNotWaitForAnotherWorkersHead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("hidden", "w2")
	urls := c.counting("w1", 1)
	must(c.Suspend(c.ctx, "hidden"))(t)
	c.hideHead("hidden")
	c.start("c1")
	c.eventually("it listens", func() bool { // The call is to begin before the leader has heard from the worker.
		conn, err := net.Dial("tcp", c.controllers[0])
		return err == nil && conn.Close() == nil
	})
	ctx, cancel := context.WithTimeout(c.ctx, 40*time.Second)
	defer cancel()
	check(t, c.Drain(ctx, []string{"w1"}, nil))
	c.expect(urls, "w2")
}

func TestADrainDoesNotVouchForADeadWorkerWhileAHeadIsUnread(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("hidden", "w1")
	c.hideHead("hidden")
	c.start("c1")
	c.awaitReady()
	c.kill("w1")
	if err := c.Drain(c.ctx, []string{"w1"}, nil); err == nil || !strings.Contains(err.Error(), "work may have been lost") {
		t.Fatalf("the drain: %v", err)
	}
}

// refuseReads fails the reads of an actor's head for as long as refuse says so.
func (c *cluster) refuseReads(name string, refuse func() bool) {
	read := blobtest.Op{Verb: "get", Key: "heads/" + c.inspect(name).Id}
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op == read && refuse() {
			return errCut
		}
		return apply()
	})
}

// A drain must read the heads of all actors that are failing over, which can be a zone's.
func TestADrainMovesActorsWhileItLooksForEarlierLosses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 3)
	urls := c.counting("w1", 1)
	c.run("lost", "w2")
	var mended atomic.Bool
	c.refuseReads("lost", func() bool { return !mended.Load() })
	c.kill("w2")
	c.eventually("its lease has ended", func() bool { return c.listed("lost").Node == "" })
	drained := background(func() error { return c.Drain(c.ctx, []string{"w1", "w2"}, nil) })
	c.eventually("the living worker is empty", func() bool { states, _ := c.states(); return states["w1"] == "drained" })
	c.kill("c1") // The next leader finds the cordon, and must still look.
	mended.Store(true)
	c.start("c1")
	refused(t, drained(), connect.CodeAborted, "work was lost: lost lost its instance on w2")
	c.expect(urls, "w3")
}

// listed is inspect without what the head says.
func (c *cluster) listed(name string) *v1.Actor {
	all := collect(c.t, c.List(c.ctx))
	return all[slices.IndexFunc(all, func(a *v1.Actor) bool { return a.Name == name })]
}

func TestADrainsErrorIsShortAndItsLastMessageIsWhole(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.counting("w1", 40)
	var last atomic.Pointer[v1.DrainResponse]
	drained := background(func() error { return c.Drain(c.ctx, []string{"w1"}, last.Store) })
	c.eventually("the drain has begun", func() bool { return last.Load() != nil })
	c.nodes["w1"].isolated.Store(true)
	err := drained()
	refused(t, err, connect.CodeAborted, "; and 30 more")
	equal(t, strings.Count(err.Error(), "lost its instance"), 10)
	equal(t, len(last.Load().Lost), 40)
}
