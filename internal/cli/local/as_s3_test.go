package local_test

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestAsS3MakesOnlyPlainCallsAndIsRemembered(t *testing.T) {
	c := localtest.Start(t, "--as-s3", "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sleep", "1d")
	saved := c.Checkpoint("a")
	c.Run("fault", "kill", "worker-1")
	c.Await("a", func(a localtest.Actor) bool {
		return a.State == "running" && a.Node == "worker-2" && a.RestoredFrom >= saved
	})
	c.Run("fault", "kill", "store-2")
	c.Up()
	c.Checkpoint("a")

	metrics := c.Run("node", "metrics", "store-1") + c.Run("node", "metrics", "store-2") + c.Run("node", "metrics", "store-3")
	if !strings.Contains(metrics, `stet_store_s3_request_bytes_count{call="put",folder="heads"}`) || strings.Contains(metrics, `method="commit"`) {
		t.Errorf("heads were not swapped by plain puts alone:\n%s", metrics)
	}
	if _, err := c.Try("up", "--as-s3=false"); err == nil || !strings.Contains(err.Error(), "cannot change") {
		t.Errorf("the kind of store was changed: %v", err)
	}
}
