package local_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestAClusterWithZonesGrowsAndOutlivesOne(t *testing.T) {
	c := localtest.Start(t, "--stores", "4", "--zones", "3", "--workers", "2")
	c.Up("--stores", "6")
	if out, err := c.Try("up", "--stores", "5"); err == nil {
		t.Errorf("a store was switched off: %s", out)
	}
	for line := range strings.Lines(c.Run("node", "ls")) {
		var n int
		if _, err := fmt.Sscanf(line, "store-%d", &n); err == nil && !strings.Contains(line, fmt.Sprint("zone-", (n-1)%3+1)) {
			t.Errorf("in another zone: %s", line)
		}
	}
	c.Run("run", "--name", "web", "--node", "worker-2", "--port", "8080", "--", "python3", "-m", "http.server", "8080")
	url := c.Inspect("web").URLs[8080]
	for _, fault := range [][2]string{{"isolate", "heal"}, {"kill", "start"}} {
		c.Run("fault", fault[0], "zone-1")
		c.Eventually(func() error {
			_, err := localtest.Fetch(t.Context(), url)
			return err
		})
		if dead := c.Node("store-4").Pid == 0 && c.Node("gateway-1").Pid == 0; dead != (fault[0] == "kill") {
			t.Errorf("after %s, the zone's nodes are dead: %v", fault[0], dead)
		}
		c.Run("fault", fault[1], "zone-1")
		c.AwaitReady()
	}
}
