//go:build known

package e2e

import (
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestKnownLastBytesThatAMoveLeftBehindAreLostUnnoticed(t *testing.T) {
	c := localtest.Start(t, "--workers=2", "--lease=5s", "--direct")
	runCloser(t, c, 1)
	first := c.Inspect("a").Node
	c.Run("move", "a")
	c.Run("fault", "kill", first)
	expectExit(t, c, "a", 74)
}

func TestKnownASuspensionAfterAForcedDrainLosesLastBytesUnnoticed(t *testing.T) {
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	runCloser(t, c, 1, "--durable-connections")
	c.Run("node", "drain", "worker-1", "--force", "--timeout=1s")
	c.Run("suspend", "a")
	c.Run("node", "uncordon", "worker-1")
	c.Run("resume", "a")
	expectExit(t, c, "a", 74)
}
