//go:build known

package e2e

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// The disk holds one cut of 72 MiB, and not two.
func TestKnownADiskWithRoomForOneCutSendsTheFollowerNoMore(t *testing.T) {
	const outage = 30 * time.Second
	c := localtest.New(t)
	smallDisk(t, c)
	resizeDisk(t, c, 144<<20)
	c.Up("--workers", "2", "--lease=5s")
	c.Run("run", "--name", "hot", "--node", "worker-1", "--", "python3", "-c", `
import os, time
memory = bytearray(72 << 20)
while True:
    for at in range(0, len(memory), 1 << 20):
        memory[at:at + (1 << 20)] = os.urandom(1 << 20)
    time.sleep(0.1)`)
	c.Checkpoint("hot")
	faultStores(c, "hang")
	defer faultStores(c, "resume")
	time.Sleep(outage)
	if a := c.Inspect("hot"); a.FollowerAgeMS == nil || *a.FollowerAgeMS > outage.Milliseconds()/2 {
		t.Errorf("its follower has no recent cut: %+v", a)
	}
}
