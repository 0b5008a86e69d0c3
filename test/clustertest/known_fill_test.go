//go:build known

package clustertest

import (
	"io"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

func TestKnownNoMetricTellsOfAFillingBucket(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.kill("c1")
	c.storeSize = 1 << 20
	c.start("c1")
	c.awaitReady()
	c.run("a", "")
	must(c.store.Put(c.ctx, "filler", make([]byte, 900<<10), blob.Condition{}))(t)
	c.eventually("a run is refused", func() bool {
		return connect.CodeOf(errOf(c.Run(c.ctx, specOf("a", "agent"), "", nil))) == connect.CodeResourceExhausted
	})
	res, err := c.as(pki.Monitor, "prometheus", pki.Controller).Get("https://" + c.controllers[0] + "/metrics")
	check(t, err)
	defer res.Body.Close()
	if metrics := string(must(io.ReadAll(res.Body))(t)); !strings.Contains(metrics, "stet_store_fill_ratio") {
		t.Errorf("none of the leader's %d metrics is the one that the alert reads", strings.Count(metrics, "# HELP stet_"))
	}
}
