package e2e

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/test/workloads"
)

// The agent is large enough for a resume or a fork to load it on demand, and each fault comes as soon as it runs.
func TestAnActorIsRightWhateverFailsWhileItsMemoryLoads(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	language, err := workloads.Find("c")
	must(t, err)
	load := workloads.Load{MemoryMiB: 192, FilesMiB: 8, RateMiB: 2, SleepMs: 5}
	a, err := bench.StartAgent(t.Context(), c.Client(), "a", "worker-1", time.Hour, bench.Member{Language: language, Load: load})
	must(t, err)

	actor, err := c.Client().Fork(t.Context(), "a", "b", 0)
	must(t, err)
	stores := []string{"store-1", "store-2", "store-3"}
	for _, action := range []string{"pause", "resume"} {
		for _, store := range stores {
			c.Run("fault", action, store)
		}
	}
	c.Checkpoint("b")
	if now := c.Inspect("b"); now.Epoch != actor.GetEpoch() {
		t.Errorf("after an outage of the store: %+v", now)
	}
	c.Run("rm", "b")

	for _, restart := range []bool{true, false} {
		// After the restart it may have been restored on either worker.
		before, node := turnOf(t, a), c.Await("a", func(now localtest.Actor) bool { return now.State == "running" }).Node
		c.Run("suspend", "a")
		actor, err := c.Client().Resume(t.Context(), "a")
		if must(t, err); actor.GetNode() != node {
			t.Errorf("it was suspended on %s, and woke on %s", node, actor.GetNode())
		}
		fault := []string{"move", "a"}
		if restart {
			fault = []string{"fault", "restart", node}
		}
		c.Run(fault...)
		if after := turnOf(t, a); after < before {
			t.Errorf("%v: went back from turn %d to %d", fault, before, after)
		}
		must(t, a.Check(t.Context()))
	}
}
