package sockets

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/obstacle"
)

func (c *capture) addUDP(fd int, com Common) error {
	t, err := inetAddresses(fd, com.Family)
	if err != nil {
		return err
	}
	u := &UDP{Common: com, Local: t.local, Remote: t.remote}
	c.state.UDP = append(c.state.UDP, u)
	if u.Groups, err = groupsOf(fd, u); err != nil {
		return err
	}
	if u.Automatic, err = automatic(fd); err != nil {
		return err
	}
	ready, err := events(fd)
	if err != nil {
		return err
	}
	u.ShutRead = ready&unix.POLLRDHUP != 0
	if u.ShutWrite, err = c.udpShutWrite(fd, u); err != nil {
		return err
	}
	_, corked := u.option(unix.SOL_UDP, unix.UDP_CORK)
	if q := newQueueReader(); q != nil { // MSG_MORE holds one back too.
		corked = corked || q.Field("udp_sock", q.sock(fd), "pending") != 0
	}
	if corked {
		if unsent, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ); err != nil || unsent > 0 {
			return cmp.Or(err, busy("half-written datagram at %v", u.Local))
		}
	}
	return c.saveDatagrams(fd, u)
}

// udpShutWrite reports whether a socket was shut down for writing, which no call on it tells.
func (c *capture) udpShutWrite(fd int, u *UDP) (bool, error) {
	if q := newQueueReader(); q != nil {
		return q.Number(q.sock(fd)+q.shutdown, 1)&shutWrite != 0, q.Err
	}
	entries, err := c.dumpInet(u.Family, unix.IPPROTO_UDP)
	return slices.ContainsFunc(entries, func(e inetEntry) bool { return e.inode == u.ID && e.shutdown&shutWrite != 0 }), err
}

func (c *capture) saveDatagrams(fd int, u *UDP) error {
	ready, err := events(fd)
	if err != nil {
		return err
	}
	q := newQueueReader()
	if ready&unix.POLLERR != 0 && q != nil {
		if err := c.saveBounces(q, q.sock(fd), u); err != nil {
			return err
		}
	}
	if ready&unix.POLLERR != 0 && len(u.Bounces) == 0 {
		// A peek would take the error. The only one that loopback gives can be had again.
		_, queued := u.option(unix.SOL_IP, unix.IP_RECVERR)
		_, queued6 := u.option(unix.SOL_IPV6, unix.IPV6_RECVERR)
		if ready&unix.POLLIN != 0 || queued || queued6 || !u.Remote.IsValid() {
			return busy("error pending at UDP socket %v", u.Local)
		}
		u.Failed = true
		return nil
	}
	if ready&unix.POLLIN == 0 {
		return nil
	}
	if a := u.Local.Addr(); !a.IsUnspecified() && !a.IsLoopback() && !a.IsGlobalUnicast() && u.device() == 0 {
		return busy("unread datagrams at %v, which is neither a unicast address nor an IPv4 group that the socket has joined", u.Local)
	}
	var pieces []piece
	// A peek could take the error, or give several datagrams as one.
	_, joins := u.option(unix.SOL_UDP, unix.UDP_GRO)
	direct := q != nil && (len(u.Bounces) > 0 || joins)
	if !direct {
		// Datagrams from outside may keep coming, so read no more than the buffer can hold.
		pieces, err = c.peekDatagrams(fd, &u.Common, u.ReceiveBuffer+math.MaxUint16)
	}
	if direct || q != nil && obstacle.In(err) {
		pieces, err = q.datagrams(q.sock(fd))
	}
	for _, p := range pieces {
		u.Queue = append(u.Queue, Datagram{From: decodeInet(p.from), Data: p.data})
		err = cmp.Or(err, c.charge(len(p.data)))
	}
	return err
}

// datagrams reads the two queues of a UDP socket. Only a reader moves datagrams from the second to the first.
func (q *queueReader) datagrams(sock uint64) (pieces []piece, err error) {
	for _, skb := range append(q.packets(sock+q.readerQueue), q.packets(sock+q.receiveQueue)...) {
		head := q.Pointer(skb + q.head)
		ip := q.Bytes(head+q.Number(skb+q.network, 2), 24)
		from := netip.AddrFrom16([16]byte(ip[8:]))
		if ip[0]>>4 == 4 {
			from = netip.AddrFrom4([4]byte(ip[12:]))
		}
		port := binary.BigEndian.Uint16(q.Bytes(head+q.Number(skb+q.udp, 2), 2))
		p := piece{data: q.payload(skb), from: encodeInet(familyOf(from), netip.AddrPortFrom(from, port))}
		for size := int(q.Field("skb_shared_info", head+q.Number(skb+q.end, 4), "gso_size")); size > 0 && len(p.data) > size; p.data = p.data[size:] {
			pieces = append(pieces, piece{data: p.data[:size], from: p.from})
		}
		pieces = append(pieces, p)
	}
	return pieces, q.Err
}

// restoreUDP makes the UDP sockets. They may share ports, and no order of binding steers every datagram to its own.
// So each is filled at once, and is then parked until all are: connected to a peer that sends nothing.
func (r *Restored) restoreUDP() error {
	order, sharers, filled := slices.Clone(r.state.UDP), map[uint16]int{}, map[uint16]bool{}
	for _, u := range order {
		sharers[u.Local.Port()]++
		filled[u.Local.Port()] = filled[u.Local.Port()] || len(u.Queue)+len(u.Bounces) > 0
	}
	slices.SortStableFunc(order, func(a, b *UDP) int {
		return cmp.Or(
			count(b.Failed)-count(a.Failed), // while nothing is bound to the port that refused
			count(b.Local.Addr().IsUnspecified())-count(a.Local.Addr().IsUnspecified()),
			b.Family-a.Family)
	})
	parks := func(u *UDP) bool {
		port := u.Local.Port()
		return !u.Failed && port != 0 && !u.Local.Addr().IsMulticast() && sharers[port] > 1 && filled[port]
	}
	shut := slices.ContainsFunc(order, (*UDP).hearsGroup)
	open := func(u *UDP) error {
		fd, err := r.openUDP(u)
		if err == nil && parks(u) {
			err = cmp.Or(u.inject(u.Queue), u.park(fd))
		} else if err == nil {
			err = u.fill(fd)
		}
		if err == nil && shut { // or it would hear the datagrams for the next member of its group
			err = setFilter(fd, dropAll)
		}
		return err
	}
	release := func(u *UDP) (err error) {
		if shut {
			err = setInt(r.fds[u.ID], unix.SO_DETACH_FILTER, 0)
		}
		if err == nil && parks(u) {
			err = u.unpark(r.fds[u.ID])
		}
		return err
	}
	for _, step := range []func(*UDP) error{open, release, r.completeUDP} {
		for _, u := range order {
			if err := step(u); err != nil {
				return fmt.Errorf("UDP socket at %v: %w", u.Local, err)
			}
		}
	}
	return nil
}

// park leaves alone a socket that has no way to the loopback address, being tied to another device
// or to an address that the actor lacks. No datagram of a restore can reach that one.
func (u *UDP) park(fd int) error {
	const silentPort = 1
	to := u.Local.Addr()
	if to.Zone() == "" {
		to = loopback(to)
	}
	err := putAddress(unix.SYS_CONNECT, fd, encodeInet(u.Family, netip.AddrPortFrom(to, silentPort)))
	if errors.Is(err, unix.ENETUNREACH) || errors.Is(err, unix.EINVAL) {
		return nil
	}
	return err
}

// disconnect also gives up a port that the kernel has chosen. The socket keeps its device.
func (u *UDP) disconnect(fd int) error {
	device := string(u.rawOption(unix.SOL_SOCKET, unix.SO_BINDTODEVICE))
	return cmp.Or(disconnect(fd), unix.SetsockoptString(fd, unix.SOL_SOCKET, unix.SO_BINDTODEVICE, device))
}

func (u *UDP) unpark(fd int) error {
	if err := u.disconnect(fd); err != nil {
		return err
	}
	if now, err := inetAddresses(fd, u.Family); err != nil {
		return err
	} else if now.local.Port() == 0 {
		if err := u.bind(fd); err != nil {
			return err
		}
	}
	return u.connect(fd)
}

// dropAll is a filter of one instruction, which returns zero.
var dropAll = []byte{unix.BPF_RET, 0, 0, 0, 0, 0, 0, 0}

// device returns the interface on which u has joined the IPv4 group that it is bound to, or 0.
func (u *UDP) device() int {
	for _, g := range u.Groups {
		if g.Addr == u.Local.Addr() && g.Addr.Is4() {
			return g.Interface
		}
	}
	return 0
}

// hearsGroup reports whether u is bound to a multicast address, and has datagrams for it.
func (u *UDP) hearsGroup() bool { return u.Local.Addr().IsMulticast() && len(u.Queue) > 0 }

// openUDP makes a socket that is bound, and has its groups and its queue of errors.
func (r *Restored) openUDP(u *UDP) (int, error) {
	fd, err := r.create(&u.Common)
	if err != nil {
		return -1, err
	}
	_, shared := u.option(unix.SOL_SOCKET, unix.SO_REUSEPORT)
	err = errors.Join(
		setInt(fd, unix.SO_REUSEADDR, 1), setInt(fd, unix.SO_REUSEPORT, count(shared)),
		setInt(fd, unix.SO_RCVBUFFORCE, roomy))
	if err == nil && bound(u.Local) {
		err = u.bind(fd)
	}
	for _, g := range u.Groups {
		err = cmp.Or(err, g.join(fd))
	}
	return fd, cmp.Or(err, u.bounce(fd))
}

func (u *UDP) connect(fd int) error {
	if !u.Remote.IsValid() {
		return nil
	}
	// Broadcast must be allowed before a connect to its address.
	if err := errors.Join(setInt(fd, unix.SO_BROADCAST, 1), putAddress(unix.SYS_CONNECT, fd, encodeInet(u.Family, u.Remote))); err != nil {
		return fmt.Errorf("connect to %v: %w", u.Remote, err)
	}
	return nil
}

// fill queues the datagrams of a socket that is not parked, and connects it once only its peer's are left.
func (u *UDP) fill(fd int) error {
	others := len(u.Queue)
	for others > 0 && u.Queue[others-1].From == u.Remote {
		others--
	}
	if err := cmp.Or(u.inject(u.Queue[:others]), u.connect(fd)); err != nil {
		return err
	}
	if u.Failed && len(u.Bounces) == 0 && (tuple{u.Local, u.Remote}).inside() {
		if err := send(fd, nil, nil, nil); err != nil {
			return err
		}
	}
	return u.inject(u.Queue[others:])
}

func (r *Restored) completeUDP(u *UDP) error {
	fd := r.fds[u.ID]
	if err := errors.Join(setInt(fd, unix.SO_REUSEADDR, 0), setInt(fd, unix.SO_BROADCAST, 0)); err != nil {
		return err
	}
	return r.complete(&u.Common)
}

// inject sends datagrams to u over loopback, each from the address that it came from.
func (u *UDP) inject(datagrams []Datagram) error {
	for _, d := range datagrams {
		to := u.Local
		if to.Addr().IsUnspecified() {
			to = netip.AddrPortFrom(loopback(d.From.Addr()), to.Port())
		}
		if err := sendRaw(unix.IPPROTO_UDP, d.From.Addr(), to.Addr(), u.device(), udpPacket(d.From.Port(), to.Port(), d.Data)); err != nil {
			return fmt.Errorf("requeue datagram from %v: %w", d.From, err)
		}
	}
	return nil
}

// sendRaw sends a packet from any address. One for a group arrives through device, and stays on this host.
func sendRaw(protocol int, from, to netip.Addr, device int, packet []byte) error {
	const checksumAt = 6
	family := familyOf(to)
	fd, err := newSocket(kind{family, unix.SOCK_RAW, protocol})
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if family == unix.AF_INET {
		err = errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TRANSPARENT, 1),
			unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_MULTICAST_TTL, 0),
			unix.SetsockoptIPMreqn(fd, unix.SOL_IP, unix.IP_MULTICAST_IF, &unix.IPMreqn{Ifindex: int32(device)}))
	} else {
		err = unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_TRANSPARENT, 1)
		if protocol == unix.IPPROTO_UDP {
			err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_CHECKSUM, checksumAt))
		}
	}
	if err != nil {
		return err
	}
	if err := bindInet(fd, family, netip.AddrPortFrom(from, 0)); err != nil {
		return err
	}
	return send(fd, encodeInet(family, netip.AddrPortFrom(to, 0)), packet, nil)
}
