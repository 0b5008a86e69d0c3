package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// The worker that is left has room for one of the two actors, until a third joins.
func TestALostZonesWorkingActorGetsTheLastRoom(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--zones", "3")
	c.Run("fault", "kill", "worker-3")
	configure(t, c, "worker-2", "memory: 170MiB")
	for name, work := range map[string]string{"a-idle": "pass", "b-working": "held[:8 << 20] = os.urandom(8 << 20)"} {
		c.Run("run", "--name", name, "--node", "worker-1", "--", "python3", "-c",
			"import os, time\nheld = bytearray(b'stet') * (25 << 20)\nopen('ready', 'w')\nwhile True: time.sleep(0.5); "+work)
		c.Run("exec", name, "--", "sh", "-c", "until [ -e ready ]; do sleep 0.1; done")
	}
	for range 30 {
		c.Checkpoint("a-idle")
	}
	first := c.Checkpoint("b-working")
	c.Await("b-working", func(a localtest.Actor) bool { return a.Generation > first+1 })
	shows := func(text string, want bool) {
		c.Eventually(func() error {
			if status, err := c.Try("status"); err != nil || strings.Contains(status, text) != want {
				return fmt.Errorf("the status is %v:\n%s", err, status) //nolint:errorlint // It may be nil.
			}
			return nil
		})
	}
	shows("MiB to outlive the loss of zone-1", true)

	c.Run("fault", "kill", "zone-1")
	c.Await("b-working", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
	c.Await("a-idle", func(a localtest.Actor) bool { return a.State == "pending" })
	shows("MiB for the actors that are pending", true)
	c.Run("fault", "start", "worker-3")
	c.Await("a-idle", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-3" })
	shows("for the actors that are pending", false)
}
