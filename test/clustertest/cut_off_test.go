package clustertest

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestAMoveEndsAlthoughItsSourceLosesTheStore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, target := c.counting("w1", 1), c.nodes["w2"].host
	target.slow.Lock()
	move := background(func() error { return errOf(c.Move(c.ctx, "w1-0", "w2")) })
	c.eventually("the target restores", func() bool { return target.reading.Load() > 0 })
	c.nodes["w1"].host.storeless.Store(true)
	target.slow.Unlock()
	// On a slow machine the source has begun anew by now, and fails before its last cut.
	if err := move(); err == nil {
		c.expect(urls, "w2")
	} else {
		refused(t, err, connect.CodeFailedPrecondition, "save")
	}
}

func TestWhatAShutdownHasSavedRunsAfterARebuildOfTheIndex(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	urls, w1 := c.counting("w1", 1), c.nodes["w1"]
	w1.shuttingDown.Store(true)
	c.kill("w1")
	w1.shuttingDown.Store(false)
	c.wipe("c1")
	c.start("c1", "w1")
	c.awaitReady()
	c.expect(urls, "w1")
}

func TestAHeadThatCannotBeReachedIsNotMissing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	hidden, served := c.run("hidden", "w1"), c.run("served", "w1")
	key := "heads/" + must(c.Suspend(c.ctx, "hidden"))(t).Id
	c.wipe("c1")
	c.kill("g")
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == key {
			return errCut
		}
		return apply()
	})
	c.start("c1", "g")
	c.eventually("the other actor is served", func() bool { return c.get(served+"/count") == "0" })
	equal(t, c.inspect("served").State, "running")

	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	for name, wait := range map[string]func() error{
		"inspect": background(func() error { return errOf(c.Inspect(ctx, "hidden")) }),
		"run":     background(func() error { return errOf(c.Run(ctx, specOf("hidden", "agent"), "", nil)) }),
		"list": background(func() error {
			for _, err := range c.List(ctx) {
				return err
			}
			return nil
		}),
		"url": background(func() error {
			req, _ := http.NewRequestWithContext(ctx, http.MethodGet, hidden, nil)
			res, err := c.http.Do(req)
			if err != nil {
				return err
			}
			if res.Body.Close(); res.StatusCode == http.StatusNotFound {
				return nil
			}
			return fmt.Errorf("status %s", res.Status)
		}),
	} {
		if err := wait(); err == nil || connect.CodeOf(err) == connect.CodeNotFound {
			t.Errorf("%s: %v", name, err)
		}
	}
	c.store.SetFault(nil)
	equal(t, names(c, c.Client), "hidden served ")
	c.eventually("the routes are whole", func() bool { return strings.Contains(c.get(hidden), "suspended") })
}

// The other call's cut is from before the work that this one is to save, and has the same label.
func TestARepeatedLabelDoesNotTakeAnEarlierCut(t *testing.T) {
	t.Parallel()
	endpoint := outsideEtcd(t, 0)
	c := newCluster(t, 1, 1, endpoint)
	api := stetv1connect.NewStetServiceClient(c.as(pki.Admin, "admin", pki.Controller), "https://"+c.controllers[0])
	c.run("a", "w1")
	host := c.nodes["w1"].host
	mine := connect.NewRequest(&v1.CheckpointRequest{Name: "a", Label: "l", RequestId: "mine"})
	host.unsavable.Store(true)
	refused(t, errOf(api.Checkpoint(c.ctx, mine)), connect.CodeFailedPrecondition, "io_uring")
	host.unsavable.Store(false)
	c.kill("c1")
	forgetAnswers(c, endpoint) // It stands for a leader that dies while the call waits its turn.
	// By its worker's clock it is later. Nothing else tells it from a cut that was under way.
	others := must(host.all()[0].Checkpoint(c.ctx, "l"))(t)
	c.start("c1")
	c.awaitReady()
	if got := must(api.Checkpoint(c.ctx, mine))(t).Msg.Generation; got <= others {
		t.Fatalf("it is given generation %d, which is the other call's", got)
	}
}

// The target has rebuilt the last cut and has nothing to do when it is told to stop. The swap that names it comes later.
func TestARestartWaitsForAMoveWhoseSwapIsHeldUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w2 := c.counting("w1", 1), c.nodes["w2"]
	reached, release := c.holdWrite("w1-0")
	moved := background(func() error { return errOf(c.Move(c.ctx, "w1-0", "w2")) })
	c.eventually("the swap is on its way", reached)
	stopped := background(func() error { w2.stop(); return nil })
	time.Sleep(time.Second)
	release()
	check(t, stopped())
	c.start("w2")
	check(t, moved())
	c.expect(urls, "w2")
	equal(t, c.inspect("w1-0").LastLoss, nil)
}

func TestCallsReachAnActorThroughoutTheRoundsOfItsMove(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("a", "w1")
	must(c.Checkpoint(c.ctx, "a", ""))(t)
	source, moved := c.nodes["w1"].host, make(chan error, 1)
	source.stalledRounds.Store(true)
	defer source.stalledRounds.Store(false)
	go func() { moved <- errOf(c.Move(c.ctx, "a", "w2")) }()
	c.eventually("the move has begun", func() bool { return c.inspect("a").State == "moving" })
	must(c.StartCommand(c.ctx, &v1.StartCommandRequest{Name: "a", Args: []string{"cat"}}))(t)
	must(c.Checkpoint(c.ctx, "a", ""))(t)
	must(c.Checkpoint(c.ctx, "a", "labelled"))(t)
	equal(t, c.inspect("a").Node, "w1")
	source.stalledRounds.Store(false)
	check(t, <-moved)
}

func TestCommandsReachAnActorWhoseMoveWaitsForTheStore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("a", "w1")
	must(c.Checkpoint(c.ctx, "a", ""))(t) // A run returns before its instance can commit, and until then a move is refused.
	source := c.nodes["w1"].host
	source.stalledRounds.Store(true)
	defer source.stalledRounds.Store(false)
	source.storeless.Store(true)
	go c.Move(c.ctx, "a", "w2") //nolint:errcheck // It outlasts the test.
	c.eventually("the move waits", func() bool {
		a := c.inspect("a")
		return a.State == "moving" && strings.Contains(a.Reason, "cannot reach the store")
	})
	must(c.StartCommand(c.ctx, &v1.StartCommandRequest{Name: "a", Args: []string{"cat"}}))(t)
}
