package network

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// linkTable holds the rules of one actor. It is apart from the worker's, so that a restart, which replaces those, opens no gap.
func linkTable(slot int) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyINet, Name: linkName(slot)}
}

// unchecked is the group of a link that is restricted, and so the source that the worker's rules give to its packets.
// Like spoiled it is a multicast address. Only the link's own table replaces it, so nothing passes without that.
// Each restriction has another serial, so nothing passes with a saved copy of an earlier one's table either.
func unchecked(serial int) netip.Addr {
	addr := slotAddr(serial).As4()
	addr[0] = spoiled.As4()[0]
	return netip.AddrFrom4(addr)
}

// Restrict refuses all that the actor sends outside the ranges and the named addresses, and with neither its DNS queries too.
// It reaches no name server at a named address but the worker's. The worker's own rules still hold within them all.
func (l *Link) Restrict(allow []netip.Prefix, named ...netip.Addr) error {
	n, r := l.node, restriction{allow: allow, named: named, relayed: l.relayed.Load(), intercepted: l.node.interceptor != nil}
	n.restricting.Lock()
	defer n.restricting.Unlock()
	err := l.Netlink(func(h *netlink.Handle, _ netlink.Link) error {
		link, err := h.LinkByIndex(l.Index)
		if r.serial = rand.N(slots); err == nil && addrOf(link.Attrs().Group).IsMulticast() {
			r.serial = int(binary.BigEndian.Uint16(addrOf(link.Attrs().Group).AsSlice()[2:])) + 1
		}
		return err
	})
	if err == nil {
		n.restricted[l.slot] = r
		l.unchecked.Store(groupOf(unchecked(r.serial)))
		err = Enter(n.ns, func() error { return n.install(l.slot, r) })
	}
	if err != nil {
		return fmt.Errorf("restrict outbound traffic: %w", err)
	}
	n.dns.release(l.slot)
	n.opening.Lock()
	defer n.opening.Unlock()
	if n.opened[l.slot] {
		return l.openLocked()
	}
	return nil
}

// admit adds to the addresses of the last Restrict, which must have had some.
func (l *Link) admit(addrs []netip.Addr) error {
	n := l.node
	n.restricting.Lock()
	defer n.restricting.Unlock()
	r, known := n.restricted[l.slot]
	if !known {
		return net.ErrClosed
	}
	err := Enter(n.ns, func() error {
		conn := new(nftables.Conn)
		return errors.Join(addAddresses(conn, namedSet(l.slot), addrs), conn.Flush())
	})
	if err == nil {
		r.named = slices.Concat(r.named, addrs)
		slices.SortFunc(r.named, netip.Addr.Compare)
		r.named = slices.Compact(r.named)
		n.restricted[l.slot] = r
	}
	return err
}

func namedSet(slot int) *nftables.Set {
	return &nftables.Set{Table: linkTable(slot), Name: "named", KeyType: nftables.TypeIPAddr}
}

// relaysOnly reports whether an actor may connect to an address only through an egress node.
func (n *Node) relaysOnly(id string, to netip.Addr) bool {
	n.mu.Lock()
	slot := n.links[id]
	n.mu.Unlock()
	n.restricting.Lock()
	defer n.restricting.Unlock()
	r := n.restricted[slot]
	return r.relayed || r.checksSites() && !covers(r.allow, to)
}

// A restriction is what the actor behind a link may reach.
type restriction struct {
	// serial follows that of the link's group before.
	serial int
	allow  []netip.Prefix
	named  []netip.Addr
	// relayed is as in [Link.Guard], and intercepted says that the worker is asked about each connection.
	relayed, intercepted bool
}

// checksSites reports whether connections to the named addresses must pass an egress node, which reads what site they ask for.
func (r restriction) checksSites() bool { return r.intercepted && len(r.named) > 0 }

// install replaces a slot's table in the calling thread's namespace at once.
func (n *Node) install(slot int, r restriction) error {
	conn, t := new(nftables.Conn), linkTable(slot)
	conn.DelTable(conn.AddTable(t))
	conn.AddTable(t)
	// It comes after the link's group has become the source. That is replaced only once a packet's fate is known,
	// so one that meets no rule goes nowhere. A refusal needs the link's address to find its way back.
	outbound := conn.AddChain(&nftables.Chain{
		Table: t, Name: "outbound", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: new(*nftables.ChainPriorityRaw + 1),
	})
	allowed := conn.AddChain(&nftables.Chain{Table: t, Name: "allowed"})
	fromLink := slices.Concat(matchLink(slot), matchMeta(expr.MetaKeyNFPROTO, unix.NFPROTO_IPV4))
	rule := func(chain *nftables.Chain, parts ...exprs) {
		conn.AddRule(&nftables.Rule{Table: t, Chain: chain, Exprs: slices.Concat(fromLink, slices.Concat(parts...))})
	}
	checked := slices.Concat(exprs{&expr.Immediate{Register: 1, Data: slotAddr(slot).AsSlice()}}, setAddr(Source))
	for _, serial := range []int{r.serial, r.serial - 1} { // The group changes after the table.
		rule(allowed, MatchAddr(Source, netip.PrefixFrom(unchecked(serial), 32)), checked)
	}
	if len(r.allow)+len(r.named) > 0 {
		for _, p := range append(slices.Clone(r.allow), netip.PrefixFrom(gateway, 32)) {
			rule(outbound, MatchAddr(Destination, p), exprs{&expr.Verdict{Kind: expr.VerdictGoto, Chain: allowed.Name}})
		}
	}
	if len(r.named) > 0 {
		set := namedSet(slot)
		if err := errors.Join(addSet(conn, set), addAddresses(conn, set, r.named)); err != nil {
			return err
		}
		rule(outbound, matchProto(unix.IPPROTO_TCP), matchTransport(2, 0, 53), checked, rejectTCP)
		rule(outbound, matchProto(unix.IPPROTO_UDP), matchTransport(2, 0, 53), checked, rejectOther)
		if r.checksSites() { // QUIC would name its site unread. Its clients fall back on TCP.
			rule(outbound, matchProto(unix.IPPROTO_UDP), matchTransport(2, binary.BigEndian.AppendUint16(nil, 443)...), checked, rejectOther)
		}
		rule(outbound, matchDestinations(set), exprs{&expr.Verdict{Kind: expr.VerdictGoto, Chain: allowed.Name}})
	}
	rule(outbound, matchProto(unix.IPPROTO_TCP), checked, rejectTCP)
	rule(outbound, checked, rejectOther)
	if r.relayed {
		refuseForwarding(conn, t, fromLink, slotAddr(slot), r.intercepted)
	} else if r.checksSites() {
		refusePassing(conn, t, slotAddr(slot), r.allow)
	}
	return n.commit(conn, t)
}

// matchLink goes by the name, since nft refuses a saved rule for the index of a link that is gone.
func matchLink(slot int) exprs {
	name := make([]byte, unix.IFNAMSIZ)
	copy(name, linkName(slot))
	return matchMeta(expr.MetaKeyIIFNAME, name...)
}

// refuseForwarding lets no packet of a link's leave the host. What the worker relays is addressed to the worker.
func refuseForwarding(conn *nftables.Conn, t *nftables.Table, fromLink exprs, source netip.Addr, intercepted bool) {
	rule := addChain(conn, t, "forward", nftables.ChainTypeFilter, nftables.ChainHookForward, *nftables.ChainPriorityFilter)
	if intercepted {
		rule(fromLink, matchProto(unix.IPPROTO_TCP), matchSYN(), exprs{&expr.Verdict{Kind: expr.VerdictAccept}})
	}
	rule(fromLink, matchProto(unix.IPPROTO_TCP), rejectTCP)
	rule(fromLink, rejectOther)
	// A first packet gets this far only if the next worker intercepts none.
	addChain(conn, t, "leaving", nftables.ChainTypeFilter, nftables.ChainHookPostrouting, *nftables.ChainPriorityNATSource+1)(fromLink, exprs{&expr.Verdict{Kind: expr.VerdictDrop}})
	refusePassing(conn, t, source, nil)
}

// refusePassing has [Attempt.Pass] refuse a link's connections, except to some ranges.
func refusePassing(conn *nftables.Conn, t *nftables.Table, source netip.Addr, except []netip.Prefix) {
	rule := addChain(conn, t, "passed", nftables.ChainTypeFilter, nftables.ChainHookOutput, *nftables.ChainPriorityFilter)
	passed := slices.Concat(matchMark(markPass), matchMeta(expr.MetaKeyNFPROTO, unix.NFPROTO_IPV4), MatchAddr(Source, netip.PrefixFrom(source, 32)))
	for _, p := range except {
		rule(passed, MatchAddr(Destination, p), exprs{&expr.Verdict{Kind: expr.VerdictAccept}})
	}
	rule(passed, matchProto(unix.IPPROTO_TCP), rejectTCP)
}

// unrestrict removes the rules of a link that is gone.
func (n *Node) unrestrict(slot int) error {
	n.restricting.Lock()
	defer n.restricting.Unlock()
	delete(n.restricted, slot)
	if _, has := n.tables[linkName(slot)]; !has {
		return nil
	}
	delete(n.tables, linkName(slot))
	return Enter(n.ns, func() error {
		conn := new(nftables.Conn)
		conn.DelTable(conn.AddTable(linkTable(slot)))
		return conn.Flush()
	})
}
