package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// Four workers are upgraded under agents of every pace, in place and by drains, and none of those steps costs an agent a turn.
// Halfway an old and a new worker die. With the controllers upgraded first, a hot agent then goes on from its follower's cut.
func TestUpgradeWithHotActorsLosesNothing(t *testing.T) {
	t.Parallel()
	if *oldBinary == "" {
		t.Skip("it needs -old")
	}
	for _, store := range []string{"own store", "S3"} {
		for _, order := range []string{"workers last", "workers first"} {
			t.Run(store+", "+order, func(t *testing.T) { upgradeHot(t, store == "S3", order == "workers last") })
		}
	}
}

// An upgrading is a cluster that is being upgraded, and its agents.
type upgrading struct {
	t      *testing.T
	c      *localtest.Cluster
	agents []hotAgent
}

// keeping fails the test if a step rolls an agent back.
func (u upgrading) keeping(step string, do func()) {
	u.t.Helper()
	var marks []mark
	for _, a := range u.agents {
		marks = append(marks, mark{turnOf(u.t, a.Agent), u.c.Inspect(a.Name)})
	}
	do()
	u.c.AwaitReady()
	for i, a := range u.agents {
		if turn, now := turnOf(u.t, a.Agent), u.c.Inspect(a.Name); turn < marks[i].turn || !now.LastLoss.CutTime.Equal(marks[i].actor.LastLoss.CutTime) {
			u.t.Errorf("after %s, %s has gone from turn %d to %d: %+v", step, a.Name, marks[i].turn, turn, now)
		}
	}
}

// kill wipes a worker once each of its agents has a mark, and has a binary start it again.
func (u upgrading) kill(worker string, by func(hotAgent) mark, starter *localtest.Cluster) {
	u.t.Helper()
	began := time.Now()
	victims := slices.DeleteFunc(slices.Clone(u.agents), func(a hotAgent) bool { return u.c.Inspect(a.Name).Node != worker })
	if len(victims) == 0 {
		u.t.Fatalf("%s has no agent", worker)
	}
	var marks []mark
	for _, a := range victims {
		marks = append(marks, by(a))
	}
	u.c.Run("fault", "wipe", worker)
	for i, a := range victims {
		now := a.expectFrom(marks[i], began)
		u.t.Logf("%s had generation %d on %s, and went on from %d on %s", a.Name, marks[i].actor.Generation, worker, now.RestoredFrom, now.Node)
	}
	starter.Run("fault", "start", worker)
	u.c.AwaitReady()
}

func upgradeHot(t *testing.T, asS3, workersLast bool) {
	c := localtest.New(t)
	// The bandwidth pays for the calm agents' commits, and for none of a hot one's within the test.
	flags := []string{"--workers", "4", "--bandwidth", "1500000", "--stet", *oldBinary}
	servers := []string{"controller-1", "controller-2", "controller-3", "gateway-1"}
	if asS3 {
		flags = append(flags, "--as-s3")
	} else {
		servers = append([]string{"store-1", "store-2", "store-3"}, servers...)
	}
	c.Up(flags...)
	u := upgrading{t, c, slices.Concat(startPaces(t, c, "worker-1"), startPaces(t, c, "worker-3"))}
	drain := func(worker string) {
		u.keeping("the drain of "+worker, func() {
			c.Run("node", "drain", worker)
			c.Run("fault", "wipe", worker)
			c.Run("fault", "start", worker)
			c.Run("node", "uncordon", worker)
		})
	}
	upgradeServers := func() { u.keeping("the servers' upgrade", func() { replace(c, servers) }) }

	saved := hotAgent.acknowledged
	if workersLast {
		upgradeServers()
		saved = hotAgent.followed
	}
	drain("worker-2")
	u.keeping("the restart of worker-1", func() { swapWorker(t, c, "worker-1") })
	u.kill("worker-3", saved, c.With(*oldBinary))
	u.kill("worker-1", saved, c)
	u.keeping("moves between releases", func() {
		for _, to := range []string{"worker-4", "worker-1", "worker-3"} {
			if hot := u.agents[0]; c.Inspect(hot.Name).Node != to {
				c.Run("move", hot.Name, "--to", to)
			}
		}
	})
	drain("worker-4")
	drain("worker-3")
	if !workersLast {
		upgradeServers()
	}
	u.kill(c.Inspect(u.agents[0].Name).Node, hotAgent.followed, c)
	for _, a := range u.agents {
		c.Checkpoint(a.Name)
		must(t, a.Check(t.Context()))
		c.Run("fsck", a.Name)
	}
}
