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
	queryTimeout   = 2 * time.Second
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
}

// ServeDNS answers at addr in the namespace ns by asking the upstream servers,
// in order, from the namespace from. With none given it asks those that
// /etc/resolv.conf names at the time. Addr need not exist yet.
// MaxQueries bounds both queries in flight and open TCP connections. One client can have half.
func ServeDNS(ns *os.File, addr netip.AddrPort, from *os.File, upstream []netip.AddrPort, maxQueries int) (*Resolver, error) {
	r := &Resolver{from: from, upstream: upstream, busy: fair.Places{Total: maxQueries}}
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
	for _, s := range []*dns.Server{{PacketConn: r.udp}, {Listener: fair.Listener(r.tcp, maxQueries, r.owner)}} {
		s.Handler, s.UDPSize = dns.HandlerFunc(r.answer), dns.DefaultMsgSize
		go s.ActivateAndServe() //nolint:errcheck // it returns when Close closes its socket
	}
	return r, nil
}

// serveDNS takes any port if another program has workerPort.
func (n *Node) serveDNS() (r *Resolver, err error) {
	for _, port := range []uint16{workerPort, 0} {
		if r, err = ServeDNS(n.ns, netip.AddrPortFrom(gateway, port), n.ns, n.config.Resolvers, WorkerQueries); !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	return r, err
}

// Close stops answering.
func (r *Resolver) Close() error { return errors.Join(r.udp.Close(), r.tcp.Close()) }

// SetTenant says whose share of the worker's queries the link takes.
func (l *Link) SetTenant(tenant string) { l.node.dns.tenants.Store(slotAddr(l.slot).String(), tenant) }

func (r *Resolver) owner(client net.Addr) fair.Owner {
	o := fair.Lone(fair.Host(client))
	if tenant, known := r.tenants.Load(o.Name); known {
		o.Tenant = tenant.(string)
	}
	return o
}

func (r *Resolver) answer(w dns.ResponseWriter, query *dns.Msg) {
	reply := new(dns.Msg).SetRcode(query, dns.RcodeServerFailure)
	if free := r.busy.TryFor(r.owner(w.RemoteAddr())); free != nil {
		for _, server := range r.servers() {
			if got, err := r.ask(w.LocalAddr().Network(), server, query); err == nil {
				reply = got
				if got.Rcode != dns.RcodeServerFailure && got.Rcode != dns.RcodeRefused {
					break
				}
			}
		}
		free()
	}
	reply.Compress = true
	_ = w.WriteMsg(reply) // the client asks again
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

func (r *Resolver) ask(proto string, server netip.AddrPort, query *dns.Msg) (*dns.Msg, error) {
	ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	conn, err := DialFrom(ctx, r.from, proto, server)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	reply, _, err := new(dns.Client).ExchangeWithConnContext(ctx, query, &dns.Conn{Conn: conn})
	return reply, err
}
