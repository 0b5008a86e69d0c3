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

	"github.com/stet-run/stet/internal/engine/tracee"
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
	ready, err := events(fd)
	if err != nil {
		return err
	}
	u.ShutRead = ready&unix.POLLRDHUP != 0
	if u.ShutWrite, err = c.udpShutWrite(fd, u); err != nil {
		return err
	}
	if _, corked := u.option(unix.SOL_UDP, unix.UDP_CORK); corked {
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
	if ready&unix.POLLERR != 0 {
		// A peek would take the error. The only one that loopback gives can be had again.
		_, queued := u.option(unix.SOL_IP, unix.IP_RECVERR)
		if ready&unix.POLLIN != 0 || queued || !u.Remote.IsValid() {
			return busy("error pending at UDP socket %v", u.Local)
		}
		u.Failed = true
		return nil
	}
	if ready&unix.POLLIN == 0 {
		return nil
	}
	if a := u.Local.Addr(); !a.IsUnspecified() && !a.IsLoopback() && !a.IsGlobalUnicast() {
		return busy("unread datagrams at %v, which is not a unicast address", u.Local)
	}
	// Datagrams from outside may keep coming, so read no more than the buffer can hold.
	pieces, err := c.peekDatagrams(fd, &u.Common, u.ReceiveBuffer+math.MaxUint16)
	if q := newQueueReader(); q != nil && errors.Is(err, tracee.ErrBusy) {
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
		pieces = append(pieces, piece{data: q.payload(skb), from: encodeInet(familyOf(from), netip.AddrPortFrom(from, port))})
	}
	return pieces, q.Err
}

// restoreUDP makes the UDP sockets. They may share ports. Of those that match a
// datagram equally the kernel picks the last bound, so each is filled at once.
func (r *Restored) restoreUDP() error {
	order := slices.Clone(r.state.UDP)
	slices.SortStableFunc(order, func(a, b *UDP) int {
		return cmp.Or(
			count(b.Failed)-count(a.Failed), // while nothing is bound to the port that refused
			count(b.Local.Addr().IsUnspecified())-count(a.Local.Addr().IsUnspecified()),
			b.Family-a.Family)
	})
	for _, step := range []func(*UDP) error{r.openUDP, r.completeUDP} {
		for _, u := range order {
			if err := step(u); err != nil {
				return fmt.Errorf("UDP socket at %v: %w", u.Local, err)
			}
		}
	}
	return nil
}

func (r *Restored) openUDP(u *UDP) error {
	fd, err := r.create(&u.Common)
	if err != nil {
		return err
	}
	_, shared := u.option(unix.SOL_SOCKET, unix.SO_REUSEPORT)
	err = errors.Join(
		setInt(fd, unix.SO_REUSEADDR, 1), setInt(fd, unix.SO_REUSEPORT, count(shared)),
		setInt(fd, unix.SO_RCVBUFFORCE, roomy))
	if err == nil && bound(u.Local) {
		err = bindAnywhere(fd, u.Family, u.Local)
	}
	if err != nil {
		return err
	}
	// Once connected, the socket takes only its peer's datagrams.
	others := len(u.Queue)
	for others > 0 && u.Queue[others-1].From == u.Remote {
		others--
	}
	if err := u.inject(u.Queue[:others]); err != nil {
		return err
	}
	if u.Remote.IsValid() {
		// Broadcast must be allowed before a connect to its address.
		if err := errors.Join(setInt(fd, unix.SO_BROADCAST, 1),
			putAddress(unix.SYS_CONNECT, fd, encodeInet(u.Family, u.Remote))); err != nil {
			return fmt.Errorf("connect to %v: %w", u.Remote, err)
		}
	}
	if u.Failed && (tuple{u.Local, u.Remote}).inside() {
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
	for _, g := range u.Groups {
		if err := g.join(fd); err != nil {
			return err
		}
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
		if err := d.sendRaw(to); err != nil {
			return fmt.Errorf("requeue datagram from %v: %w", d.From, err)
		}
	}
	return nil
}

func (d Datagram) sendRaw(to netip.AddrPort) error {
	const headerSize, checksumAt = 8, 6
	family := familyOf(to.Addr())
	fd, err := newSocket(kind{family, unix.SOCK_RAW, unix.IPPROTO_UDP})
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if family == unix.AF_INET {
		err = unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TRANSPARENT, 1)
	} else {
		err = errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_TRANSPARENT, 1),
			unix.SetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_CHECKSUM, checksumAt))
	}
	if err != nil {
		return err
	}
	if err := bindInet(fd, family, netip.AddrPortFrom(d.From.Addr(), 0)); err != nil {
		return err
	}
	packet := make([]byte, headerSize, headerSize+len(d.Data))
	binary.BigEndian.PutUint16(packet, d.From.Port())
	binary.BigEndian.PutUint16(packet[2:], to.Port())
	binary.BigEndian.PutUint16(packet[4:], uint16(cap(packet)))
	return send(fd, encodeInet(family, netip.AddrPortFrom(to.Addr(), 0)), append(packet, d.Data...), nil)
}
