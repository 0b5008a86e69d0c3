package sockets

import (
	"errors"
	"fmt"
	"math"
	"net/netip"

	"golang.org/x/sys/unix"
)

// restoreTCP makes the TCP sockets. Each step needs the ports that later ones
// take, and all sockets keep SO_REUSEADDR until the last.
func (r *Restored) restoreTCP() error {
	byID, listeners := map[uint64]*TCP{}, map[uint16]int{}
	for _, t := range r.state.TCP {
		byID[t.ID] = t
		listeners[t.Local.Port()] += count(t.Phase == Listening)
	}
	steps := []struct {
		phase Phase
		do    func(*TCP) error
	}{
		{Refused, r.refuse},
		{Ended, r.end},
		{Widowed, r.widow},
		{Paired, func(t *TCP) error { return r.pair(t, byID[t.Peer]) }},
		{Idle, r.bindTCP},
		{Waiting, r.bindTCP},
		{Listening, r.bindTCP},
		{Listening, func(t *TCP) error { return r.listenTCP(t, listeners[t.Local.Port()] > 1) }},
		{Listening, r.completeTCP}, // for the waiting connections to inherit
		{Waiting, r.wait},
		{Listening, func(t *TCP) error { return unix.Listen(r.fds[t.ID], t.Backlog) }},
	}
	for _, step := range steps {
		for _, t := range r.state.TCP {
			if t.Phase != step.phase {
				continue
			}
			if err := step.do(t); err != nil {
				return fmt.Errorf("%s TCP socket at %v: %w", t.Phase, t.Local, err)
			}
		}
	}
	for _, t := range r.state.TCP {
		if t.Phase != Listening && !t.Closed {
			if err := r.completeTCP(t); err != nil {
				return fmt.Errorf("%s TCP socket at %v: %w", t.Phase, t.Local, err)
			}
		}
	}
	return nil
}

func (r *Restored) completeTCP(t *TCP) error {
	if t.SendBuffer == 0 {
		return nil // an outside connection, of which nothing is left to describe
	}
	fd, com := r.fds[t.ID], t.Common
	if err := errors.Join(setInt(fd, unix.SO_REUSEADDR, 0), setInt(fd, unix.SO_REUSEPORT, 0), noDelay(fd, 0)); err != nil {
		return err
	}
	const receiveLocked = 2
	if t.BufferLock&receiveLocked == 0 {
		com.ReceiveBuffer = t.receiveRoom()
	}
	return r.complete(&com)
}

// receiveRoom returns the receive buffer for the refill. If nothing was held
// back for want of room, then nothing may be now, however the kernel counts.
func (t *TCP) receiveRoom() int {
	const firstWindow = 16 << 10 // fits any buffer that has not been shrunk
	if t.Delivered == len(t.Inbound) && t.Delivered > min(firstWindow, t.ReceiveBuffer/4) {
		return max(t.ReceiveBuffer, 4*t.Delivered)
	}
	return t.ReceiveBuffer
}

func noDelay(fd, on int) error { return unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NODELAY, on) }

// open makes a socket that is bound to t's address. A t with no ID stands in for
// a peer that the actor does not hold. The caller owns the socket.
func (r *Restored) open(t *TCP) (int, error) {
	create := r.actorSocket
	if t.ID == 0 {
		create = newSocket
	}
	fd, err := create(t.kind())
	if err != nil {
		return -1, err
	}
	err = errors.Join(t.setOptions(fd, true), setInt(fd, unix.SO_REUSEADDR, 1))
	if err == nil && t.ReceiveBuffer != 0 { // the handshake fixes the scale of the window
		err = setBuffers(fd, t.SendBuffer, t.receiveRoom(), t.BufferLock)
	}
	if err == nil && bound(t.Local) {
		err = bindAnywhere(fd, t.Family, t.Local)
	}
	if err != nil {
		unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

// bindAnywhere binds to an address that the actor need not have, as IP_FREEBIND once allowed.
func bindAnywhere(fd, family int, a netip.AddrPort) error {
	return errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_FREEBIND, 1),
		bindInet(fd, family, a),
		unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_FREEBIND, 0))
}

func (r *Restored) bindTCP(t *TCP) error {
	fd, err := r.open(t)
	if err == nil {
		r.fds[t.ID] = fd
	}
	return err
}

func (r *Restored) listenTCP(t *TCP, shared bool) error {
	_, reuse := t.option(unix.SOL_SOCKET, unix.SO_REUSEPORT)
	if err := setInt(r.fds[t.ID], unix.SO_REUSEPORT, count(reuse || shared)); err != nil {
		return err
	}
	return unix.Listen(r.fds[t.ID], math.MaxInt32)
}

// startConnect connects without waiting. Nothing asks for the outcome again, so
// a connect that the cut interrupted finds it when it is restarted.
func startConnect(fd, family int, to netip.AddrPort) error {
	if err := unix.SetNonblock(fd, true); err != nil {
		return err
	}
	if err := putAddress(unix.SYS_CONNECT, fd, encodeInet(family, to)); err != nil && !errors.Is(err, unix.EINPROGRESS) {
		return fmt.Errorf("connect to %v: %w", to, err)
	}
	return unix.SetNonblock(fd, false)
}

// connect joins two ends through a listener that lasts for just that. It records
// both sockets, a stand-in's under ID 0.
func (r *Restored) connect(client, server *TCP) error {
	listener, err := r.open(server)
	if err != nil {
		return err
	}
	defer unix.Close(listener)
	if err := unix.Listen(listener, 1); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	defer disconnect(listener) //nolint:errcheck // frees the port even if the worker is forking
	at, err := inetAddresses(listener, server.Family)
	if err != nil {
		return err
	}
	if err := r.bindTCP(client); err != nil {
		return err
	}
	if err := startConnect(r.fds[client.ID], client.Family, at.local); err != nil {
		return err
	}
	accept := r.accept
	if server.ID == 0 {
		accept = acceptHere
	}
	fd, err := accept(listener)
	if err == nil {
		r.fds[server.ID] = fd
	}
	return err
}

func acceptHere(listener int) (int, error) {
	if err := await(listener, unix.POLLIN); err != nil {
		return -1, fmt.Errorf("accept: %w", err)
	}
	fd, _, err := unix.Accept4(listener, unix.SOCK_CLOEXEC)
	return fd, err
}

// refillTCP writes t's unread bytes to its peer.
func (r *Restored) refillTCP(t *TCP, peer int) error {
	if len(t.Inbound) == 0 {
		return nil
	}
	if err := errors.Join(setInt(peer, unix.SO_SNDBUFFORCE, roomy), noDelay(peer, 1), await(peer, unix.POLLOUT)); err != nil {
		return err
	}
	if err := send(peer, nil, t.Inbound, nil); err != nil || t.Delivered < len(t.Inbound) {
		return err
	}
	errShort := errors.New("bytes do not arrive")
	return until(errShort, func() error {
		n, err := unix.IoctlGetInt(r.fds[t.ID], unix.SIOCINQ)
		if err == nil && n < t.Delivered {
			return errShort
		}
		return err
	})
}

func (r *Restored) pair(t, peer *TCP) error {
	if !t.Client {
		return nil
	}
	if err := r.connect(t, peer); err != nil {
		return err
	}
	return errors.Join(r.refillTCP(t, r.fds[peer.ID]), r.refillTCP(peer, r.fds[t.ID]))
}

// withStandIn connects t to a socket of ours, which writes t's unread bytes, does last, and is closed.
func (r *Restored) withStandIn(t *TCP, last func(standIn int) error) error {
	far := &TCP{Local: t.Remote}
	if !t.tuple().inside() {
		far.Local = netip.AddrPortFrom(t.Local.Addr(), 0)
	}
	far.Family, far.Type = familyOf(far.Local.Addr()), unix.SOCK_STREAM
	client, server := far, t
	if t.Client {
		client, server = t, far
	}
	if err := r.connect(client, server); err != nil {
		return err
	}
	standIn := r.fds[far.ID]
	delete(r.fds, far.ID)
	defer unix.Close(standIn)
	if err := r.refillTCP(t, standIn); err != nil {
		return err
	}
	return last(standIn)
}

// sendFIN ends what the stand-in writes, and waits for t to see it.
func (r *Restored) sendFIN(t *TCP, standIn int) error {
	if err := errors.Join(await(standIn, unix.POLLOUT), unix.Shutdown(standIn, unix.SHUT_WR)); err != nil {
		return err
	}
	return await(r.fds[t.ID], unix.POLLRDHUP)
}

func (r *Restored) widow(t *TCP) error {
	return r.withStandIn(t, func(standIn int) error { return r.sendFIN(t, standIn) })
}

// end resets a connection. After a FIN, and with the error taken, that looks like
// an orderly end, and leaves no TIME_WAIT in the way of the next connection.
func (r *Restored) end(t *TCP) error {
	return r.withStandIn(t, func(standIn int) error {
		if !t.Failed {
			if err := r.sendFIN(t, standIn); err != nil {
				return err
			}
		}
		if err := disconnect(standIn); err != nil {
			return err
		}
		return r.awaitError(t)
	})
}

// refuse connects to a port at which nothing listens yet.
func (r *Restored) refuse(t *TCP) error {
	fd, err := r.create(&t.Common)
	if err != nil {
		return err
	}
	to := t.Remote
	if !to.Addr().IsLoopback() {
		to = netip.AddrPortFrom(loopback(to.Addr()), to.Port())
	}
	if err := startConnect(fd, t.Family, to); err != nil {
		return err
	}
	return r.awaitError(t)
}

// loopback returns the loopback address of a's family.
func loopback(a netip.Addr) netip.Addr {
	if a.Is4() {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return netip.IPv6Loopback()
}

// awaitError waits for the socket's error, and takes it if the actor had.
func (r *Restored) awaitError(t *TCP) error {
	err := await(r.fds[t.ID], 0)
	if err == nil && !t.Failed {
		_, err = unix.GetsockoptInt(r.fds[t.ID], unix.SOL_SOCKET, unix.SO_ERROR)
	}
	return err
}

// wait puts a client back in its listener's queue.
func (r *Restored) wait(t *TCP) error {
	fd := r.fds[t.ID]
	if err := startConnect(fd, t.Family, t.Remote); err != nil || !t.ShutWrite && !t.ShutRead && !t.Closed && len(t.Outbound) == 0 {
		return err
	}
	err := await(fd, unix.POLLOUT)
	if err == nil && len(t.Outbound) > 0 {
		err = errors.Join(setInt(fd, unix.SO_SNDBUFFORCE, roomy), send(fd, nil, t.Outbound, nil))
	}
	if t.Closed {
		unix.Close(fd)
		delete(r.fds, t.ID)
	}
	return err
}
