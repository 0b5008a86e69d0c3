package sockets

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/nscall"
)

// No system call shows the bytes in a connection that is not yet accepted, nor those that a
// closed socket has yet to send. The first are read from the kernel's memory if they have all
// arrived. Others mostly come into view in a moment, and are brought out if they do not.

// hiddenPatience is how long hidden bytes may hold up a cut before it goes after them.
const hiddenPatience = 200 * time.Millisecond

// starved reports whether cuts have been failing for that long.
// A move cannot wait.
func (t *Tracker) starved() bool {
	return t.Carry != nil || !t.failingSince.IsZero() && time.Since(t.failingSince) > hiddenPatience
}

// drawIn has a connection receive the bytes that its closed peer holds. No more can
// follow them, so the larger buffer changes nothing else.
func (c *capture) drawIn(t *tcpSocket, peer inetEntry) error {
	const enough = 20 // milliseconds, unless the peer waits to repeat a packet
	before := t.Common
	if err := c.saveOptions(t.fd, &before); err != nil {
		return err
	}
	unread, err := unix.IoctlGetInt(t.fd, unix.SIOCINQ)
	if err != nil {
		return err
	}
	room := max(before.ReceiveBuffer/2, min(4*(unread+peer.out), maxQueued))
	err = errors.Join(setInt(t.fd, unix.SO_RCVBUFFORCE, room), unix.SetsockoptInt(t.fd, unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, room))
	if err == nil {
		_, _, err = c.peekFirst(t.fd, &before, make([]byte, 1)) // any read announces the new window
	}
	if err != nil {
		return err
	}
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(t.fd), Events: unix.POLLRDHUP}}, enough) // The state tells.
	if t.info, err = tcpInfo(t.fd); err == nil && !gotFIN(t.info.State) {
		err = c.backlog(t.ID, "closed socket at %v has yet to send up to %d bytes", t.Remote, peer.out-1)
	}
	return err
}

// saveAcceptQueues saves the bytes that waiting clients have written.
func (c *capture) saveAcceptQueues() (err error) {
	waiting := map[uint16][]*tcpSocket{}
	for _, t := range c.tcp {
		if t.Phase != Waiting {
			continue
		}
		waiting[t.Remote.Port()] = append(waiting[t.Remote.Port()], t)
		if t.Listener, err = c.queueOf(t.tuple()); err != nil {
			return err
		}
	}
	for port, clients := range waiting {
		if err := c.saveUnqueued(clients); err != nil {
			return err
		}
		read, err := c.readAcceptQueues(c.listeners[port], clients)
		for _, l := range c.listeners[port] {
			if err == nil && !read {
				err = c.bringOut(l, clients)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readAcceptQueues reads the connections to one port from the kernel's memory. It reports false
// unless that shows all their bytes. Only then are the queues sure to lie still.
func (c *capture) readAcceptQueues(listeners, clients []*tcpSocket) (bool, error) {
	q := newQueueReader()
	if q == nil {
		return false, nil
	}
	left := map[netip.AddrPort]*tcpSocket{}
	for _, t := range clients {
		if left[t.Local] = t; !t.wrote {
			continue
		}
		server, err := c.findTCP(t.tuple().reverse())
		if err != nil || server.state != closeWait && (t.Closed || t.info.Notsent_bytes > 0 || server.in != t.written()) {
			return false, err
		}
	}
	var ordered []*TCP
	for _, l := range listeners {
		for _, server := range q.unaccepted(l.fd) {
			from := q.remote(server, l.Family)
			t := left[from]
			if t == nil {
				continue
			}
			if t.wrote {
				t.Outbound, t.Urgent = q.unreadBytes(server), q.mark(server)
			}
			if err := c.chargeTCP(len(t.Outbound)); err != nil {
				return false, err
			}
			ordered = append(ordered, t.TCP)
			delete(left, from)
		}
	}
	for _, t := range left {
		if t.wrote {
			return false, q.Err
		}
	}
	c.putFirst(ordered)
	return true, q.Err
}

// unaccepted lists the struct sock of each connection in a listener's queue, oldest first.
func (q *queueReader) unaccepted(fd int) (socks []uint64) {
	for r := q.Pointer(q.sock(fd) + q.acceptQueue); r != 0; r = q.Pointer(r + q.nextRequest) {
		socks = append(socks, q.Pointer(r+q.requestSock))
	}
	return socks
}

// remote returns the peer's address of a struct sock.
func (q *queueReader) remote(sock uint64, family int) netip.AddrPort {
	address := netip.AddrFrom4([4]byte(q.Bytes(sock+q.remote4, 4)))
	if family == unix.AF_INET6 {
		address = netip.AddrFrom16([16]byte(q.Bytes(sock+q.remote6, 16))).Unmap()
	}
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(q.Bytes(sock+q.remotePort, 2)))
}

// unreadBytes returns the receive queue of a TCP socket. A packet may repeat the end of the one before.
func (q *queueReader) unreadBytes(sock uint64) (data []byte) {
	first := uint32(q.Number(sock+q.unread, 4))
	for _, skb := range q.packets(sock + q.receiveQueue) {
		payload := q.payload(skb)
		repeated := int(first + uint32(len(data)) - uint32(q.Number(skb+q.control+q.sequence, 4)))
		if repeated > len(payload) {
			q.Err = cmp.Or(q.Err, busy("a gap in a connection that is not yet accepted"))
			return nil
		}
		data = append(data, payload[repeated:]...)
	}
	return data
}

// putFirst has a restore connect these clients first, and in this order.
func (c *capture) putFirst(ordered []*TCP) {
	first := map[*TCP]bool{}
	for _, t := range ordered {
		first[t] = true
	}
	c.state.TCP = append(ordered, slices.DeleteFunc(c.state.TCP, func(t *TCP) bool { return first[t] })...)
}

// bringOut saves the bytes of a listener's clients by taking them out and putting them back.
func (c *capture) bringOut(l *tcpSocket, clients []*tcpSocket) error {
	var queue []*tcpSocket
	hidden, stale, complete := 0, c.starved(), l.Filter == nil
	for _, t := range clients {
		if !l.takes(t.Remote) {
			continue
		}
		if t.queued {
			// A filter or a slow pace could keep a client from getting back in.
			_, paced := t.option(unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
			queue, complete = append(queue, t), complete && t.Filter == nil && !paced
		}
		if t.wrote {
			hidden += t.written()
			stale = stale || !t.Closed && time.Duration(t.age())*time.Millisecond > hiddenPatience
			complete = complete && t.queued && !slices.ContainsFunc(c.listeners[l.Local.Port()], func(o *tcpSocket) bool { return o != l && o.takes(t.Remote) })
		}
	}
	if hidden == 0 {
		return nil
	}
	now, err := tcpInfo(l.fd)
	if err != nil {
		return err
	}
	// Only a client in the actor can be put back in the queue.
	if !stale || !complete || int(now.Unacked) != len(queue) || len(queue) >= nscall.MaxFDs {
		return c.backlog(l.ID, "unread bytes in a connection that %v has yet to accept", l.Local)
	}
	if err := c.chargeTCP(hidden); err != nil {
		return err
	}
	return c.requeue(l, queue)
}

// written returns about how many bytes a waiting client has written.
func (t *tcpSocket) written() int {
	return int(t.info.Bytes_sent-t.info.Bytes_retrans) + int(t.info.Notsent_bytes)
}

// requeue has the keeper turn a listener's queue over, and saves what it found.
func (c *capture) requeue(l *tcpSocket, queue []*tcpSocket) error {
	sockets, fds := []*TCP{l.TCP}, []int{l.fd}
	for _, t := range queue {
		fd := t.fd
		if t.Closed {
			var err error
			if fd, err = newSocket(t.kind()); err != nil {
				return err
			}
			defer unix.Close(fd)
		}
		sockets, fds = append(sockets, t.TCP), append(fds, fd)
	}
	turns, err := requeueJob.Run(c.shield, sockets, fds...)
	if err != nil {
		return fmt.Errorf("read the connections that %v has yet to accept: %w", l.Local, err)
	}
	var ordered []*TCP
	for _, turn := range turns {
		sockets[turn.Client].Outbound, sockets[turn.Client].Urgent = turn.Data, turn.Urgent
		ordered = append(ordered, sockets[turn.Client])
	}
	c.putFirst(ordered)
	return nil
}

// A turn is one connection of an accept queue.
type turn struct {
	Client int // an index into the job's sockets
	Data   []byte
	Urgent *Mark
}

// requeueJob takes a listener and every client in its queue, with a new socket for each
// that is closed. It accepts and reads each connection, and has the same client socket
// connect from the same port and write the same bytes again. So the queue ends as it began.
var requeueJob = nscall.NewJob("accept queue", func(sockets []*TCP, fds []int) (turns []turn, err error) {
	// A client that has just arrived must not take the place of one that is on its way back.
	if err := unix.Listen(fds[0], math.MaxInt32); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, unix.Listen(fds[0], sockets[0].Backlog)) }()
	for range sockets[1:] {
		next, err := takeTurn(sockets, fds)
		if err != nil {
			return nil, err
		}
		turns = append(turns, next)
	}
	return turns, nil
})

func takeTurn(sockets []*TCP, fds []int) (next turn, err error) {
	if err := await(fds[0], unix.POLLIN); err != nil {
		return next, err
	}
	server, _, err := unix.Accept4(fds[0], unix.SOCK_CLOEXEC)
	if err != nil {
		return next, err
	}
	defer unix.Close(server)
	at, err := inetAddresses(server, sockets[0].Family)
	next.Client = slices.IndexFunc(sockets, func(t *TCP) bool { return t.tuple() == at.reverse() })
	if err != nil || next.Client < 1 {
		return next, errors.Join(errors.New("a stranger was in the queue"), err)
	}
	t, client := sockets[next.Client], fds[next.Client]
	// The end of the stream pushes out all that the client holds back, and shows where its bytes end.
	if !t.Closed && !t.ShutWrite {
		err = unix.Shutdown(client, unix.SHUT_WR)
	}
	// Whatever fails from here on, what was taken goes back.
	err = errors.Join(err, next.read(server), disconnect(server))
	return next, errors.Join(err, t.reconnect(client), t.rewrite(client, next))
}

func (t *turn) read(fd int) error {
	if err := errors.Join(setInt(fd, unix.SO_OOBINLINE, 1), setInt(fd, unix.SO_RCVLOWAT, 1), noDelay(fd, 1)); err != nil {
		return err
	}
	for buf := make([]byte, 64<<10); ; {
		if err := await(fd, unix.POLLIN); err != nil {
			return err
		}
		if mark, _ := unix.IoctlGetInt(fd, unix.SIOCATMARK); mark != 0 {
			t.Urgent = &Mark{At: len(t.Data)}
		}
		n, _, err := unix.Recvfrom(fd, buf, unix.MSG_DONTWAIT)
		if err != nil || n == 0 {
			return err
		}
		t.Data = append(t.Data, buf[:n]...)
	}
}

// reconnect gives a client a new connection between the same addresses.
func (t *TCP) reconnect(fd int) error {
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	reuse, _ := t.option(unix.SOL_SOCKET, unix.SO_REUSEADDR)
	repair := func(mode int) error { return unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_REPAIR, mode) }
	// Repair mode binds even to a port that others share. A socket that chose its port still has it.
	err = errors.Join(err, disconnect(fd), repair(unix.TCP_REPAIR_ON))
	if e := bindInet(fd, t.Family, t.Local); !errors.Is(e, unix.EINVAL) {
		err = errors.Join(err, e)
	}
	return errors.Join(err, repair(unix.TCP_REPAIR_OFF_NO_WP), setInt(fd, unix.SO_REUSEADDR, reuse),
		startConnect(fd, t.Family, t.Remote), unix.SetNonblock(fd, flags&unix.O_NONBLOCK != 0))
}

// rewrite writes a client's bytes again, and ends its stream if it had.
func (t *TCP) rewrite(fd int, bytes turn) error {
	lowWater, _ := t.option(unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT)
	err := errors.Join(setInt(fd, unix.SO_SNDBUFFORCE, roomy),
		unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, roomy), await(fd, unix.POLLOUT))
	err = errors.Join(err, sendMarked(fd, bytes.Data, bytes.Urgent), unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, lowWater))
	if t.ShutWrite || t.Closed {
		err = errors.Join(err, unix.Shutdown(fd, unix.SHUT_WR))
	}
	if t.ShutRead {
		err = errors.Join(err, unix.Shutdown(fd, unix.SHUT_RD))
	}
	if t.Closed {
		return err
	}
	return errors.Join(err, setBuffers(fd, t.SendBuffer, t.ReceiveBuffer, t.BufferLock))
}
