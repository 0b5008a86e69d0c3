package clustertest

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/recovery"
)

// Only from version 6 does the index remember the store's pulse.
func TestAnOldStoreNodeHoldsTheClustersVersion(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	stores := c.addStores()
	c.addWorker(1)
	closes := func() bool {
		c.awaitReady()
		time.Sleep(4 * time.Second) // The version may rise meanwhile.
		c.kill("c1")
		must(c.store.Put(c.ctx, recovery.PulseKey, []byte("1"), blob.Condition{}))(t)
		c.start("c1")
		var pulse []byte
		c.eventually("the leader has read the pulse", func() bool {
			pulse, _, _ = c.store.Get(c.ctx, recovery.PulseKey)
			return string(pulse) != "1"
		})
		return string(pulse) == recovery.WentBack
	}
	equal(t, closes(), false)
	stores.with(func() { stores.lowest = uint32(version.Current) })
	c.eventually("the version has risen", closes)
}
