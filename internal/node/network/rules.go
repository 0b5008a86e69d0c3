package network

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// Offsets of the addresses in an IPv4 header, for MatchAddr.
const (
	Source      = 12
	Destination = 16
)

type exprs = []expr.Any

func table() *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyINet, Name: "stet"}
}

// installRules replaces the table in the calling thread's namespace at once. It removes the table old, and fails if that is missing.
func (n *Node) installRules(old *nftables.Table) error {
	c, dns, intercept := n.config, n.dns, n.interceptor
	conn, err := connForRanges(len(c.Deny) + len(c.Allow) + len(*n.nodes.Load()))
	if err != nil {
		return err
	}
	t := table()
	addTimeouts(conn)
	conn.DelTable(old)
	conn.AddTable(t)
	conn.DelTable(t)
	conn.AddTable(t)
	chain := func(name string, kind nftables.ChainType, hook *nftables.ChainHook, priority nftables.ChainPriority) func(...exprs) {
		return addChain(conn, t, name, kind, hook, priority)
	}
	var (
		fromActor = matchMeta(expr.MetaKeyIIFNAME, []byte(linkPrefix)...)
		toActor   = matchMeta(expr.MetaKeyOIFNAME, []byte(linkPrefix)...)
		ipv4      = matchMeta(expr.MetaKeyNFPROTO, unix.NFPROTO_IPV4)
		toGateway = slices.Concat(ipv4, MatchAddr(Destination, netip.PrefixFrom(gateway, 32)))
		accept    = exprs{&expr.Verdict{Kind: expr.VerdictAccept}}
		drop      = exprs{&expr.Verdict{Kind: expr.VerdictDrop}}
		refuse    = exprs{&expr.Verdict{Kind: expr.VerdictGoto, Chain: "refuse"}}
		address   = exprs{&expr.Immediate{Register: 1, Data: Address.AsSlice()}}
	)

	// A refusal is an answer, so that a program fails at once and does not wait.
	rule := chain("refuse", "", nil, 0)
	rule(matchProto(unix.IPPROTO_TCP), rejectTCP)
	rule(rejectOther)

	// Before connection tracking, the link's address becomes the source.
	rule = chain("from-actor", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, *nftables.ChainPriorityRaw)
	rule(fromActor, matchMeta(expr.MetaKeyIIFGROUP, 0, 0, 0, 0), drop)
	addGroupAsSource(chain("source", "", nil, 0))
	rule(fromActor, ipv4, exprs{&expr.Verdict{Kind: expr.VerdictGoto, Chain: "source"}})
	rule(fromActor, drop)
	rule(matchMeta(expr.MetaKeyIIFNAME, 'l', 'o', 0), accept)
	rule(toGateway, drop)

	// After it, the actor's address becomes the destination again, also in the
	// header that an ICMP error quotes: path MTU discovery depends on that.
	rule = chain("to-actor", nftables.ChainTypeFilter, nftables.ChainHookPostrouting, *nftables.ChainPriorityNATSource+100)
	// While no worker listens, the kernel refuses queries. A resolver that hears nothing asks again, and reaches the next worker.
	fromGateway := slices.Concat(toActor, ipv4, MatchAddr(Source, netip.PrefixFrom(gateway, 32)))
	rule(fromGateway, matchProto(unix.IPPROTO_ICMP), matchTransport(0, icmpUnreachable, icmpNoPort), drop)
	rule(fromGateway, matchProto(unix.IPPROTO_TCP), matchTransport(0, 0, 53), matchRefusal(), matchConntrack(expr.CtKeySTATUS, confirmed), drop)
	for _, kind := range []byte{icmpUnreachable, icmpTimeExceeded} {
		rule(toActor, matchProto(unix.IPPROTO_ICMP), matchTransport(0, kind), address, exprs{&expr.Payload{
			OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseTransportHeader,
			Offset: icmpHeader + Source, Len: 4, CsumType: expr.CsumTypeInet, CsumOffset: 2,
		}})
	}
	rule(toActor, ipv4, address, setAddr(Destination))

	flows := &nftables.Set{Table: t, Name: "flows", KeyType: nftables.TypeIPAddr, Dynamic: true, Size: 1 << 16}
	if err := addSet(conn, flows); err != nil {
		return err
	}
	crowded := slices.Concat(fromActor, ipv4, matchState(expr.CtStateBitNEW), exprs{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: Source, Len: 4},
		&expr.Dynset{
			SrcRegKey: 1, SetName: flows.Name, SetID: flows.ID, Operation: unix.NFT_DYNSET_OP_ADD,
			Exprs: exprs{&expr.Connlimit{Count: MaxFlows, Flags: expr.NFT_CONNLIMIT_F_INV}},
		},
	})

	redirect := chain("dns", nftables.ChainTypeNAT, nftables.ChainHookPrerouting, *nftables.ChainPriorityNATDest)
	rule = chain("input", nftables.ChainTypeFilter, nftables.ChainHookInput, *nftables.ChainPriorityFilter)
	rule(crowded, refuse)
	ports := map[byte]uint16{unix.IPPROTO_UDP: dns.udpPort, unix.IPPROTO_TCP: dns.tcpPort}
	for _, proto := range []byte{unix.IPPROTO_UDP, unix.IPPROTO_TCP} {
		port := binary.BigEndian.AppendUint16(nil, ports[proto])
		redirect(fromActor, toGateway, matchProto(proto), matchTransport(2, 0, 53),
			exprs{&expr.Immediate{Register: 1, Data: port}, &expr.Redir{RegisterProtoMin: 1}})
		rule(fromActor, toGateway, matchProto(proto), matchTransport(2, port...), accept)
	}
	// An intercepted connection may lead to the port of an earlier worker.
	rule(fromActor, toGateway, matchConntrack(expr.CtKeySTATUS, translatedDestination), accept)
	rule(fromActor, refuse)

	policy, nodes := chain("reach", "", nil, 0), nodeSet()
	if err := errors.Join(addSet(conn, nodes), addAddresses(conn, nodes, *n.nodes.Load())); err != nil {
		return err
	}
	policy(ipv4, matchDestinations(nodes), refuse)
	for _, v := range c.policy() {
		listed, err := addRanges(conn, t, v.name, v.to)
		if err != nil {
			return err
		} else if v.allow {
			policy(ipv4, listed, accept)
		} else {
			policy(ipv4, listed, refuse)
		}
	}
	policy(ipv4, accept)
	rule = chain("forward", nftables.ChainTypeFilter, nftables.ChainHookForward, *nftables.ChainPriorityFilter)
	// Masquerading skips an invalid packet, which would leave with the link's address.
	rule(fromActor, matchState(expr.CtStateBitINVALID), drop)
	rule(crowded, refuse)
	rule(fromActor, matchProto(unix.IPPROTO_TCP), matchSYN(), clampMSS)
	rule(fromActor, exprs{&expr.Verdict{Kind: expr.VerdictGoto, Chain: "reach"}})
	rule(toActor, matchState(expr.CtStateBitESTABLISHED|expr.CtStateBitRELATED), accept)
	rule(toActor, drop)

	rule = chain("outbound", nftables.ChainTypeNAT, nftables.ChainHookPostrouting, *nftables.ChainPriorityNATSource)
	if intercept != nil {
		rule(fromActor, ipv4, matchProto(unix.IPPROTO_TCP), matchSYN(),
			exprs{&expr.Log{Key: 1<<unix.NFTA_LOG_GROUP | 1<<unix.NFTA_LOG_QTHRESHOLD, Group: logGroup, QThreshold: 1}}, drop)
		rule(matchMark(markPass), ipv4, exprs{&expr.Masq{}})
		chain("refused", nftables.ChainTypeFilter, nftables.ChainHookOutput, *nftables.ChainPriorityFilter)(matchMark(markRefuse), refuse)
		chain("intercepted", nftables.ChainTypeNAT, nftables.ChainHookOutput, *nftables.ChainPriorityNATDest)(matchMark(markRelay), ipv4, matchProto(unix.IPPROTO_TCP), exprs{
			&expr.Immediate{Register: 1, Data: gateway.AsSlice()},
			&expr.Immediate{Register: 2, Data: binary.BigEndian.AppendUint16(nil, intercept.port)},
			&expr.NAT{Type: expr.NATTypeDestNAT, Family: unix.NFPROTO_IPV4, RegAddrMin: 1, RegProtoMin: 2},
		})
	}
	rule(fromActor, ipv4, exprs{&expr.Masq{}})
	return n.commit(conn, table(), timeoutTable())
}

// addGroupAsSource adds the rules that write a link's group, which is an address, into the source.
// One rule could, but nft cannot read that back, and would refuse a saved copy of the host's whole ruleset.
func addGroupAsSource(rule func(...exprs)) {
	ipv4 := matchMeta(expr.MetaKeyNFPROTO, unix.NFPROTO_IPV4)
	group := func(mask, want []byte) exprs {
		return exprs{
			&expr.Meta{Key: expr.MetaKeyIIFGROUP, Register: 1},
			&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: mask, Xor: make([]byte, 4)}, &expr.Cmp{Register: 1, Data: want},
		}
	}
	for _, base := range []netip.Addr{slotAddr(0), unchecked(0)} {
		rule(group([]byte{0xff, 0xff, 0, 0}, base.AsSlice()), ipv4, exprs{&expr.Immediate{Register: 1, Data: base.AsSlice()}}, setAddr(Source))
	}
	for i := range 16 {
		bit, others := binary.BigEndian.AppendUint32(nil, 1<<i), binary.BigEndian.AppendUint32(nil, ^uint32(1<<i))
		rule(group(bit, bit), ipv4, exprs{
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: Source, Len: 4},
			&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: others, Xor: bit},
		}, setAddr(Source))
	}
}

// addChain returns a function that adds a rule to a new chain. Hook is nil for one that other rules lead to.
func addChain(conn *nftables.Conn, t *nftables.Table, name string, kind nftables.ChainType, hook *nftables.ChainHook, priority nftables.ChainPriority) func(...exprs) {
	ch := &nftables.Chain{Table: t, Name: name}
	if hook != nil {
		ch.Type, ch.Hooknum, ch.Priority = kind, hook, &priority
	}
	conn.AddChain(ch)
	return func(parts ...exprs) {
		conn.AddRule(&nftables.Rule{Table: t, Chain: ch, Exprs: slices.Concat(parts...)})
	}
}

var (
	rejectTCP   = exprs{&expr.Reject{Type: unix.NFT_REJECT_TCP_RST}}
	rejectOther = exprs{&expr.Reject{Type: unix.NFT_REJECT_ICMPX_UNREACH, Code: unix.NFT_REJECT_ICMPX_ADMIN_PROHIBITED}}
)

// clampMSS lowers the segment size that a SYN offers to what fits the host's route. An actor's own link
// is the same on every host, and a network may drop larger packets without a word.
var clampMSS = exprs{
	&expr.Rt{Register: 1, Key: expr.RtTCPMSS},
	&expr.Byteorder{SourceRegister: 1, DestRegister: 1, Op: expr.ByteorderHton, Len: 2, Size: 2},
	&expr.Exthdr{SourceRegister: 1, Op: expr.ExthdrOpTcpopt, Type: unix.TCP_MAXSEG, Offset: 2, Len: 2},
}

func matchMark(mark uint32) exprs {
	return matchMeta(expr.MetaKeyMARK, binary.NativeEndian.AppendUint32(nil, mark)...)
}

const (
	icmpUnreachable  = 3
	icmpNoPort       = 3
	icmpTimeExceeded = 11
	icmpHeader       = 8
)

// MatchAddr matches IPv4 packets whose Source or Destination lies in p.
func MatchAddr(field uint32, p netip.Prefix) []expr.Any {
	return exprs{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: field, Len: 4},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: IPNet(p).Mask, Xor: make([]byte, 4)},
		&expr.Cmp{Register: 1, Data: p.Masked().Addr().AsSlice()},
	}
}

// matchMeta matches packets whose key starts with the given bytes.
func matchMeta(key expr.MetaKey, want ...byte) exprs {
	return exprs{&expr.Meta{Key: key, Register: 1}, &expr.Cmp{Register: 1, Data: want}}
}

func matchProto(proto byte) exprs { return matchMeta(expr.MetaKeyL4PROTO, proto) }

func matchTransport(offset uint32, want ...byte) exprs {
	return exprs{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: uint32(len(want))},
		&expr.Cmp{Register: 1, Data: want},
	}
}

// The flags of a TCP packet.
const tcpFIN, tcpSYN, tcpRST, tcpACK = 0x1, 0x2, 0x4, 0x10

// matchSYN matches the first packet of a TCP connection.
func matchSYN() exprs { return matchFlags(tcpSYN) }

// matchRefusal matches a reset in answer to that, which has no sequence number.
func matchRefusal() exprs {
	return slices.Concat(matchFlags(tcpRST|tcpACK), matchTransport(4, 0, 0, 0, 0))
}

func matchFlags(want byte) exprs {
	const flags = 13
	return exprs{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: flags, Len: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 1, Mask: []byte{tcpFIN | tcpSYN | tcpRST | tcpACK}, Xor: []byte{0}},
		&expr.Cmp{Register: 1, Data: []byte{want}},
	}
}

// These are IPS_CONFIRMED, which says that the rules have let a connection through, and IPS_DST_NAT. They are bits of its status.
const confirmed, translatedDestination = 1 << 3, 1 << 5

func matchState(states uint32) exprs { return matchConntrack(expr.CtKeySTATE, states) }

// matchConntrack matches packets whose connection has any of the bits.
func matchConntrack(key expr.CtKey, bits uint32) exprs {
	return exprs{
		&expr.Ct{Key: key, Register: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 4, Mask: binary.NativeEndian.AppendUint32(nil, bits), Xor: make([]byte, 4)},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: make([]byte, 4)},
	}
}

// setAddr writes register 1 to an address field and mends the checksums.
func setAddr(field uint32) exprs {
	return exprs{&expr.Payload{
		OperationType: expr.PayloadWrite, SourceRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: field, Len: 4,
		CsumType: expr.CsumTypeInet, CsumOffset: 10, CsumFlags: unix.NFT_PAYLOAD_L4CSUM_PSEUDOHDR,
	}}
}
