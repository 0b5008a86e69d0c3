package e2e

import (
	"errors"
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
	patient := c.Command(t.Context(), "rollback", "a", "start")
	must(t, patient.Start())
	c.Eventually(func() error {
		if !strings.Contains(c.Run("feed"), "rollback") {
			return errors.New("the first rollback has not begun")
		}
		return nil
	})
	c.Run("rollback", "--force", "a", "start")
	_ = patient.Wait() // It was refused, or forced along.
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
}
