package clustertest

import (
	"context"
	"testing"
	"time"
)

func TestACallThatWasGivenUpTakesNoLabelFromALaterOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "w1")
	before := must(c.Checkpoint(c.ctx, "a", ""))(t)
	impatient, giveUp := context.WithCancel(c.ctx)
	returned := make(chan struct{})
	c.nodes["w1"].host.beforeCheckpoint.Store(new(func() {
		giveUp()
		select {
		case <-returned: // The later call has overtaken this one.
		case <-time.After(time.Second):
		}
	}))
	if _, err := c.Checkpoint(impatient, "a", "l"); err == nil {
		t.Fatal("the first call was not given up")
	}
	later := must(c.Checkpoint(c.ctx, "a", "l"))(t)
	close(returned)
	c.eventually("both have taken effect", func() bool { return c.inspect("a").Generation == before+2 })
	for _, g := range must(c.History(c.ctx, "a"))(t) {
		equal(t, g.Label == "l", g.Generation == later)
	}
}
