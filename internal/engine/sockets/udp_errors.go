package sockets

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// With IP_RECVERR, the ICMP errors for a socket wait in a queue of their own, which no call can peek at.
// They are read from the kernel's memory, and a restore sends the socket the same messages again.

const udpHeaderSize = 8

// saveBounces saves u's queue of errors, and whether an error is pending besides.
func (c *capture) saveBounces(q *queueReader, sock uint64, u *UDP) error {
	s := q.Struct("sock", sock)
	for _, skb := range q.packets(s.At("sk_error_queue")) {
		e := q.Struct("sock_exterr_skb", skb+q.control)
		header := q.Pointer(skb+q.head) + q.Number(skb+q.network, 2)
		var fromAt, size uint64
		switch e.Number("ee.ee_origin") {
		case unix.SO_EE_ORIGIN_ICMP:
			fromAt, size = 12, 4
		case unix.SO_EE_ORIGIN_ICMP6:
			fromAt, size = 8, 16
		default:
			return cmp.Or(q.Err, busy("unread timestamps or local errors at UDP socket %v", u.Local))
		}
		from, _ := netip.AddrFromSlice(q.Bytes(header+fromAt, int(size)))
		to, _ := netip.AddrFromSlice(q.Bytes(header+e.Number("addr_offset"), int(size)))
		b := Bounce{
			Type: uint8(e.Number("ee.ee_type")), Code: uint8(e.Number("ee.ee_code")), Info: uint32(e.Number("ee.ee_info")),
			From: from, To: netip.AddrPortFrom(to, binary.BigEndian.Uint16(e.Bytes("port"))), Data: q.payload(skb),
		}
		if err := c.charge(len(b.Data)); err != nil {
			return err
		}
		u.Bounces = append(u.Bounces, b)
	}
	u.Failed = len(u.Bounces) > 0 && s.Number("sk_err") != 0
	return q.Err
}

// bounce refills the queue of errors of a socket that is bound and not yet connected.
func (u *UDP) bounce(fd int) error {
	if len(u.Bounces) == 0 {
		return nil
	}
	for _, o := range []optionName{{unix.SOL_IP, unix.IP_RECVERR}, {unix.SOL_IPV6, unix.IPV6_RECVERR}} {
		if on, set := u.option(o.level, o.name); set {
			if err := unix.SetsockoptInt(fd, o.level, o.name, on); err != nil {
				return err
			}
		}
	}
	for _, b := range u.Bounces {
		local := u.Local.Addr()
		if local.IsUnspecified() {
			local = loopback(b.From)
		}
		protocol, message := b.message(netip.AddrPortFrom(local, u.Local.Port()))
		if err := sendRaw(protocol, b.From, local, 0, message); err != nil {
			return fmt.Errorf("requeue an error from %v: %w", b.From, err)
		}
	}
	if u.Failed {
		return nil
	}
	_, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
	return err
}

// message returns the ICMP message that quotes a datagram from local.
func (b Bounce) message(local netip.AddrPort) (protocol int, m []byte) {
	const hops = 64
	order, datagram := binary.BigEndian, udpPacket(local.Port(), b.To.Port(), b.Data)
	m = order.AppendUint32([]byte{b.Type, b.Code, 0, 0}, b.Info)
	addresses := slices.Concat(local.Addr().AsSlice(), b.To.Addr().AsSlice())
	if b.From.Is6() {
		m = append(order.AppendUint16(append(m, 0x60, 0, 0, 0), uint16(len(datagram))), unix.IPPROTO_UDP, hops)
		return unix.IPPROTO_ICMPV6, slices.Concat(m, addresses, datagram) // The kernel fills in its checksum.
	}
	m = append(order.AppendUint16(append(m, 0x45, 0), uint16(20+len(datagram))), 0, 0, 0, 0, hops, unix.IPPROTO_UDP, 0, 0)
	m = slices.Concat(m, addresses, datagram)
	var sum uint32
	for i, c := range m {
		sum += uint32(c) << (8 - i%2*8)
	}
	for sum>>16 != 0 {
		sum = sum>>16 + sum&0xffff
	}
	order.PutUint16(m[2:], ^uint16(sum))
	return unix.IPPROTO_ICMP, m
}

func udpPacket(from, to uint16, data []byte) []byte {
	packet := make([]byte, udpHeaderSize, udpHeaderSize+len(data))
	binary.BigEndian.PutUint16(packet, from)
	binary.BigEndian.PutUint16(packet[2:], to)
	binary.BigEndian.PutUint16(packet[4:], uint16(cap(packet)))
	return append(packet, data...)
}
