package network

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
)

// DialOut opens a TCP connection from the worker, to where an actor may connect and nowhere else.
func (n *Node) DialOut(ctx context.Context, _, address string) (net.Conn, error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, proto, _ string) (net.Conn, error) {
		servers := n.dns.servers()
		if len(servers) == 0 {
			return nil, errors.New("the worker has no name server")
		}
		return DialFrom(ctx, n.ns, proto, servers[rand.N(len(servers))])
	}}
	port, err := resolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return nil, err
	}
	addrs, err := resolver.LookupNetIP(ctx, "ip4", host)
	if err != nil {
		return nil, err
	}
	var own []net.Addr
	if err := Enter(n.ns, func() (err error) { own, err = net.InterfaceAddrs(); return err }); err != nil {
		return nil, err
	}
	for _, addr := range addrs {
		addr = addr.Unmap()
		isOwn := func(a net.Addr) bool { ip, ok := a.(*net.IPNet); return ok && ip.IP.Equal(addr.AsSlice()) }
		if !n.permits(addr) || slices.ContainsFunc(own, isOwn) {
			err = fmt.Errorf("actors may not reach %s, and so neither may a pull: allow it on the workers, or import the image", host)
			continue
		}
		var conn net.Conn
		if conn, err = DialFrom(ctx, n.ns, "tcp", netip.AddrPortFrom(addr, uint16(port))); err == nil {
			return conn, nil
		}
	}
	return nil, err
}
