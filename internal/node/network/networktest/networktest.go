// Package networktest builds a small world out of network namespaces. No packet
// can leave it, so tests may send to any address.
package networktest

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/miekg/dns"
	"github.com/vishvananda/netlink"

	"github.com/stet-run/stet/internal/node/network"
)

// The addresses of a World. Host belongs to the host, the others to the outside.
var (
	Host    = netip.MustParseAddr("198.51.100.1")
	Public  = netip.MustParseAddr("198.51.100.2")
	Private = netip.MustParseAddr("10.99.0.2")
	// NameServer is on the host's loopback. It resolves every name to Public.
	NameServer = netip.MustParseAddrPort("127.0.0.53:53")
)

// A World is a host whose default route leads to an outside.
type World struct{ Host, Outside *os.File }

// Namespace creates a network namespace that lasts until the test ends.
func Namespace(t testing.TB) *os.File {
	t.Helper()
	ns, err := network.NewNamespace()
	check(t, err)
	t.Cleanup(func() { ns.Close() })
	return ns
}

// NewWorld creates a world that lasts until the test ends.
func NewWorld(t testing.TB) *World {
	t.Helper()
	w := &World{Host: Namespace(t), Outside: Namespace(t)}
	check(t, w.Join())
	w.serveNames(t)
	return w
}

// Join links the two new namespaces of a world that is built outside a test.
func (w *World) Join() error {
	err := network.Netlink(w.Host, func(h *netlink.Handle) error {
		link := netlink.NewVeth(netlink.NewLinkAttrs())
		link.Name, link.PeerName, link.PeerNamespace = "uplink", "uplink", netlink.NsFd(w.Outside.Fd())
		return errors.Join(h.LinkAdd(link), addAddr(h, Host, 24), h.RouteAdd(&netlink.Route{Gw: Public.AsSlice()}))
	})
	if err != nil {
		return err
	}
	return network.Netlink(w.Outside, func(h *netlink.Handle) error {
		return errors.Join(addAddr(h, Public, 24), addAddr(h, Private, 32))
	})
}

func addAddr(h *netlink.Handle, addr netip.Addr, bits int) error {
	link, err := h.LinkByName("uplink")
	if err != nil {
		return err
	}
	return errors.Join(h.AddrAdd(link, &netlink.Addr{IPNet: network.IPNet(netip.PrefixFrom(addr, bits))}), h.LinkSetUp(link))
}

func (w *World) serveNames(t testing.TB) {
	t.Helper()
	answer := dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		reply := new(dns.Msg).SetReply(query)
		reply.RecursionAvailable = true
		if q := query.Question[0]; q.Qtype == dns.TypeA {
			reply.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Name, Rrtype: q.Qtype, Class: q.Qclass}, A: Public.AsSlice()}}
		}
		_ = w.WriteMsg(reply)
	})
	tcp, udp := Listen(t, w.Host, NameServer.String()), ListenPacket(t, w.Host, NameServer.String())
	go func() { _ = dns.ActivateAndServe(tcp, nil, answer) }()
	go func() { _ = dns.ActivateAndServe(nil, udp, answer) }()
}

// Config returns the configuration of a worker that runs on the world's host.
func (w *World) Config() network.Config {
	return network.Config{Namespace: w.Host, Resolvers: []netip.AddrPort{NameServer}}
}

// Node opens a worker's network on the world's host until the test ends.
func (w *World) Node(t testing.TB) *network.Node {
	t.Helper()
	node, err := network.Open(w.Config())
	check(t, err)
	t.Cleanup(func() { node.Close() })
	return node
}

// Listen opens a TCP listener in ns until the test ends.
func Listen(t testing.TB, ns *os.File, addr string) (l net.Listener) {
	t.Helper()
	check(t, network.Enter(ns, func() (err error) { l, err = net.Listen("tcp", addr); return err }))
	t.Cleanup(func() { l.Close() })
	return l
}

// ListenPacket opens a UDP socket in ns until the test ends.
func ListenPacket(t testing.TB, ns *os.File, addr string) (c net.PacketConn) {
	t.Helper()
	check(t, network.Enter(ns, func() (err error) { c, err = net.ListenPacket("udp", addr); return err }))
	t.Cleanup(func() { c.Close() })
	return c
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
