package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// startMixed starts a cluster in which only worker-3 reports all that this host has.
func startMixed(t *testing.T) *localtest.Cluster {
	dir := t.TempDir()
	binary, overlay := filepath.Join(dir, "stet"), filepath.Join(dir, "overlay.json")
	text, err := json.Marshal(map[string]any{"Replace": map[string]string{"../../internal/engine/poorer_hosts.go": "testdata/poorer_hosts.go"}})
	if err := errors.Join(err, os.WriteFile(overlay, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	build := exec.Command("go", "build", "-overlay", overlay, "-o", binary, "../../cmd/stet")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	c := localtest.NewOf(t, binary)
	c.Up()
	return c
}

func TestAFleetOfTwoKindsOfProcessor(t *testing.T) {
	t.Parallel()
	c := startMixed(t)
	var nodes []struct{ Name, Processor string }
	c.JSON(&nodes, "node", "ls")
	kinds := map[string]string{}
	for _, n := range nodes {
		kinds[n.Name] = n.Processor
	}
	if kinds["worker-1"] != kinds["worker-2"] || kinds["worker-1"] == kinds["worker-3"] {
		t.Fatalf("the kinds are %q", kinds)
	}

	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sh", "-c", "echo ready; read line < /dev/ptmx")
	c.Eventually(func() error {
		if !strings.Contains(c.Run("logs", "a"), "ready") {
			return errors.New("it has not started")
		}
		return nil
	})
	c.Checkpoint("a")
	visit := func() localtest.Actor {
		c.Run("move", "a", "--to", "worker-3")
		c.Checkpoint("a")
		return c.Inspect("a")
	}
	visit()
	c.Run("move", "a", "--to", "worker-1")
	epoch := visit().Epoch
	c.Run("fault", "kill", "worker-3")
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Epoch > epoch })
	c.Run("fault", "start", "worker-3")
	c.AwaitReady()

	epoch = visit().Epoch
	c.Run("exec", "a", "--", "true")
	_, err := c.Try("move", "a", "--to", "worker-1")
	if a := c.Inspect("a"); err == nil || !strings.Contains(err.Error(), "popcnt") || strings.Contains(err.Error(), "GUARD") || a.Epoch != epoch {
		t.Errorf("after a command on the richer processor, a move back gave %v and left %+v", err, a)
	}
}
