package clustertest

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestAWorkerHoldsItsLeaseForAsLongAsItsStopTakes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w1 := c.counting("w1", 3), c.nodes["w1"]
	w1.host.loading.Lock()
	w1.host.detaching.Lock()
	stopped := background(func() error { w1.stop(); return nil })
	time.Sleep(time.Second)
	_, err := c.Checkpoint(c.ctx, "w1-0", "") // It serves on while memory is loaded.
	w1.host.loading.Unlock()
	time.Sleep(2 * lease.TTL)
	w1.host.detaching.Unlock()
	check(t, stopped())
	check(t, err)
	c.start("w1")
	c.expect(urls, "w1")
	equal(t, c.inspect("w1-0").Epoch, 1)
}

func TestAShutdownWaitsForAnActorThatCannotBeSavedYet(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w1 := c.counting("w1", 1), c.nodes["w1"]
	w1.host.unsavable.Store(true)
	w1.shuttingDown.Store(true)
	defer time.AfterFunc(14*time.Second, func() { w1.host.unsavable.Store(false) }).Stop() // It waits 10 s for the leader first.
	c.kill("w1")
	c.expect(urls, "w2")
}

func TestARestartWithoutTheStoreKeepsItsActorsRunning(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w1 := c.counting("w1", 3), c.nodes["w1"]
	c.store.SetFault(func(blobtest.Op, func() error) error { return errCut })
	for range 2 {
		w1.stop()
		c.start("w1")
		c.expect(urls, "w1")
	}
	w1.host.storeless.Store(true) // The others get the store back first.
	c.store.SetFault(nil)
	time.Sleep(2 * lease.TTL)
	c.expect(urls, "w1")
	c.eventually("it is shown to run unsaved", func() bool {
		a := c.inspect("w1-0")
		return a.State == "running" && strings.Contains(a.LastError, "not being saved") && !a.GenerationUnknown
	})
	w1.host.storeless.Store(false)
	c.eventually("it has its head again", func() bool { return c.inspect("w1-0").LastError == "" && c.where("w1-0") == "running on w1 in epoch 1" })
	check(t, errOf(c.Checkpoint(c.ctx, "w1-0", "")))
}

// The store's outage begins when the worker has a new lease and its heads, and has yet to check the store.
func TestARestartThatCannotCheckTheStoreServesItsActors(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w1 := c.counting("w1", 3), c.nodes["w1"]
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if strings.HasPrefix(op.Key, "probe/") {
			return errCut
		}
		return apply()
	})
	w1.stop()
	c.start("w1")
	c.expect(urls, "w1")
	equal(t, c.inspect("w1-0").Epoch, 1)
}

func TestARestartWithoutTheHeadsKeepsItsActorsRunning(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w1 := c.counting("w1", 3), c.nodes["w1"]
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if strings.HasPrefix(op.Key, "heads/") {
			return errCut
		}
		return apply()
	})
	for range 2 {
		w1.stop()
		c.start("w1")
		c.expect(urls, "w1")
	}
	last := fence.Now() + lease.TTL // No grant of an earlier lease lasts longer.
	for name := range urls {
		id := c.inspect(name).Id
		c.eventually("it outlasts the lease that its head names", func() bool { return fence.Now() > last && w1.host.Deadline(id) > fence.Now() })
	}
	c.expect(urls, "w1")
	c.eventually("it is shown to run", func() bool { return c.where("w1-0") == "running on w1 in epoch 1" })
	c.store.SetFault(nil)
	for name := range urls {
		c.eventually("it has its head again", func() bool { return c.inspect(name).LastError == "" && c.where(name) == "running on w1 in epoch 1" })
		check(t, errOf(c.Checkpoint(c.ctx, name, "")))
	}
}

func TestARestartWaitsForAnActorThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w2 := c.counting("w1", 1), c.nodes["w2"]
	w2.host.slow.Lock()
	moved := background(func() error { return errOf(c.Move(c.ctx, "w1-0", "w2")) })
	c.eventually("w2 rebuilds it", func() bool { return w2.host.reading.Load() > 0 })
	stopped := background(func() error { w2.stop(); return nil })
	time.Sleep(time.Second)
	w2.host.slow.Unlock()
	check(t, stopped())
	c.start("w2")
	check(t, moved())
	c.expect(urls, "w2")
	equal(t, c.inspect("w1-0").Epoch, 2)
}

func TestAMoveOutlastsItsTargetsRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls := c.counting("w1", 1)
	c.nodes["w2"].stop()
	var over atomic.Bool
	moved := background(func() error {
		defer over.Store(true)
		return errOf(c.Move(c.ctx, "w1-0", "w2"))
	})
	c.eventually("the move has missed its target", func() bool { return over.Load() || strings.Contains(c.inspect("w1-0").Reason, "w2") })
	c.start("w2")
	check(t, moved())
	c.expect(urls, "w2")
}

func TestARunOutlastsItsWorkersRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.nodes["w1"].stop()
	c.eventually("it is missed", func() bool { states, _ := c.states(); return states["w1"] != "ready" })
	ran := background(func() error { return errOf(c.Run(c.ctx, specOf("a", "agent"), "w1", nil)) })
	time.Sleep(2 * time.Second) // That is longer than the call waits for a worker that is not known.
	c.start("w1")
	check(t, ran())
}

// The worker has the head, and is cut off before the actor has run.
func TestAWorkerThatDiesInAResumeLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	urls, w1 := c.counting("w1", 1), c.nodes["w1"]
	must(c.Suspend(c.ctx, "w1-0"))(t)
	w1.host.slow.Lock()
	defer w1.isolated.Store(false)
	defer w1.host.slow.Unlock()
	resumed := background(func() error { return errOf(c.Resume(c.ctx, "w1-0")) })
	c.eventually("it is being rebuilt", func() bool { return w1.host.reading.Load() > 0 })
	w1.isolated.Store(true)
	c.addWorker(2)
	check(t, resumed())
	c.expect(urls, "w2")
	equal(t, c.inspect("w1-0").LastLoss, nil)
}

func TestAWorkerThatDiesInAFirstStartLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	w1 := c.nodes["w1"]
	w1.host.slow.Lock()
	defer w1.isolated.Store(false)
	defer w1.host.slow.Unlock()
	background(func() error { return errOf(c.Run(c.ctx, specOf("a", "agent"), "", nil)) })
	c.eventually("it is being built", func() bool { return w1.host.reading.Load() > 0 })
	c.addWorker(2)
	w1.isolated.Store(true)
	c.eventually("it runs", func() bool { return strings.HasPrefix(c.where("a"), "running on w2") })
	equal(t, c.inspect("a").LastLoss, nil)
}

func TestAnActorThatHasRunAfterItsResumeIsLostWithItsWorker(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	urls, w1 := c.counting("w1", 1), c.nodes["w1"]
	must(c.Suspend(c.ctx, "w1-0"))(t)
	must(c.Resume(c.ctx, "w1-0"))(t)
	equal(t, c.get(urls["w1-0"]+"/add"), "2")
	w1.isolated.Store(true)
	defer w1.isolated.Store(false)
	c.addWorker(2)
	c.eventually("it is back", func() bool { return strings.HasPrefix(c.where("w1-0"), "running on w2") })
	equal(t, c.inspect("w1-0").LastLoss.GetNode(), "w1")
}

// The store's first answer to the stopping worker is lost, as it can be while some of its nodes are down.
func TestAStoppingWorkerLeavesItsKeptActorsALongGrant(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.counting("w1", 1)
	w1, id := c.nodes["w1"], c.inspect("w1-0").Id
	var failOnce atomic.Bool
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if strings.HasPrefix(op.Key, "heads/") || op == (blobtest.Op{Verb: "put", Key: "leases/w1"}) && failOnce.Swap(false) {
			return errCut
		}
		return apply()
	})
	w1.stop()
	c.start("w1")
	last := fence.Now() + lease.TTL // No grant of an earlier lease lasts longer.
	c.eventually("it outlasts the lease that its head names", func() bool { return fence.Now() > last && w1.host.Deadline(id) > fence.Now() })
	failOnce.Store(true)
	w1.stop()
	if left := w1.host.Deadline(id) - fence.Now(); left <= lease.DefaultTerm {
		t.Errorf("the next worker has %v to find it", left)
	}
}

// On a saturated host, the next process can take longer to start than the last grant lasts.
func TestASlowRestartLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w1 := c.counting("w1", 1), c.nodes["w1"]
	w1.stop()
	time.Sleep(2 * lease.TTL)
	c.start("w1")
	c.awaitReady()
	c.expect(urls, "w1")
}

func TestARestartThatIsSlowToFindItsActorsLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w1 := c.counting("w1", 8), c.nodes["w1"]
	w1.stop()
	w1.host.recoveryTime = 2 * lease.TTL
	c.start("w1")
	time.Sleep(2 * lease.TTL)
	c.awaitReady()
	c.expect(urls, "w1")
	c.eventually("it is saved again", func() bool { return errOf(c.Checkpoint(c.ctx, "w1-0", "")) == nil })
	equal(t, c.inspect("w1-0").Epoch, 1)
}

// The gateway cannot reach the worker for longer than it takes to give up on one that runs.
func TestARequestThatWaitsOutASlowRestartMovesNoActor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w1 := c.counting("w1", 1), c.nodes["w1"]
	url := c.inspect("w1-0").Urls[httpPort]
	w1.stop()
	reply := background(func() string { return c.get(url + "/count") })
	time.Sleep(2 * lease.TTL)
	c.start("w1")
	equal(t, reply(), "1")
	c.awaitReady()
	c.expect(urls, "w1")
	equal(t, c.inspect("w1-0").Epoch, 1)
}
