package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/fair"
)

const (
	hostResolvConf = "/etc/resolv.conf"
	// queryTimeout is how long a server gets before the next is asked. The last gets as long as glibc would give it.
	queryTimeout, lastTimeout = 2 * time.Second, 5 * time.Second
	// WorkerQueries is a worker's bound for [ServeDNS].
	WorkerQueries = 1024
	// workerPort is where a worker answers. A query that is repeated goes where the first went, so the next worker must be there too.
	workerPort = 0x57e7
)

// A Resolver relays DNS queries. Since it asks from the host's side, it also
// reaches a name server on the host's loopback or in a private range.
type Resolver struct {
	udp              net.PacketConn
	tcp              net.Listener
	udpPort, tcpPort uint16

	from     *os.File
	upstream []netip.AddrPort
	busy     fair.Places
	tenants  sync.Map // From a client's address, as text, to its tenant.
	names    sync.Map // From the same to its host name, with a final dot.
	guards   sync.Map // From the same to its [Guard].
	// held has the clients whose rules only an earlier worker knew. Their queries wait. It does not change.
	held map[string]hold
	// hides, unless nil, picks the addresses that no client is told.
	hides func(netip.Addr) bool
}

// A hold lasts until its context ends.
type hold struct {
	context.Context
	release context.CancelFunc
}

// ServeDNS answers at addr in the namespace ns by asking the upstream servers,
// in order, from the namespace from. With none given it asks those that
// /etc/resolv.conf names at the time. Addr need not exist yet.
// MaxQueries bounds both queries in flight and open TCP connections. One client can have half.
func ServeDNS(ns *os.File, addr netip.AddrPort, from *os.File, upstream []netip.AddrPort, maxQueries int) (*Resolver, error) {
	return serveDNS(ns, addr, &Resolver{from: from, upstream: upstream, busy: fair.Places{Total: maxQueries}})
}

func serveDNS(ns *os.File, addr netip.AddrPort, r *Resolver) (*Resolver, error) {
	listen := net.ListenConfig{Control: withOptions(socketOption{unix.SOL_IP, unix.IP_FREEBIND, 1})}
	err := Enter(ns, func() (err error) {
		if r.udp, err = listen.ListenPacket(context.Background(), "udp4", addr.String()); err != nil {
			return err
		}
		if r.tcp, err = listen.Listen(context.Background(), "tcp4", addr.String()); err != nil {
			r.udp.Close()
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("serve DNS: %w", err)
	}
	r.udpPort = r.udp.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	r.tcpPort = r.tcp.Addr().(*net.TCPAddr).AddrPort().Port()
	for _, s := range []*dns.Server{{PacketConn: r.udp}, {Listener: fair.Listener(r.tcp, r.busy.Total, r.owner)}} {
		s.Handler, s.UDPSize = dns.HandlerFunc(r.answer), dns.DefaultMsgSize
		go s.ActivateAndServe() //nolint:errcheck // it returns when Close closes its socket
	}
	return r, nil
}

// serveDNS takes any port if another program has workerPort. It answers the restricted slots once their rules are known again.
func (n *Node) serveDNS(restricted []int) (r *Resolver, err error) {
	held := map[string]hold{}
	for _, slot := range restricted {
		var h hold
		h.Context, h.release = context.WithCancel(context.Background())
		held[slotAddr(slot).String()] = h
	}
	for _, port := range []uint16{workerPort, 0} {
		r = &Resolver{from: n.ns, upstream: n.config.Resolvers, busy: fair.Places{Total: WorkerQueries}, held: held, hides: n.hides}
		if r, err = serveDNS(n.ns, netip.AddrPortFrom(gateway, port), r); !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	return r, err
}

// Close stops answering.
func (r *Resolver) Close() error { return errors.Join(r.udp.Close(), r.tcp.Close()) }

// SetTenant says whose share of the worker's queries the link takes.
func (l *Link) SetTenant(tenant string) { l.node.dns.tenants.Store(slotAddr(l.slot).String(), tenant) }

// SetHostname has the link's own name lead to loopback, as in the /etc/hosts that an actor starts with.
// The fork of one that has changed that file finds only its parent's name there.
func (l *Link) SetHostname(name string) {
	l.node.dns.names.Store(slotAddr(l.slot).String(), dns.CanonicalName(name))
}

// resolveOwn returns nil unless the query is for the client's own name.
func (r *Resolver) resolveOwn(client string, query *dns.Msg) *dns.Msg {
	if own, _ := r.names.Load(client); len(query.Question) != 1 || own != dns.CanonicalName(query.Question[0].Name) {
		return nil
	}
	reply := refusal(query, dns.RcodeSuccess)
	if q := query.Question[0]; q.Qtype == dns.TypeA {
		reply.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.IPv4(127, 0, 1, 1)}}
	}
	return reply
}

func (r *Resolver) owner(client net.Addr) fair.Owner {
	o := fair.Lone(fair.Host(client))
	if tenant, known := r.tenants.Load(o.Name); known {
		o.Tenant = tenant.(string)
	}
	return o
}

func (r *Resolver) release(slot int) {
	if h, held := r.held[slotAddr(slot).String()]; held {
		h.release()
	}
}

func (r *Resolver) forget(slot int) {
	client := slotAddr(slot).String()
	r.tenants.Delete(client)
	r.names.Delete(client)
	if g, guarded := r.guards.Load(client); guarded { // Its last queries may still be in the socket.
		time.AfterFunc(time.Minute, func() { r.guards.CompareAndDelete(client, g) })
	}
}

func (r *Resolver) answer(w dns.ResponseWriter, query *dns.Msg) {
	reply := refusal(query, dns.RcodeServerFailure)
	if free := r.busy.TryFor(r.owner(w.RemoteAddr())); free != nil {
		reply = r.resolve(fair.Host(w.RemoteAddr()), w.LocalAddr().Network(), query)
		free()
	}
	if reply != nil {
		reply.Compress = true
		_ = w.WriteMsg(reply) // the client asks again
	}
}

// resolve returns nil if the client should ask again.
func (r *Resolver) resolve(client, proto string, query *dns.Msg) *dns.Msg {
	if reply := r.resolveOwn(client, query); reply != nil {
		return reply
	}
	if h, held := r.held[client]; held {
		select {
		case <-h.Done():
		case <-time.After(2 * queryTimeout):
			return nil
		}
	}
	if g, guarded := r.guards.Load(client); guarded {
		return g.(*Guard).resolve(query, func(q *dns.Msg) *dns.Msg { return r.relay(proto, q) })
	}
	return r.relay(proto, query)
}

func (r *Resolver) relay(proto string, query *dns.Msg) *dns.Msg {
	reply := askInTurn(r.servers(), query, func(ctx context.Context, server netip.AddrPort) (net.Conn, error) {
		return DialFrom(ctx, r.from, proto, server)
	})
	if r.hides != nil {
		censor(reply, r.hides)
	}
	return reply
}

type serverDialer func(context.Context, netip.AddrPort) (net.Conn, error)

func askInTurn(servers []netip.AddrPort, query *dns.Msg, dial serverDialer) *dns.Msg {
	reply := refusal(query, dns.RcodeServerFailure)
	for i, server := range servers {
		timeout := queryTimeout
		if i == len(servers)-1 {
			timeout = lastTimeout
		}
		if got, err := ask(dial, server, query, timeout); err == nil {
			if reply = got; got.Rcode != dns.RcodeServerFailure && got.Rcode != dns.RcodeRefused {
				break
			}
		}
	}
	return reply
}

func refusal(query *dns.Msg, code int) *dns.Msg {
	reply := new(dns.Msg).SetRcode(query, code)
	reply.RecursionAvailable = true
	return reply
}

func (r *Resolver) servers() (list []netip.AddrPort) {
	if len(r.upstream) > 0 {
		return r.upstream
	}
	conf, err := dns.ClientConfigFromFile(hostResolvConf)
	if err != nil {
		return nil
	}
	for _, s := range conf.Servers {
		if addr, err := netip.ParseAddr(s); err == nil {
			list = append(list, netip.AddrPortFrom(addr, 53))
		}
	}
	return list
}

func ask(dial serverDialer, server netip.AddrPort, query *dns.Msg, timeout time.Duration) (*dns.Msg, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	conn, err := dial(ctx, server)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	reply, _, err := (&dns.Client{Timeout: timeout}).ExchangeWithConnContext(ctx, query, &dns.Conn{Conn: conn})
	if err != nil && reply != nil && reply.Truncated && reply.Id == query.Id { // It may be cut within a record. The client asks again by TCP.
		return &dns.Msg{MsgHdr: reply.MsgHdr, Question: query.Question}, nil
	}
	return reply, err
}
