//go:build known

package e2e

import (
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// Placement goes by all the features of the host that an actor comes from, not by those that its state needs.
func TestKnownAPlainActorNeedsAnUpgradedWorker(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("needs -old, with the release before")
	}
	c := localtest.New(t)
	c.With(*oldBinary).Up()
	c.Run("fault", "kill", "worker-1")
	c.Run("fault", "start", "worker-1")
	c.AwaitReady()
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sleep", "1000")
	c.Checkpoint("a")
	c.Run("move", "a", "--to", "worker-2")
}
