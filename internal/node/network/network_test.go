package network_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/miekg/dns"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

const patience = 20 * time.Second

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func actor(t testing.TB, node *network.Node, id string) *os.File {
	t.Helper()
	ns := nt.Namespace(t)
	link, err := node.Connect(id, ns)
	must(t, err)
	must(t, link.Open())
	return ns
}

func echo(t testing.TB, ns *os.File, addr netip.Addr) netip.AddrPort {
	at := netip.AddrPortFrom(addr, 7)
	nt.Echo(t, ns, at)
	return at
}

func TestActorsWithOneAddressAndPortGetTheirOwnReplies(t *testing.T) {
	w := nt.NewWorld(t)
	node, service := w.Node(t), echo(t, w.Outside, nt.Public)
	var conns []net.Conn
	for i := range 3 {
		ns := actor(t, node, fmt.Sprint(i))
		must(t, network.Enter(ns, func() error {
			conn, err := net.DialTCP("tcp", &net.TCPAddr{Port: 4000}, net.TCPAddrFromAddrPort(service))
			conns = append(conns, conn)
			return err
		}))
		must(t, nt.Reach(ns, "udp", service, 100, patience))
		must(t, nt.Reach(ns, "udp", service, 5000, patience)) // in fragments
	}
	for _, conn := range conns {
		if got, want := conn.LocalAddr().String(), network.Address.String()+":4000"; got != want {
			t.Errorf("local address %s, want %s", got, want)
		}
		must(t, nt.RoundTrip(conn, 4<<20, patience))
		conn.Close()
	}
}

func TestClosedDestinationsAreRefused(t *testing.T) {
	w := nt.NewWorld(t)
	node := w.Node(t)
	ns := actor(t, node, "a")
	nt.Echo(t, w.Host, netip.AddrPortFrom(netip.IPv4Unspecified(), 7))
	echo(t, w.Outside, nt.Private)

	other := nt.Namespace(t)
	link, err := node.Connect("b", other)
	must(t, err)
	must(t, link.Open())
	echo(t, other, network.Address)
	var neighbour netip.Addr
	must(t, link.Netlink(func(h *netlink.Handle, l netlink.Link) error {
		routes, err := h.RouteList(l, netlink.FAMILY_V4)
		neighbour, _ = netip.AddrFromSlice(routes[0].Dst.IP)
		return err
	}))

	for _, addr := range []netip.Addr{nt.Host, network.Address.Prev(), nt.Private, neighbour} {
		for proto, want := range map[string]error{"tcp": unix.ECONNREFUSED, "udp": unix.EHOSTUNREACH} {
			if err := nt.Reach(ns, proto, netip.AddrPortFrom(addr, 7), 10, patience); !errors.Is(err, want) {
				t.Errorf("%s to %s: %v, want %v", proto, addr, err, want)
			}
		}
	}

	// Nor can the outside open a connection to an actor.
	must(t, network.Netlink(w.Outside, func(h *netlink.Handle) error {
		return h.RouteAdd(&netlink.Route{Gw: nt.Host.AsSlice()})
	}))
	if nt.Reach(w.Outside, "tcp", netip.AddrPortFrom(neighbour, 7), 10, 300*time.Millisecond) == nil {
		t.Error("the outside reached an actor")
	}
}

func TestAllowAndDeny(t *testing.T) {
	w := nt.NewWorld(t)
	c := w.Config()
	c.Allow = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}
	c.Deny = []netip.Prefix{netip.PrefixFrom(nt.Public, 32)}
	node, err := network.Open(c)
	must(t, err)
	defer node.Close()
	ns := actor(t, node, "a")
	must(t, nt.Reach(ns, "tcp", echo(t, w.Outside, nt.Private), 10, patience))
	for _, closed := range []netip.AddrPort{echo(t, w.Outside, nt.Public), echo(t, w.Host, nt.Host)} {
		if err := nt.Reach(ns, "tcp", closed, 10, patience); !errors.Is(err, unix.ECONNREFUSED) {
			t.Errorf("%s: %v, want a refusal", closed, err)
		}
	}
}

func TestNoConfigurationOpensLoopbackOrLinkLocal(t *testing.T) {
	addr := rapid.Custom(func(t *rapid.T) netip.Addr {
		head := rapid.SampledFrom([][2]byte{{127, 0}, {169, 254}, {10, 1}, {224, 0}, {192, 168}, {203, 0}}).Draw(t, "head")
		return netip.AddrFrom4([4]byte{head[0], head[1], rapid.Byte().Draw(t, "c"), rapid.Byte().Draw(t, "d")})
	})
	rapid.Check(t, func(t *rapid.T) {
		a := addr.Draw(t, "addr")
		around := []netip.Prefix{netip.PrefixFrom(a, rapid.IntRange(0, 32).Draw(t, "bits"))}
		never := a.IsLoopback() || a.IsLinkLocalUnicast() || a.IsMulticast()
		if got := (network.Config{}).Permits(a); got != (!never && !a.IsPrivate()) {
			t.Errorf("by default: %v", got)
		}
		if got := (network.Config{Allow: around}).Permits(a); got == never {
			t.Errorf("when allowed: %v", got)
		}
		if (network.Config{Allow: around, Deny: around}).Permits(a) {
			t.Error("permitted although denied")
		}
	})
}

func TestNamesResolveThroughTheHostsLoopback(t *testing.T) {
	node := nt.NewWorld(t).Node(t)
	ns := actor(t, node, "a")
	var server string
	_, err := fmt.Sscanf(string(node.ResolvConf()), "nameserver %s", &server)
	must(t, err)
	for _, proto := range []string{"udp", "tcp"} {
		conn, err := network.DialFrom(t.Context(), ns, proto, netip.MustParseAddrPort(server+":53"))
		must(t, err)
		reply, _, err := (&dns.Client{Timeout: patience}).ExchangeWithConn(new(dns.Msg).SetQuestion("mock.test.", dns.TypeA), &dns.Conn{Conn: conn})
		must(t, err)
		if len(reply.Answer) != 1 || reply.Answer[0].(*dns.A).A.String() != nt.Public.String() {
			t.Errorf("%s: %v", proto, reply)
		}
		conn.Close()
	}
}

func TestPathMTUDiscovery(t *testing.T) {
	w := nt.NewWorld(t)
	must(t, network.Netlink(w.Host, func(h *netlink.Handle) error {
		uplink, err := h.LinkByName("uplink")
		return errors.Join(err, h.LinkSetMTU(uplink, 1200))
	}))
	must(t, nt.Reach(actor(t, w.Node(t), "a"), "tcp", echo(t, w.Outside, nt.Public), 1<<20, patience))
}

func TestLinkLifecycle(t *testing.T) {
	w := nt.NewWorld(t)
	service, ns := echo(t, w.Outside, nt.Public), nt.Namespace(t)
	node, err := network.Open(w.Config())
	must(t, err)
	link, err := node.Connect("a", ns)
	must(t, err)
	if nt.Reach(ns, "udp", service, 10, 200*time.Millisecond) == nil {
		t.Error("a link passed traffic before Open")
	}
	must(t, link.Open())
	conn, err := network.DialFrom(t.Context(), ns, "tcp", service)
	must(t, err)
	defer conn.Close()

	must(t, node.Close())
	must(t, nt.RoundTrip(conn, 10, patience))
	node, err = network.Open(w.Config())
	must(t, err)
	again, err := node.Connect("a", ns)
	must(t, err)
	if again.Index != link.Index {
		t.Errorf("a restart made link %d in place of %d", again.Index, link.Index)
	}
	must(t, nt.RoundTrip(conn, 10, patience))

	// The same actor in a new namespace takes over from the old one.
	must(t, nt.Reach(actor(t, node, "a"), "tcp", service, 10, patience))
	must(t, node.Disconnect("a"))
	must(t, node.Disconnect("a"))
	must(t, node.Close())
	must(t, network.Enter(w.Host, func() error {
		tables, err := new(nftables.Conn).ListTables()
		links, _ := netlink.LinkList()
		if len(tables) != 0 || len(links) != 2 {
			t.Errorf("%d tables and %d links are left, want none and 2", len(tables), len(links))
		}
		return err
	}))
}

func TestRulesComeBackAfterAFlush(t *testing.T) {
	w := nt.NewWorld(t)
	node, service := w.Node(t), echo(t, w.Outside, nt.Public)
	free, confined := actor(t, node, "free"), nt.Namespace(t)
	link, err := node.Connect("confined", confined)
	must(t, err)
	must(t, errors.Join(link.Restrict(nil), link.Open()))
	must(t, network.Enter(w.Host, func() error {
		conn := new(nftables.Conn)
		conn.FlushRuleset()
		return conn.Flush()
	}))
	for began := time.Now(); nt.Reach(free, "tcp", service, 10, time.Second) != nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("the actor stays cut off")
		}
	}
	if err := nt.Reach(confined, "tcp", service, 10, patience); !errors.Is(err, unix.ECONNREFUSED) {
		t.Errorf("the confined actor got %v, want a refusal", err)
	}
}

func TestDialReachesEveryKindOfListener(t *testing.T) {
	ns := actor(t, nt.NewWorld(t).Node(t), "a")
	for i, host := range []string{"127.0.0.1", "::1", network.Address.String(), "0.0.0.0"} {
		nt.Echo(t, ns, netip.AddrPortFrom(netip.MustParseAddr(host), uint16(80+i)))
		conn, err := network.Dial(t.Context(), ns, 80+i)
		must(t, err)
		must(t, nt.RoundTrip(conn, 10, patience))
		conn.Close()
	}
	if _, err := network.Dial(context.Background(), ns, 9); !errors.Is(err, unix.ECONNREFUSED) {
		t.Errorf("closed port: %v", err)
	}
}

func BenchmarkConnect(b *testing.B) {
	node := nt.NewWorld(b).Node(b)
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		ns := nt.Namespace(b)
		b.StartTimer()
		_, err := node.Connect(fmt.Sprint(i), ns)
		must(b, err)
	}
}

func TestDialsThatWaitHoldNoThreads(t *testing.T) {
	const dials = 500
	w := nt.NewWorld(t)
	ns := nt.Namespace(t)
	_, err := w.Node(t).Connect("a", ns) // Its link stays closed, so nothing answers.
	must(t, err)
	count := func(dir string) int { all, _ := os.ReadDir(dir); return len(all) }
	waiting := func() (n int) {
		must(t, network.Enter(ns, func() error { all, err := netlink.SocketDiagTCP(unix.AF_INET); n = len(all); return err }))
		return n
	}
	threads := count("/proc/self/task")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	var dialers sync.WaitGroup
	for i := 0; i < dials && ctx.Err() == nil; i++ {
		dialers.Go(func() { _, _ = network.DialFrom(ctx, ns, "tcp", netip.AddrPortFrom(nt.Public, 7)) })
		for i%20 == 0 && waiting() <= i && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	if more := count("/proc/self/task") - threads; more > dials/2 || ctx.Err() != nil {
		t.Errorf("%d dials took %d threads: %v", dials, more, ctx.Err())
	}
	cancel()
	dialers.Wait()
}

func TestOneActorsSlowQueriesFailNoOthers(t *testing.T) {
	ns := nt.Namespace(t)
	upstream, asked := nt.ListenPacket(t, ns, "127.0.0.1:5353"), new(atomic.Int64)
	go func() {
		_ = dns.ActivateAndServe(nil, upstream, dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
			if asked.Add(1); query.Question[0].Name == "good.test." {
				_ = w.WriteMsg(new(dns.Msg).SetReply(query))
			}
		}))
	}()
	at := netip.MustParseAddrPort("127.0.0.1:53")
	resolver, err := network.ServeDNS(ns, at, ns, []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:5353")}, 16)
	must(t, err)
	defer resolver.Close()
	from := func(addr string) (conn dns.Conn) {
		must(t, network.Enter(ns, func() (err error) {
			conn.Conn, err = net.DialUDP("udp", &net.UDPAddr{IP: net.ParseIP(addr)}, net.UDPAddrFromAddrPort(at))
			return err
		}))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	greedy, other := from("127.0.0.2"), from("127.0.0.3")
	for refused := false; !refused; {
		must(t, greedy.WriteMsg(new(dns.Msg).SetQuestion("slow.test.", dns.TypeA)))
		must(t, greedy.SetReadDeadline(time.Now().Add(100*time.Microsecond)))
		_, err := greedy.ReadMsg()
		refused = err == nil
	}
	reply, _, err := (&dns.Client{Timeout: patience}).ExchangeWithConn(new(dns.Msg).SetQuestion("good.test.", dns.TypeA), &other)
	if err != nil || reply.Rcode != dns.RcodeSuccess {
		t.Errorf("after %d slow queries: %v, %v", asked.Load(), reply, err)
	}
}

func TestAnActorHasOnlyItsShareOfTrackedFlows(t *testing.T) {
	w := nt.NewWorld(t)
	node, service := w.Node(t), echo(t, w.Outside, nt.Public)
	greedy, other := actor(t, node, "a"), actor(t, node, "b")
	conn := nt.ListenPacket(t, greedy, ":0")
	for port := range network.MaxFlows + 2000 {
		_, err := conn.WriteTo(nil, &net.UDPAddr{IP: nt.Public.AsSlice(), Port: 1000 + port})
		must(t, err)
	}
	var tracked int
	must(t, network.Enter(w.Host, func() error {
		flows, err := netlink.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)
		tracked = len(flows)
		return err
	}))
	if tracked < network.MaxFlows/2 || tracked > network.MaxFlows+100 {
		t.Errorf("the host tracks %d flows", tracked)
	}
	must(t, nt.Reach(other, "tcp", service, 1, patience))
}
