//go:build known

package clustertest

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestKnownALostIndexTakesWaitingRecordsAlong(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if strings.HasPrefix(op.Key, feed.Prefix) {
			return errCut
		}
		return apply()
	})
	c.run("a", "")
	c.wipe("c1")
	c.store.SetFault(nil)
	c.start("c1")
	c.awaitReady()
	for r, err := range c.Feed(c.ctx, "", 0, true) {
		check(t, err)
		equal(t, r.Kind, "create")
		break
	}
}
