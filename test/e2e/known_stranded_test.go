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
