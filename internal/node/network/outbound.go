package network

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// linkTable holds the rules of one actor. It is apart from the worker's, so that a restart, which replaces those, opens no gap.
func linkTable(slot int) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyINet, Name: linkName(slot)}
}

// unchecked is the group of a link that is restricted, and so the source that the worker's rules give to its packets.
// Like spoiled it is a multicast address. Only the link's own table replaces it, so nothing passes without that.
func unchecked(slot int) netip.Addr {
	addr := slotAddr(slot).As4()
	addr[0] = spoiled.As4()[0]
	return netip.AddrFrom4(addr)
}

// Restrict refuses all that the actor sends outside the ranges, and with none its DNS queries too.
// The worker's own rules still hold within them. Call it before Open.
func (l *Link) Restrict(allow []netip.Prefix) error {
	n, r := l.node, restriction{l.Index, allow}
	n.restricting.Lock()
	defer n.restricting.Unlock()
	n.restricted[l.slot] = r
	l.restricted.Store(true)
	if err := Enter(n.ns, func() error { return r.install(l.slot) }); err != nil {
		return fmt.Errorf("restrict outbound traffic: %w", err)
	}
	return nil
}

// A restriction is what the actor behind the link with that index may reach.
type restriction struct {
	link  int
	allow []netip.Prefix
}

// install replaces a slot's table in the calling thread's namespace at once.
func (r restriction) install(slot int) error {
	conn, t := new(nftables.Conn), linkTable(slot)
	conn.DelTable(conn.AddTable(t))
	conn.AddTable(t)
	// It comes after the link's group has become the source. That is replaced only once a packet's fate is known,
	// so one that meets no rule goes nowhere. A refusal needs the link's address to find its way back.
	outbound := conn.AddChain(&nftables.Chain{
		Table: t, Name: "outbound", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: new(*nftables.ChainPriorityRaw + 1),
	})
	allowed := conn.AddChain(&nftables.Chain{Table: t, Name: "allowed"})
	fromLink := slices.Concat(matchMeta(expr.MetaKeyIIF, binary.NativeEndian.AppendUint32(nil, uint32(r.link))...), matchMeta(expr.MetaKeyNFPROTO, unix.NFPROTO_IPV4))
	rule := func(chain *nftables.Chain, parts ...exprs) {
		conn.AddRule(&nftables.Rule{Table: t, Chain: chain, Exprs: slices.Concat(fromLink, slices.Concat(parts...))})
	}
	checked := slices.Concat(exprs{&expr.Immediate{Register: 1, Data: slotAddr(slot).AsSlice()}}, setAddr(Source))
	rule(allowed, MatchAddr(Source, netip.PrefixFrom(unchecked(slot), 32)), checked)
	if len(r.allow) > 0 {
		for _, p := range append(slices.Clone(r.allow), netip.PrefixFrom(gateway, 32)) {
			rule(outbound, MatchAddr(Destination, p), exprs{&expr.Verdict{Kind: expr.VerdictGoto, Chain: allowed.Name}})
		}
	}
	rule(outbound, matchProto(unix.IPPROTO_TCP), checked, exprs{&expr.Reject{Type: unix.NFT_REJECT_TCP_RST}})
	rule(outbound, checked, exprs{&expr.Reject{Type: unix.NFT_REJECT_ICMPX_UNREACH, Code: unix.NFT_REJECT_ICMPX_ADMIN_PROHIBITED}})
	return conn.Flush()
}

// unrestrict removes the rules of a link that is gone.
func (n *Node) unrestrict(slot int) error {
	n.restricting.Lock()
	defer n.restricting.Unlock()
	if _, was := n.restricted[slot]; !was {
		return nil
	}
	delete(n.restricted, slot)
	return Enter(n.ns, func() error {
		conn := new(nftables.Conn)
		conn.DelTable(conn.AddTable(linkTable(slot)))
		return conn.Flush()
	})
}
