// Package networktest builds a small world out of network namespaces. No packet
// can leave it, so tests may send to any address.
package networktest

import (
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/miekg/dns"

	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/network/world"
)

// The addresses of a World. Host belongs to the host, the others to the outside.
var (
	Host, Public, Private = world.Host, world.Public, world.Private
	// NameServer is on the host's loopback. It resolves every name to Public.
	NameServer = netip.MustParseAddrPort("127.0.0.53:53")
)

// A World is a host whose default route leads to an outside.
type World struct{ *world.World }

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
	made, err := world.New()
	check(t, err)
	t.Cleanup(made.Close)
	w := &World{made}
	w.serveNames(t)
	return w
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
