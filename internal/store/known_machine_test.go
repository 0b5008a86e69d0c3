//go:build known

package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// Node 0 comes back with both of its volumes as they were. To nodes 0 and 2, that is a power cut of all three, after which they must serve.
func TestKnownASnapshotOfAWholeMachineIsTrusted(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	c := startCluster(t, 3)
	n := c.nodes[0]
	c.powerOff(rng, 0, 2)
	disk, host := c.copyDisk(0), n.host.restarted()
	c.start(0)
	c.fill(0, "acknowledged", 1)
	c.powerOff(rng, 0, 1)
	n.setDisk(disk)
	n.host = host
	c.start(0)
	c.start(2)
	c.eventually("read, or wait for node 1", func() error {
		_, _, err := n.s3.Get(t.Context(), "acknowledged0")
		if errors.Is(err, blob.ErrNotFound) {
			t.Fatal("an acknowledged object is said not to exist")
		}
		if s, _ := c.status(0); s.State == Joining && strings.Contains(s.Reason, "only store-1 can tell") {
			return nil
		}
		return err
	})
}
