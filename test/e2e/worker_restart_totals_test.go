package e2e

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// A new leader dates an actor's last loss by its uptime.
func TestUptimeAndBilledBytesOutliveAWorkersRestart(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	url := runCounter(c, "a", "--interval", "0")
	c.Checkpoint("a")
	const requests = 50
	for i := range requests {
		expect(t, url+"/add", i+1)
	}
	before, err := c.Client().Inspect(t.Context(), "a")
	must(t, err)
	c.Run("update", "a", "--label", "step=1")
	var billed int64
	c.Eventually(func() error {
		for r, err := range c.Client().Feed(t.Context(), "", 0, false) {
			if billed = r.GetSentBytes(); err != nil || r.Kind == "update" {
				return err
			}
		}
		return errors.New("the feed lacks the update")
	})
	c.Run("fault", "restart", "worker-1")
	c.Run("exec", "a", "--", "true")
	after, err := c.Client().Inspect(t.Context(), "a")
	if must(t, err); after.GetUsage().GetUptime().AsDuration() <= before.GetUsage().GetUptime().AsDuration() {
		t.Errorf("its uptime was %v, and is %v", before.GetUsage().GetUptime(), after.GetUsage().GetUptime())
	}
	for i := range requests {
		expect(t, url+"/add", requests+i+1)
	}
	c.Run("suspend", "a")
	c.Run("rm", "a")
	if _, last := feedOf(t, c, "", "a"); last.SentBytes < 2*billed {
		t.Errorf("half of its replies count as %d bytes, and all as %d", billed, last.SentBytes)
	}
}
