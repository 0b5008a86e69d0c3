package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// refusedBesideItsFollowersCut starts an actor that cannot be saved. Only its follower's cut has the file "early", and no cut has "note".
func refusedBesideItsFollowersCut(t *testing.T) *localtest.Cluster {
	const program = `import os, time
while not os.path.exists("block"):
    memory = os.urandom(20 << 20)
    time.sleep(0.2)
held = os.open(f"/proc/self/fd/{os.eventfd(0)}", os.O_PATH)
time.sleep(3600)`
	c := localtest.Start(t, "--workers", "2", "--bandwidth", starved, "--lease=5s")
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "python3", "-c", program)
	c.Checkpoint("a")
	awaitFollower(c, "a")
	c.Run("exec", "a", "--", "sh", "-c", "echo cut >early")
	awaitFollower(c, "a")
	c.Run("exec", "a", "--", "touch", "block")
	c.Await("a", func(a localtest.Actor) bool { return strings.Contains(a.LastError, "cannot save") })
	c.Run("exec", "a", "--", "sh", "-c", "echo work >note")
	return c
}

// forceOff drains worker-1, and calls left once the actor has. It expects the follower's cut to run, and some generation to have the last files.
func forceOff(t *testing.T, c *localtest.Cluster, left func()) {
	epoch := c.Inspect("a").Epoch
	drain := c.Command(t.Context(), "node", "drain", "worker-1", "--timeout", "100ms", "--force")
	must(t, drain.Start())
	c.Await("a", func(a localtest.Actor) bool { return a.Epoch > epoch })
	left()
	_ = drain.Wait() // It tells of a loss in any case.
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
	if files := c.Run("exec", "a", "--", "ls"); !strings.Contains(files, "early") {
		t.Errorf("the actor has gone back beyond its follower's cut, and has the files %q", files)
	}
	var history []struct{ Generation uint64 }
	c.JSON(&history, "history", "a")
	for _, kept := range history {
		fork := fmt.Sprint("g", kept.Generation)
		c.Run("fork", "a", fork, "--generation", fmt.Sprint(kept.Generation), "--suspended")
		if _, err := c.Try("cp", fork+":note", filepath.Join(t.TempDir(), "note")); err == nil {
			return
		}
	}
	t.Errorf("none of the generations %v has the actor's last files", history)
}

// The cut has at least 20 MiB, which take 17 s at 10 Mbit/s.
func TestAForcedDrainKeepsFilesBesideASlowCut(t *testing.T) {
	t.Parallel()
	c := refusedBesideItsFollowersCut(t)
	faultStores(c, "slow")
	forceOff(t, c, func() { faultStores(c, "heal") })
}

func TestAForcedDrainAfterARestartKeepsTheFollowersCut(t *testing.T) {
	t.Parallel()
	c := refusedBesideItsFollowersCut(t)
	c.Run("fault", "restart", "worker-1")
	c.Eventually(func() error { _, err := c.Try("exec", "a", "--", "test", "-e", "note"); return err })
	forceOff(t, c, func() {})
}
