package e2e

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// A process that may have no descriptor cannot be tracked, so each cut must copy all its memory in the pause.
func TestAnActorThatNoShortPauseHoldsIsSavedAndMoved(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	c.Up("--workers", "2")
	c.Run("run", "--name", "a", "--interval", "0", "--", "python3", "-uc", `import resource, time
resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
data = b"x" * (300 << 20)
print("ready")
time.sleep(600)`)
	c.Await("a", func(localtest.Actor) bool { return strings.Contains(c.Run("logs", "a"), "ready") })
	c.Checkpoint("a")
	if events := c.Run("events", "a"); !strings.Contains(events, "no shorter pause could save it") {
		t.Errorf("the events are:\n%s", events)
	}
	c.Run("move", "a")
}
