//go:build known

package store

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// Node 2 loses power as node 0's disk is copied. To nodes 0 and 2, what follows looks like a power cut of all three.
func TestKnownOldDiskWhoseWitnessSawNoMore(t *testing.T) {
	c := startCluster(t, 3)
	rng := rand.New(rand.NewPCG(1, 1))
	c.powerOff(rng, 0, 2)
	backup := c.copyDisk(0)
	c.start(0)
	objects := c.fill(0, "acknowledged", 12)
	c.powerOff(rng, 0, 1)
	c.nodes[0].setDisk(backup)
	c.start(0)
	c.start(2)
	time.Sleep(10 * time.Second) // They should elect nobody.
	for key := range objects {
		if _, _, err := c.nodes[0].s3.Get(t.Context(), key); errors.Is(err, blob.ErrNotFound) {
			t.Fatalf("%s is said not to exist", key)
		}
	}
	c.start(1)
	c.expect(0, objects)
}
