package clustertest

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/base/wallclock"
)

// All nodes here share one clock, so two further controllers say that it is a day ahead.
// It runs alone, as that puts the agreed time of every cluster in this process a day back.
func TestALeaderWhoseClockIsAheadRemovesNoActor(t *testing.T) {
	t.Cleanup(func() { wallclock.Agree(time.Now().UnixMilli(), time.Now()) })
	c := newCluster(t, 1, 1)
	c.run("a", "")
	const left = 5 * time.Second
	must(c.Update(c.ctx, lifetime("a", left)))(t)
	announce := func() {
		for _, name := range []string{"c8", "c9"} {
			leader := stetv1connect.NewControlServiceClient(c.as(pki.Controller, name, pki.Controller), "https://"+c.controllers[0])
			must(leader.Announce(c.ctx, connect.NewRequest(&v1.AnnounceRequest{Version: uint32(version.Current), Address: c.address(9, 7100), ClockMs: time.Now().Add(-24 * time.Hour).UnixMilli()})))(t)
		}
	}
	announce()
	time.Sleep(left + 2*time.Second)
	equal(t, c.inspect("a").State, "running")

	c.kill("c1") // The next leader hears only the worker, which agrees with it.
	c.start("c1")
	c.eventually("it is removed", func() bool { return connect.CodeOf(errOf(c.Inspect(c.ctx, "a"))) == connect.CodeNotFound })
}
