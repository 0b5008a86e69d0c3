//go:build known

package clustertest

import (
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestKnownATenantsListLacksAnActorWithoutAName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	acme, _, _ := c.tenant("acme")
	must(acme.Run(c.ctx, specOf("a", "agent"), "", nil))(t)
	id := must(c.Suspend(c.ctx, "acme/a"))(t).Id
	c.wipe("c1")
	must(c.store.Put(c.ctx, "heads/"+id, []byte("{}"), blob.Condition{}))(t)
	c.start("c1")
	c.awaitReady()
	equal(t, len(collect(t, acme.List(c.ctx))), 1)
}
