package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// A recovery seals every lease. A worker learns of that when it next renews in the store, as it does without a leader, and opens another.
func TestAForwardedConnectionOutlastsAChangeOfLeaseAfterARecovery(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--direct", "--workers=2", "--lease=5s")
	far := runEchoer(t, c, 1)[0]
	c.Run("move", "a")
	awaitEcho(t, far)
	for _, verb := range []string{"wipe", "start"} {
		for _, node := range []string{"store-2", "store-3"} {
			c.Run("fault", verb, node)
		}
	}
	log, err := os.ReadFile(c.Node("worker-1").Log)
	must(t, err)
	const changed = "lease closed="
	c.Eventually(func() error { _, err := c.Try("node", "recover", "--accept-loss"); return err })
	c.AwaitReady()
	for _, node := range []string{"controller-1", "controller-2"} {
		c.Run("fault", "kill", node)
	}
	awaitLog(c, "worker-1", changed, strings.Count(string(log), changed)+2) // It closes one, and opens one.
	awaitEcho(t, far)
}
