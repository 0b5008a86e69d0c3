package e2e

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// The sound worker is uncordoned too late to be the first choice. An actor that was idle is thawed before its memory has come.
func TestAFailoverLeavesASlowWorker(t *testing.T) {
	t.Parallel()
	for name, checkpoints := range map[string]int{"frozen": 1, "thawed": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, "--lease", "5s")
			c.Run("node", "drain", "worker-3")
			c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "0", "--", "sh", "-c",
				"dd if=/dev/urandom count=1 bs=300M iflag=fullblock | { head -c 1 >ready; sleep infinity; }")
			c.Run("exec", "a", "--", "sh", "-c", "until [ -s ready ]; do sleep 0.1; done; echo work >note")
			for range checkpoints {
				c.Checkpoint("a")
			}
			c.Run("fault", "slow", "worker-2")
			c.Run("fault", "kill", "worker-1")
			c.Await("a", func(a localtest.Actor) bool { return a.Node == "worker-2" })
			c.Run("node", "uncordon", "worker-3")
			c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-3" })
			if note := c.Run("exec", "a", "--", "cat", "note"); note != "work\n" {
				t.Errorf("the note is %q", note)
			}
			if details := c.Run("inspect", "a"); name == "frozen" && !strings.Contains(details, "lost its instance on worker-1") {
				t.Errorf("a copy that never ran counts as a loss:\n%s", details)
			}
		})
	}
}

func TestAWorkerWithoutTheStoreIsDrainedThroughItsPeers(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	runUnsaved(c, "worker-1", "a", "b")
	c.Run("fault", "isolate", "worker-1", "--from", "store")
	expectNoLoss(t, c, "worker-1", "a", "b")
	c.Run("fault", "heal", "worker-1")
	c.Eventually(func() error { _, err := c.Try("move", "a", "--to", "worker-1"); return err })
}
