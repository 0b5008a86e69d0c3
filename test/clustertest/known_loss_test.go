//go:build known

package clustertest

import (
	"testing"
	"time"
)

func TestKnownADeathJustBeforeAThawIsToldAsALoss(t *testing.T) {
	if _, loss := loseWorkerBeforeThaw(t); loss != nil {
		t.Errorf("it never ran there, and has the loss %v", loss)
	}
}

func TestKnownALeaderWithoutItsCalendarBlamesAnEarlierLoss(t *testing.T) {
	c := newCluster(t, 1, 2)
	c.runAndFailOver()
	c.start("w1")
	c.awaitUptime("a")
	must(c.Suspend(c.ctx, "a"))(t)
	began := c.awaitCalendars()
	c.outwaitLifetimes(time.Second)
	c.wipe("c1")
	c.start("c1")
	c.awaitReady()
	c.forkUnderNextLeader()("b", began, "")
}
