//go:build known

package clustertest

import (
	"testing"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// The recovery is never announced, so the leader does not go over the head.
func TestKnownASlowCallIsToldOfALossThatTheLeaderHasNotDated(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := must(c.Suspend(c.ctx, "a"))(t).Id
	c.recoverHead(id)
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == "heads/"+id {
			time.Sleep(200 * time.Millisecond)
		}
		return apply()
	})
	must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Shared: new(true)}))(t)
}
