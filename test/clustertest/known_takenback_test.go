//go:build known

package clustertest

import "testing"

func TestKnownAnIndexThatIsLostAtARecoveryTakesAnOldHalt(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.run("a", "")
	must(c.Halt(c.ctx))(t)
	c.eventually("the store has the halt", func() bool { _, _, err := c.store.Get(c.ctx, "control/holds"); return err == nil })
	takeBack := c.keep("control/holds")
	must(c.Wake(c.ctx))(t)
	c.wipe("c1")
	takeBack()
	c.announceRecovery()
	c.start("c1")
	c.awaitReady()
	must(c.Resume(c.ctx, "a"))(t)
}
