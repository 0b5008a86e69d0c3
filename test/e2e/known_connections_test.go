//go:build known

package e2e

import (
	"net"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestKnownAFailoverResetsIdleConnectionsBeyond1024(t *testing.T) {
	c := localtest.Start(t, "--workers=2", "--lease=5s")
	runEchoer(t, c, 0)
	var all []net.Conn
	for url := c.Inspect("a").URLs[7000]; len(all) < 1030; {
		conn, err := dialPort(url)
		if err != nil {
			t.Skip(err)
		}
		defer conn.Close()
		awaitEcho(t, conn)
		all = append(all, conn)
	}
	c.Checkpoint("a")
	killHost(c)
	for _, conn := range all {
		awaitEcho(t, conn)
	}
}
