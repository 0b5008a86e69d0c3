package e2e

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestAnExitBehindAStuckCheckpointIsRolledBack(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "200ms", "--", "sh", "-c", "while [ ! -e stop ]; do date >now; sleep 0.1; done")
	// The first cut must store sleep's executable, or each later one fails at that, and never gets stuck.
	c.Run("exec", "a", "--", "sh", "-c", "sleep 1d >/dev/null 2>&1 & until grep -q '(sleep) S' /proc/$!/stat; do :; done")
	c.Run("checkpoint", "a", "--label", "start")
	c.Run("fault", "isolate", "worker-1", "--from", "store,worker") // It would otherwise reach the store through worker-2.
	c.Await("a", func(a localtest.Actor) bool { return strings.Contains(a.LastError, "store") })
	c.Run("exec", "a", "--", "touch", "stop")
	_, err := c.Try("rollback", "a", "start")
	if err == nil || !strings.Contains(err.Error(), "worker-1 cannot reach the store") || !strings.Contains(err.Error(), "if you force the rollback") {
		t.Fatalf("a rollback that cannot keep the present state gives %v", err)
	}
	if a := c.Inspect("a"); a.Node != "worker-1" || a.Epoch != 1 {
		t.Fatalf("it has given up the present state: %+v", a)
	}
	c.Run("rollback", "--force", "a", "start")
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
}
