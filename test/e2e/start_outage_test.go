package e2e

import (
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// The gate closes with the worker's last swap before the thaw, so the new instance never reaches the store.
func TestAnActorThatStartsAsTheStoreFailsIsCut(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--as-s3", "--workers", "2")
	gate := gateStore(t, c, "worker-2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sh", "-c", "while :; do date +%N > clock; sleep 0.1; done")
	c.Run("checkpoint", "a")
	gate.set(holdAfterSwap)
	c.Run("move", "a", "--to", "worker-2")
	awaitFollower(c, "a")
	awaitFollower(c, "a")
	gate.set(passAll)
	c.Run("checkpoint", "a")
	c.Run("fsck", "a")
}
