package e2e

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// This program cannot be cut before there is a file "go", so that no cut comes before the outage.
const unsavedUntilTold = `
import os, time
unsavable = os.open(f"/proc/self/fd/{os.eventfd(0)}", os.O_PATH)
print("started", flush=True)
while not os.path.exists("go"):
    time.sleep(0.05)
os.close(unsavable)
while True:
    time.sleep(0.05)
`

func TestANewActorGoesOnFromItsFollowersCutAlthoughTheStoreNeverHadOne(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2", "--as-s3", "--lease=5s")
	c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "6s", "--", "python3", "-c", unsavedUntilTold)
	c.Await("a", func(now localtest.Actor) bool { return now.LastError != "" || now.Generation > 0 })
	faultStores(c, "hang")
	c.Run("exec", "a", "--", "touch", "go")
	before := awaitFollower(c, "a")
	c.Run("fault", "wipe", "worker-1")
	faultStores(c, "resume")
	now := c.Await("a", func(now localtest.Actor) bool { return now.State == "running" && now.Epoch > before.Epoch })
	if logs := c.Run("logs", "a"); now.RestoredFrom <= before.Generation || strings.Count(logs, "started") != 1 {
		t.Errorf("it was %+v, is %+v, and has printed %q", before, now, logs)
	}
	c.Run("exec", "a", "--", "test", "-e", "go")
	c.Checkpoint("a")
	c.Run("fsck", "a")
}
