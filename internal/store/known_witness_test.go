//go:build known

package store

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// Node 2 ends as a snapshot is made of node 0's volume. To nodes 0 and 2, what follows looks like an end of all three.
func TestKnownOldDiskWhoseWitnessSawNoMore(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for name, end := range map[string]func(*cluster){
		"power cut": func(c *cluster) { c.powerOff(rng, 0, 2) },
		"stop":      func(c *cluster) { c.shutDown(2); c.shutDown(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			c.nodes[0].env.witnessTime = time.Second
			end(c)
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
		})
	}
}
