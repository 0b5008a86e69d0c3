package e2e

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestAFullVolumeIsReportedUntilItHasRoom(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1", "--lease", "5s")
	c.Run("run", "--name", "a", "--disk", "128MiB", "--", "sleep", "600")
	if out := c.Run("exec", "a", "--", "sh", "-c", "yes 2>&1 >file | cat"); !strings.Contains(out, "No space left") {
		t.Fatalf("the write gave %q", out)
	}
	c.Await("a", func(a localtest.Actor) bool { return strings.Contains(a.LastError, "filled its --disk") })
	if events := c.Run("events", "a"); !strings.Contains(events, "filled its --disk") {
		t.Errorf("its events are %s", events)
	}
	c.Run("exec", "a", "--", "rm", "file")
	c.Await("a", func(a localtest.Actor) bool { return a.LastError == "" })
}
