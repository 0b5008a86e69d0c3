//go:build known

package network_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

// The query is refused, so a resolver gives up at once, and does not wait for the next worker.
func TestKnownALookUpFailsWhileTheWorkerRestarts(t *testing.T) {
	w := nt.NewWorld(t)
	node, err := network.Open(w.Config())
	must(t, err)
	ns, server := actor(t, node, "a"), strings.Fields(string(node.ResolvConf()))[1]
	must(t, node.Close())
	conn, err := network.DialFrom(t.Context(), ns, "udp", netip.MustParseAddrPort(server+":53"))
	must(t, err)
	defer conn.Close()
	_, _, err = (&dns.Client{Timeout: patience}).ExchangeWithConn(new(dns.Msg).SetQuestion("mock.test.", dns.TypeA), &dns.Conn{Conn: conn})
	must(t, err)
}
