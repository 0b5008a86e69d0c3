package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/engine"
)

func TestActorsThatStartWithTheirClusterMayMakeSandboxes(t *testing.T) {
	t.Parallel()
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	workers := []string{"worker-1", "worker-2"}
	for _, w := range workers {
		c.Run("run", "--name", w, "--node", w, "--", "sleep", "infinity")
	}
	check := func() {
		for _, w := range workers {
			c.Run("exec", w, "--", "unshare", "--user", "true")
			c.Eventually(func() error {
				_, err := os.Stat(filepath.Join(c.Dir, "nodes", w, "cluster-version"))
				return err
			})
		}
	}
	check()
	c.Run("down")
	c.Up()
	check()
}
