//go:build known

package network_test

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/google/nftables"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

func TestKnownAFirewallReloadLeavesActorsUnfiltered(t *testing.T) {
	w, confined := nt.NewWorld(t), nt.Namespace(t)
	link, err := w.Node(t).Connect("confined", confined)
	must(t, err)
	must(t, errors.Join(link.Restrict(nil), link.Open()))
	at := net.UDPAddrFromAddrPort(netip.AddrPortFrom(nt.Public, 7))
	var far, near *net.UDPConn
	must(t, network.Enter(w.Outside, func() (err error) { far, err = net.ListenUDP("udp", at); return err }))
	defer far.Close()
	must(t, network.Enter(confined, func() (err error) { near, err = net.DialUDP("udp", nil, at); return err }))
	defer near.Close()
	for range 5 {
		must(t, network.Enter(w.Host, func() error {
			conn := new(nftables.Conn)
			conn.FlushRuleset()
			return conn.Flush()
		}))
		_, _ = near.Write([]byte("x")) // It may be refused.
		must(t, far.SetDeadline(time.Now().Add(time.Second)))
		if _, err := far.Read(make([]byte, 1)); err == nil {
			t.Fatal("an actor that may reach nothing has sent a datagram out")
		}
	}
}
