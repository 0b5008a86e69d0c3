package e2e

import (
	"strings"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestNoFailoverBringsBackADurableCommandThatWasFreed(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "1h", "--", "sleep", "infinity")
	c.Run("run", "--name", "b", "--node", "worker-1", "--interval", "1h", "--durable-connections", "--", "sleep", "infinity")
	const script = "echo paid >>ledger; wc -l <ledger"
	step := func(want string) {
		t.Helper()
		r, err := c.Client().RunCommand(t.Context(), &v1.StartCommandRequest{Name: "a", Id: "step", Durable: true, Args: []string{"sh", "-c", script}}, nil)
		if got := c.Run("exec", "--session", "step", "b", "--", "sh", "-c", script); strings.TrimSpace(got) != want || string(r.Stdout) != want+"\n" {
			t.Errorf("step %s gave %q and %v, and in exec %q", want, r.Stdout, err, got)
		}
	}
	step("1")
	c.Run("fault", "kill", "worker-1")
	step("2")
}
