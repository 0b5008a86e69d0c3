package clustertest

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

func TestALeaderWithoutAnIndexUndoesARestartWhoseProgramIsMissing(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, []keyring.Key{keyring.NewKey(1)}, 1, 1)
	api, host := c.repeatingAPI(), c.nodes["w1"].host
	a := must(c.Run(c.ctx, specOf("a", "secret-agent"), "", nil))(t)
	equal(t, c.get(a.Urls[httpPort]+"/add"), "1")
	must(c.Suspend(c.ctx, "a"))(t)
	restart := func(ctx context.Context) error {
		return errOf(api.Restart(ctx, connect.NewRequest(&v1.RestartRequest{Name: "a", Args: []string{"missing"}, RequestId: "1"})))
	}

	host.slow.Lock()
	first, leave := context.WithCancel(c.ctx)
	left := background(func() error { return restart(first) })
	c.eventually("its worker has begun to start it", func() bool { return host.reading.Load() > 0 })
	leave()
	_ = left()
	if head, _, err := c.store.Get(c.ctx, format.HeadPrefix+a.Id); err != nil || strings.Contains(string(head), "secret-agent") {
		t.Errorf("its head is %s: %v", head, err)
	}
	c.wipe("c1")
	host.slow.Unlock()
	c.start("c1")
	c.eventually("it is as it was", func() bool {
		a, err := c.Inspect(c.ctx, "a")
		return err == nil && a.State == "suspended" && a.Spec.Args[0] == "secret-agent"
	})
	refused(t, restart(c.ctx), connect.CodeInvalidArgument, "as it was")
	if a := must(c.Resume(c.ctx, "a"))(t); a.LastLoss != nil {
		t.Errorf("it tells of a loss: %v", a.LastLoss)
	}
	equal(t, c.get(a.Urls[httpPort]+"/count"), "1")
}

func TestARestartOrRollbackIsMadeOnceAlthoughTheIndexIsLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	api, url := c.repeatingAPI(), c.run("a", "")
	first := must(c.Suspend(c.ctx, "a"))(t).Generation
	both := func() {
		must(api.Restart(c.ctx, connect.NewRequest(&v1.RestartRequest{Name: "a", RequestId: "1"})))(t)
		must(api.Rollback(c.ctx, connect.NewRequest(&v1.RollbackRequest{Name: "a", Generation: first, RequestId: "2"})))(t)
	}
	both()
	equal(t, c.get(url+"/add"), "1")
	epoch := c.inspect("a").Epoch
	c.wipe("c1")
	c.start("c1")
	c.awaitReady()
	both()
	equal(t, c.inspect("a").Epoch, epoch)
	equal(t, c.get(url+"/count"), "1")
}

func TestARestartInAFailoverTellsOfTheLoss(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("a", "w1")
	must(c.Checkpoint(c.ctx, "a", ""))(t)
	successor := c.nodes["w2"].host
	successor.broken.Store(true) // So the failover lasts until the restart has begun.
	c.wipe("w1")
	c.eventually("it is missed", func() bool { return c.inspect("a").State != "running" })
	restart := background(func() error { return errOf(c.Restart(c.ctx, "a", "other")) })
	c.eventually("it has its new command", func() bool { return c.inspect("a").Spec.Args[0] == "other" })
	successor.broken.Store(false)
	refused(t, restart(), connect.CodeAborted, "lost its instance on w1")
}

func TestNoRestartOrRollbackRunsAnActorWhoseLifetimeIsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	s := specOf("a", "agent")
	s.SuspendAtExpiry = true
	must(c.Run(c.ctx, s, "", nil))(t)
	must(c.Update(c.ctx, lifetime("a", time.Second)))(t)
	c.eventually("it has expired", func() bool { return c.inspect("a").State == "suspended" })
	refused(t, errOf(c.Restart(c.ctx, "a")), connect.CodeFailedPrecondition, "lifetime")
	refused(t, errOf(c.Rollback(c.ctx, "a", c.inspect("a").Generation)), connect.CodeFailedPrecondition, "lifetime")
}
