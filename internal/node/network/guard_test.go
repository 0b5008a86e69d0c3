package network_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

// A guarded is one actor on a worker that allows a private range, and a name server that notes all that it is sent.
type guarded struct {
	*testing.T
	world           *nt.World
	config          network.Config
	node            *network.Node
	ns              *os.File
	path            string
	guard           *network.Guard
	public, private netip.AddrPort

	mu    sync.Mutex
	heard strings.Builder
	churn int
}

func newGuarded(t *testing.T) *guarded {
	t.Parallel()
	w := nt.NewWorld(t)
	g := &guarded{T: t, world: w, config: w.Config(), ns: nt.Namespace(t), path: filepath.Join(t.TempDir(), "lookups")}
	g.public, g.private = echo(t, w.Outside, nt.Public), echo(t, w.Outside, nt.Private)
	const server = "127.0.0.54:53"
	g.config.Resolvers, g.config.Allow = []netip.AddrPort{netip.MustParseAddrPort(server)}, []netip.Prefix{netip.PrefixFrom(nt.Private, 32)}
	tcp, udp := nt.Listen(t, w.Host, server), nt.ListenPacket(t, w.Host, server)
	go func() { _ = dns.ActivateAndServe(tcp, nil, g) }()
	go func() { _ = dns.ActivateAndServe(nil, udp, g) }()
	g.openNode()
	t.Cleanup(func() { g.node.Close() })
	return g
}

func (g *guarded) ServeDNS(w dns.ResponseWriter, query *dns.Msg) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.heard.WriteString(strings.ToLower(query.String()))
	reply, name := new(dns.Msg).SetReply(query), query.Question[0].Name
	add := func(parts ...any) {
		record, _ := dns.NewRR(fmt.Sprintln(parts...))
		reply.Answer = append(reply.Answer, record)
	}
	switch first, _, _ := strings.Cut(strings.ToLower(name), "."); first {
	case "alias":
		add("EDGE.cdn.test. 0 A", nt.Public)
		add(name, "0 CNAME mid.cdn.test.")
		add("mid.cdn.test. 0 CNAME edge.cdn.test.")
	case "inner":
		add(name, "0 A", nt.Private)
		add("unasked.test. 0 A", nt.Public)
	case "churn":
		for i := range 250 {
			add(name, "0 A", netip.AddrFrom4([4]byte{203, 0, byte(g.churn), byte(i)}))
		}
		g.churn++
	default:
		add(name, "0 A", nt.Public)
	}
	_ = w.WriteMsg(reply)
}

func (g *guarded) openNode() {
	var err error
	g.node, err = network.Open(g.config)
	must(g, err)
}

func (g *guarded) connect(saved []byte, rules ...string) {
	link, err := g.node.Connect("a", g.ns)
	must(g, err)
	g.guard, err = link.Guard(g.path, func() (*os.File, error) { return os.Open(fmt.Sprint("/proc/self/fd/", g.ns.Fd())) }, false)
	if must(g, err); saved != nil {
		g.guard.Restore(saved)
	}
	g.apply(rules...)
	must(g, link.Open())
}

func (g *guarded) apply(rules ...string) {
	parsed, err := spec.ParseOutbound(rules)
	if rules == nil {
		parsed = nil
	}
	must(g, errors.Join(err, g.guard.Apply(parsed)))
}

func (g *guarded) dial(proto string, to netip.AddrPort) net.Conn {
	conn, err := network.DialFrom(context.Background(), g.ns, proto, to)
	must(g, err)
	g.Cleanup(func() { conn.Close() })
	must(g, conn.SetDeadline(time.Now().Add(patience)))
	return conn
}

// ask sends a query that also carries a name which is never allowed.
func (g *guarded) ask(proto, name string) *dns.Conn {
	conn, query := &dns.Conn{Conn: g.dial(proto, netip.MustParseAddrPort("198.19.0.1:53"))}, new(dns.Msg).SetQuestion(dns.Fqdn(name), dns.TypeA)
	query.Extra = []dns.RR{&dns.TXT{Hdr: dns.RR_Header{Name: "other.test.", Rrtype: dns.TypeTXT, Class: dns.ClassINET}, Txt: []string{"x"}}}
	must(g, conn.WriteMsg(query))
	return conn
}

func (g *guarded) wantCode(conn *dns.Conn, code int) {
	g.Helper()
	if reply, err := conn.ReadMsg(); err != nil || reply.Rcode != code {
		g.Fatalf("got %v, %v; want %s", reply, err, dns.RcodeToString[code])
	}
}

func (g *guarded) wantUnheard(text string) {
	g.Helper()
	g.mu.Lock()
	defer g.mu.Unlock()
	if strings.Contains(g.heard.String(), text) {
		g.Errorf("the name server has heard of %q:\n%s", text, g.heard.String())
	}
}

func (g *guarded) wantReach(to netip.AddrPort, want bool) {
	g.Helper()
	for _, proto := range []string{"tcp", "udp"} {
		if err := nt.Reach(g.ns, proto, to, 100, patience); (err == nil) != want || os.IsTimeout(err) && proto == "tcp" {
			g.Fatalf("%s to %v: %v; want it to succeed: %v", proto, to, err, want)
		}
	}
}

func TestOnlyAllowedNamesLeaveTheWorker(t *testing.T) {
	g := newGuarded(t)
	g.connect(nil, "API.example.com.", "*.example.org")
	for _, proto := range []string{"udp", "tcp"} {
		for _, name := range []string{"other.test", "other.api.example.com", "otherexample.org", `other\.example.org`, "a.example.org.other", "example.org", "."} {
			g.wantCode(g.ask(proto, name), dns.RcodeNameError)
		}
	}
	g.wantUnheard("question")
	g.wantReach(g.public, false)
	g.wantCode(g.ask("udp", "aPi.Example.COM"), dns.RcodeSuccess)
	g.wantCode(g.ask("tcp", "a.b.example.org"), dns.RcodeSuccess)
	g.wantReach(g.public, true)
	g.wantUnheard("other")

	nameServer := netip.AddrPortFrom(nt.Public, 53)
	nt.Echo(t, g.world.Outside, nameServer)
	g.wantReach(nameServer, false)
}

func TestANameOpensOnlyItsOwnPublicAddresses(t *testing.T) {
	g := newGuarded(t)
	g.connect(nil, "*.example.org")
	g.wantCode(g.ask("udp", "inner.example.org"), dns.RcodeSuccess)
	g.wantReach(g.private, false)
	g.wantReach(g.public, false)
	g.wantCode(g.ask("udp", "alias.example.org"), dns.RcodeSuccess)
	g.wantReach(g.public, true)
	g.wantCode(g.ask("udp", "unasked.test"), dns.RcodeNameError)
	g.apply("*.example.org", nt.Private.String())
	g.wantReach(g.private, true)
}

func TestTheTargetsOfAnAllowedAliasResolveOnlyWhileItIsAllowed(t *testing.T) {
	g := newGuarded(t)
	g.connect(nil, "alias.example.org")
	g.wantCode(g.ask("udp", "edge.cdn.test"), dns.RcodeNameError)
	g.wantCode(g.ask("udp", "alias.example.org"), dns.RcodeSuccess)
	g.wantCode(g.ask("udp", "mid.cdn.test"), dns.RcodeSuccess)
	saved, _ := g.guard.Save(0)
	g.ns, g.path = nt.Namespace(t), g.path+"2"
	g.connect(saved, "alias.example.org")
	g.wantCode(g.ask("udp", "edge.cdn.test"), dns.RcodeSuccess)
	for _, name := range []string{"other.cdn.test", "other.edge.cdn.test", "."} {
		g.wantCode(g.ask("udp", name), dns.RcodeNameError)
	}
	g.wantUnheard("other")
	g.apply("api.example.org")
	g.wantCode(g.ask("udp", "edge.cdn.test"), dns.RcodeNameError)
	g.wantReach(g.public, false)
}

func TestNarrowerRulesResetOnlyWhatTheyForbid(t *testing.T) {
	g := newGuarded(t)
	g.connect(nil)
	g.wantCode(g.ask("udp", "api.example.com"), dns.RcodeSuccess)
	at := netip.AddrPortFrom(nt.Private, 80)
	listener := nt.Listen(t, g.world.Outside, at.String())
	kept, ended := g.dial("tcp", g.public), g.dial("tcp", at)
	far, err := listener.Accept()
	must(t, err)
	defer far.Close()
	must(t, far.SetDeadline(time.Now().Add(patience)))

	g.apply("api.example.com")
	for _, conn := range []net.Conn{ended, far} {
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, unix.ECONNABORTED) && !errors.Is(err, unix.ECONNRESET) {
			t.Errorf("the end at %v reads %v", conn.LocalAddr(), err)
		}
	}
	must(t, nt.RoundTrip(kept, 100, patience))
	g.wantReach(g.private, false)
	g.apply("another.example.com")
	g.wantReach(g.public, false)
}

func TestTheNextWorkerKeepsAddressesOpenAndNamesClosed(t *testing.T) {
	g := newGuarded(t)
	g.connect(nil, "api.example.com")
	g.wantCode(g.ask("udp", "api.example.com"), dns.RcodeSuccess)
	must(t, g.node.Close())
	g.wantReach(g.public, true)
	g.openNode()
	for _, proto := range []string{"udp", "tcp"} {
		early := g.ask(proto, "other.test")
		must(t, early.SetDeadline(time.Now().Add(200*time.Millisecond)))
		if reply, err := early.ReadMsg(); err == nil {
			t.Errorf("a worker that does not know the rules answers %v", reply)
		}
	}
	g.connect(nil, "api.example.com")
	g.wantReach(g.public, true)
	g.wantCode(g.ask("udp", "other.test"), dns.RcodeNameError)
	g.wantUnheard("other")
}

func TestANameWithEndlessAddressesDisplacesNoOther(t *testing.T) {
	g := newGuarded(t)
	g.connect(nil, "*.example.org")
	g.wantCode(g.ask("udp", "api.example.org"), dns.RcodeSuccess)
	for range 24 {
		g.wantCode(g.ask("tcp", "churn.example.org"), dns.RcodeSuccess)
	}
	g.wantReach(g.public, true)
	saved, _ := g.guard.Save(0)
	if n := strings.Count(string(saved), ";"); n < 3000 || n > 4096 {
		t.Errorf("%d lookups are kept", n)
	}
	g.ns, g.path = nt.Namespace(t), g.path+"2"
	g.connect(saved, "*.example.org")
	g.wantReach(g.public, true)
}
