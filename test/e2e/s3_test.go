package e2e

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/test/workloads"
)

// startPaces runs a hot, a typical and an idle agent on a worker, with the default interval.
func startPaces(t *testing.T, c *localtest.Cluster, node string) (agents []hotAgent) {
	t.Helper()
	l, err := workloads.Find("c")
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*localtest.Patience)
	defer cancel()
	for _, pace := range []struct {
		name    string
		rate    float64
		sleepMs int
	}{{"hot", 48, 5}, {"typical", 2, 5}, {"idle", 0.01, 500}} {
		load := workloads.Load{MemoryMiB: 32, FilesMiB: 32, RateMiB: pace.rate, SleepMs: pace.sleepMs}
		a, err := bench.StartAgent(ctx, c.Client(), pace.name+"-of-"+node, node, 0, bench.Member{Language: l, Load: load})
		must(t, err)
		agents = append(agents, hotAgent{a, t, c})
	}
	return agents
}

// A mark is a turn that an agent must never go back behind, and the actor as it then was.
type mark struct {
	turn  uint64
	actor localtest.Actor
}

// followed returns a mark that the agent's follower or the store has.
func (a hotAgent) followed() mark {
	turn, since := turnOf(a.t, a.Agent), time.Now()
	asked := since
	return mark{turn, a.c.Await(a.Name, func(now localtest.Actor) bool {
		defer func() { asked = time.Now() }()
		age := now.CheckpointAgeMS
		if now.FollowerAgeMS != nil {
			age = *now.FollowerAgeMS
		}
		return now.State == "running" && age < asked.Sub(since).Milliseconds()
	})}
}

// acknowledged returns a mark that a requested checkpoint has.
func (a hotAgent) acknowledged() mark {
	turn := turnOf(a.t, a.Agent)
	a.c.Checkpoint(a.Name)
	return mark{turn, a.c.Inspect(a.Name)}
}

// expectFrom waits for the agent's failover, and fails unless it has been restored from the mark or later. It goes by the cut that
// the loss names, as the agent may have reached that turn again.
func (a hotAgent) expectFrom(m mark, takenAfter time.Time) localtest.Actor {
	a.t.Helper()
	now := a.awaitFailover(m.actor)
	if turn := turnOf(a.t, a.Agent); turn < m.turn || now.LastLoss.CutTime.Before(takenAfter) {
		a.t.Errorf("%s had turn %d after %v, and has %d, from a cut of %v", a.Name, m.turn, takenAfter, turn, now.LastLoss.CutTime)
	}
	return now
}

// outliveDeathsOnS3 has agents of every pace lose their worker, and then the rest of its zone's workers. The cluster has workers 1, 3 and 5 in zone-1, and 2 and 4 in zone-2.
func outliveDeathsOnS3(t *testing.T, c *localtest.Cluster) {
	agents := startPaces(t, c, "worker-1")
	near := []string{"worker-3", "worker-5"}
	for _, a := range agents {
		if follower := c.Await(a.Name, func(now localtest.Actor) bool { return now.Follower != "" }).Follower; !slices.Contains(near, follower) {
			t.Errorf("%s is followed by %q, outside its zone", a.Name, follower)
		}
	}
	for _, a := range agents {
		c.Await(a.Name, func(now localtest.Actor) bool {
			return now.FollowerAgeMS != nil && now.Generation > 0 && now.CheckpointAgeMS > 2*spec.DefaultInterval.Milliseconds()
		})
	}
	typical := c.Inspect(agents[1].Name)
	c.Await(typical.Name, func(now localtest.Actor) bool { return now.Generation > typical.Generation })

	fail := func(by func(hotAgent) mark, fault func()) {
		t.Helper()
		began, marks := time.Now(), make([]mark, len(agents))
		for i, a := range agents {
			marks[i] = by(a)
		}
		fault()
		died := time.Now()
		for i, a := range agents {
			now := a.expectFrom(marks[i], began)
			t.Logf("%s went on on %s, from a cut of %v before the death", a.Name, now.Node, died.Sub(now.LastLoss.CutTime).Round(10*time.Millisecond))
		}
	}
	fail(hotAgent.followed, func() { c.Run("fault", "wipe", "worker-1") })
	for _, a := range agents {
		if !slices.Contains(near, c.Inspect(a.Name).Node) {
			c.Run("move", a.Name, "--to", near[0])
		}
	}
	fail(hotAgent.acknowledged, func() {
		for _, worker := range near {
			c.Run("fault", "pause", worker)
		}
	})
	for _, a := range agents {
		c.Run("fsck", a.Name)
	}
}

var twoZones = []string{"--workers", "5", "--zones", "2"}

func TestOnS3FollowersAreNearAndCommitsFarApart(t *testing.T) {
	t.Parallel()
	outliveDeathsOnS3(t, localtest.Start(t, append(twoZones, "--as-s3")...))
}

func TestASlowFollowerIsReplaced(t *testing.T) {
	t.Parallel()
	a := startHot(t, "3", starved, "--as-s3")
	_, before := a.ahead()
	a.c.Run("fault", "slow", before.Follower)
	a.c.Await(a.Name, func(now localtest.Actor) bool { return now.Follower != before.Follower })
	began := time.Now()
	m := a.followed()
	a.wipe(before.Node)
	if now := a.expectFrom(m, began); now.Node == before.Follower {
		t.Errorf("it has gone to %s, which is slow", now.Node)
	}
}
