package clustertest

import (
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/control/lease"
)

func TestALeaseGoesOnWhileItsWorkersLockWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("a", "w1")
	before, host := c.inspect("a"), c.nodes["w1"].host
	stalled, answered := make(chan struct{}), make(chan struct{})
	answer := sync.OnceFunc(func() { close(answered) })
	defer answer()
	host.underLock.Store(new(func() {
		close(stalled)
		<-answered
	}))
	<-stalled
	last := host.Deadline(before.Id)
	c.eventually("the lease outlasts every earlier grant", func() bool { return host.Deadline(before.Id) > last+lease.TTL })
	answer()
	must(c.Checkpoint(c.ctx, "a", ""))(t)
	after := c.inspect("a")
	equal(t, after.Node, "w1")
	equal(t, after.Epoch, before.Epoch)
}
