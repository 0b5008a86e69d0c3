package network_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

func TestActorsReachANodeOnlyIfItsOwnAddressIsAllowed(t *testing.T) {
	for bits, want := range map[int]error{24: unix.ECONNREFUSED, 32: nil} {
		w := nt.NewWorld(t)
		config := w.Config()
		config.Allow = []netip.Prefix{netip.PrefixFrom(nt.Public, bits)}
		node, err := network.Open(config)
		must(t, err)
		a, service := actor(t, node, "a"), echo(t, w.Outside, nt.Public)
		must(t, node.CloseNodes([]netip.Addr{nt.Public, netip.IPv6Loopback(), nt.Public}))
		if err := nt.Reach(a, "tcp", service, 10, patience); !errors.Is(err, want) {
			t.Errorf("within an allowed /%d: %v, want %v", bits, err, want)
		}
		must(t, errors.Join(node.CloseNodes(nil), nt.Reach(a, "tcp", service, 10, patience), node.Close()))
	}
}

func TestActorsLearnNoAddressThatTheyMayNotReach(t *testing.T) {
	shown := []string{"x. A 203.0.113.1", "x. A 10.1.0.1", "x. A 127.0.0.1", "x. AAAA 2001:db8::1", "1.113.0.203.in-addr.arpa. PTR x."}
	hidden := []string{"x. A 203.0.113.2", "x. A 10.2.0.1", "x. AAAA fd00::1", "1.0.2.10.in-addr.arpa. PTR x.", "x. HTTPS 1 . ipv4hint=10.2.0.1"}
	w, server := nt.NewWorld(t), netip.AddrPortFrom(nt.Public, 5353)
	go dns.ActivateAndServe(nil, nt.ListenPacket(t, w.Outside, server.String()), dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) { //nolint:errcheck // It ends with its socket.
		reply := new(dns.Msg).SetReply(query)
		for _, text := range slices.Concat(hidden, shown) {
			record, _ := dns.NewRR(text)
			reply.Answer = append(reply.Answer, record)
		}
		_ = w.WriteMsg(reply)
	}))
	config := w.Config()
	config.Resolvers, config.Nodes = []netip.AddrPort{server}, []netip.Addr{netip.MustParseAddr("203.0.113.2")}
	config.Allow = []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}
	node, err := network.Open(config)
	must(t, err)
	defer node.Close()
	conn, err := network.DialFrom(t.Context(), actor(t, node, "a"), "udp", netip.MustParseAddrPort("198.19.0.1:53"))
	must(t, err)
	defer conn.Close()
	reply, _, err := (&dns.Client{Timeout: patience}).ExchangeWithConn(new(dns.Msg).SetQuestion("x.", dns.TypeANY), &dns.Conn{Conn: conn})
	must(t, err)
	if !slices.EqualFunc(reply.Answer, shown, func(got dns.RR, text string) bool { want, _ := dns.NewRR(text); return dns.IsDuplicate(got, want) }) {
		t.Errorf("the actor gets %v, want %v", reply.Answer, shown)
	}
}
