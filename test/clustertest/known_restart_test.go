//go:build known

package clustertest

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// The leader has yet to hear that the target has gone, and does not try again once it is back. Nothing is lost.
func TestKnownAMoveOutlastsItsTargetsRestart(t *testing.T) {
	c := newCluster(t, 1, 2)
	urls := c.counting("w1", 1)
	c.nodes["w2"].stop()
	moved := background(func() error { return errOf(c.Move(c.ctx, "w1-0", "w2")) })
	check(t, timers.Sleep(c.ctx, 500*time.Millisecond))
	c.start("w2")
	check(t, moved())
	c.expect(urls, "w2")
}
