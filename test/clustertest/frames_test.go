package clustertest

import (
	"crypto/tls"
	"io"
	"testing"

	"golang.org/x/net/http2"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
)

// A client that has no window update for so long sends a ping, which its own upload holds up until it drops the connection.
func TestAFrameOfAnUploadCrossesASlowLinkBeforeTheClientPings(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 256_000 / 8
	c := newCluster(t, 1, 1)
	admin := c.issue(pki.Admin, "admin")
	config := admin.ClientTLS(pki.Controller)
	config.NextProtos = []string{http2.NextProtoTLS}
	conn := must((&tls.Dialer{Config: config}).DialContext(c.ctx, "tcp", c.controllers[0]))(t)
	defer conn.Close()
	must(io.WriteString(conn, http2.ClientPreface))(t)
	settings := must(http2.NewFramer(nil, conn).ReadFrame())(t).(*http2.SettingsFrame)
	size, _ := settings.Value(http2.SettingMaxFrameSize)
	if quiet := rpc.NewTransport(admin, pki.Controller).HTTP2.SendPingTimeout; float64(size)/bytesPerSecond >= quiet.Seconds() {
		t.Errorf("a frame of %d bytes takes more than %v", size, quiet)
	}
}
