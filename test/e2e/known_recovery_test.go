//go:build known

package e2e

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// A recovery seals every lease. A worker learns of that when it next renews in the store, and then resets what it forwards.
func TestKnownAForwardedConnectionOutlastsAChangeOfLeaderAfterARecovery(t *testing.T) {
	c := localtest.Start(t, "--direct", "--workers=2")
	far := runEchoer(t, c, 1)[0]
	c.Run("move", "a")
	changeLeader := func() {
		for _, node := range []string{"controller-1", "controller-2", "controller-3"} {
			c.Run("fault", "kill", node)
			time.Sleep(3 * time.Second)
			c.Run("fault", "start", node)
			c.AwaitReady()
		}
	}
	changeLeader()
	awaitEcho(t, far)

	lost := []string{"store-2", "store-3"}
	for _, verb := range []string{"wipe", "start"} {
		for _, node := range lost {
			c.Run("fault", verb, node)
		}
	}
	c.Eventually(func() error { _, err := c.Try("node", "recover", "--accept-loss"); return err })
	c.AwaitReady()
	awaitEcho(t, far)
	t.Log("the connection has outlasted a change of leader, and the recovery")
	changeLeader()
	awaitEcho(t, far)
}
