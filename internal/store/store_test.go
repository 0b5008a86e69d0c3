package store

import (
	"testing"

	"github.com/stet-run/stet/internal/blob"
	"github.com/stet-run/stet/internal/blob/blobtest"
)

func TestContract(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, onDisk)
	blobtest.Contract(t, must(blob.NewS3(c.clientConfig(c.all()...))))
}

func TestContractWhereNodesForward(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	blobtest.Contract(t, must(blob.NewS3(c.clientConfig(c.all()...))))
}

func TestWipe(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	objects := c.fill(0, "a", 60)
	for i := range 3 {
		c.wipe(i)
		c.start(i)
		c.waitReady(i)
		c.expect(i, objects)
	}
}
