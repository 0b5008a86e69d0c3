package network

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/miekg/dns"
)

// This file keeps actors from the cluster's nodes, and from learning the addresses that they may not reach.

// CloseNodes replaces [Config.Nodes].
func (n *Node) CloseNodes(addrs []netip.Addr) error {
	n.restricting.Lock()
	defer n.restricting.Unlock()
	n.setNodes(addrs)
	return Enter(n.ns, func() error {
		conn, err := connForRanges(len(addrs))
		if err != nil {
			return err
		}
		conn.FlushSet(nodeSet())
		return errors.Join(addAddresses(conn, nodeSet(), *n.nodes.Load()), conn.Flush())
	})
}

func (n *Node) setNodes(addrs []netip.Addr) {
	closed := slices.DeleteFunc(slices.Clone(addrs), func(a netip.Addr) bool {
		return !a.Is4() || slices.Contains(n.config.Allow, netip.PrefixFrom(a, 32))
	})
	slices.SortFunc(closed, netip.Addr.Compare)
	n.nodes.Store(new(slices.Compact(closed)))
}

func nodeSet() *nftables.Set {
	return &nftables.Set{Table: table(), Name: "nodes", KeyType: nftables.TypeIPAddr}
}

// permits is [Config.Permits], and knows the nodes.
func (n *Node) permits(addr netip.Addr) bool {
	_, node := slices.BinarySearchFunc(*n.nodes.Load(), addr, netip.Addr.Compare)
	return !node && n.config.Permits(addr)
}

// hides reports whether actors are not told an address. One that leads to the actor itself tells them nothing.
func (n *Node) hides(addr netip.Addr) bool {
	if addr = addr.Unmap(); !addr.Is4() {
		return addr.IsPrivate() || addr.IsLinkLocalUnicast()
	}
	return !addr.IsLoopback() && !addr.IsUnspecified() && !n.permits(addr)
}

// censor takes from a reply the records that give a hidden address, or its name.
func censor(reply *dns.Msg, hides func(netip.Addr) bool) {
	hidden := func(ip net.IP) bool { addr, ok := netip.AddrFromSlice(ip); return ok && hides(addr) }
	hinted := func(v dns.SVCBKeyValue) bool {
		four, _ := v.(*dns.SVCBIPv4Hint)
		six, _ := v.(*dns.SVCBIPv6Hint)
		return four != nil && slices.ContainsFunc(four.Hint, hidden) || six != nil && slices.ContainsFunc(six.Hint, hidden)
	}
	for _, section := range []*[]dns.RR{&reply.Answer, &reply.Ns, &reply.Extra} {
		*section = slices.DeleteFunc(*section, func(record dns.RR) bool {
			switch r := record.(type) {
			case *dns.A:
				return hidden(r.A)
			case *dns.AAAA:
				return hidden(r.AAAA)
			case *dns.SVCB:
				return slices.ContainsFunc(r.Value, hinted)
			case *dns.HTTPS:
				return slices.ContainsFunc(r.Value, hinted)
			case *dns.PTR:
				ip := net.ParseIP(strings.TrimSuffix(dns.CanonicalName(r.Hdr.Name), ".in-addr.arpa.")).To4()
				slices.Reverse(ip)
				return hidden(ip)
			}
			return false
		})
	}
}
