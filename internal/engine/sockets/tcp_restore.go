package sockets

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// restoreTCP makes the TCP sockets. Each step needs the ports that later ones
// take, and all sockets keep SO_REUSEADDR until the last.
func (r *Restored) restoreTCP() error {
	byPhase, byID, listeners := map[Phase][]*TCP{}, map[uint64]*TCP{}, map[uint16]int{}
	for _, t := range r.tcp {
		byPhase[t.Phase], byID[t.ID] = append(byPhase[t.Phase], t), t
		listeners[t.Local.Port()] += count(t.Phase == Listening)
		t.deviceLast = t.Phase == Ended
		if t.Phase == Ended && t.Remote == t.Local { // It had reached itself. No stand-in can have that port, and a closed socket shows no peer.
			t.Remote = nextPort(t.Remote)
		}
	}
	// A refused socket has given up a port that the kernel chose, so another may hold that.
	slices.SortStableFunc(byPhase[Refused], func(a, b *TCP) int { return count(b.Automatic.hasPort()) - count(a.Automatic.hasPort()) })
	for _, step := range []struct {
		phase Phase
		do    func([]*TCP) error
	}{
		{Refused, each(r.refuse)},
		{Ended, r.withStandIns(r.end)},
		{Widowed, r.withStandIns(r.sendFIN)},
		{Paired, func(all []*TCP) error { return r.pair(all, byID) }},
		{Paired, each(func(t *TCP) error { return r.refillTCP(t, r.fds[t.Peer]) })},
		{Connecting, each(r.connectAgain)},
		{Idle, each(r.bindTCP)},
		{Waiting, each(r.bindTCP)},
		{Listening, each(r.bindTCP)},
		{Listening, each(func(t *TCP) error { return r.listenTCP(t, listeners[t.Local.Port()] > 1) })},
		{Listening, each(r.completeTCP)}, // for the waiting connections to inherit
		{Waiting, func(all []*TCP) error { return r.fillQueues(byPhase[Listening], all) }},
		{Listening, each(func(t *TCP) error { return unix.Listen(r.fds[t.ID], t.Backlog) })},
	} {
		if err := step.do(byPhase[step.phase]); err != nil {
			return err
		}
	}
	return each(r.completeTCP)(slices.DeleteFunc(slices.Clone(r.tcp), func(t *TCP) bool { return t.Phase == Listening || t.Closed }))
}

// each returns a step that does the same to every socket.
func each(do func(*TCP) error) func([]*TCP) error {
	return func(all []*TCP) error {
		for _, t := range all {
			if err := do(t); err != nil {
				return fmt.Errorf("%s TCP socket at %v: %w", t.Phase, t.Local, err)
			}
		}
		return nil
	}
}

// far reports whether one end of t's connection is to have another host's address.
func (t *TCP) far() bool {
	return (t.Phase == Paired || t.Phase == Widowed || t.Phase == Ended) && !t.tuple().inside()
}

func (r *Restored) completeTCP(t *TCP) error {
	fd, com := r.fds[t.ID], t.Common
	if t.Phase == Ended && !t.relayed() { // The program may connect it again.
		if err := setInt(fd, unix.SO_MARK, 0); err != nil {
			return err
		}
	}
	if t.SendBuffer == 0 && !t.relayed() {
		return nil // an outside connection, of which nothing is left to describe
	}
	// The worker's end may have a far host's port, which the actor must still be able to bind.
	if err := errors.Join(setInt(fd, unix.SO_REUSEADDR, count(t.relayed())), setInt(fd, unix.SO_REUSEPORT, 0), noDelay(fd, 0)); err != nil {
		return err
	}
	if t.Urgent != nil {
		if err := setInt(fd, unix.SO_OOBINLINE, 0); err != nil {
			return err
		}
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
	arrived := t.Delivered == len(t.Inbound) || t.Urgent != nil && t.Urgent.Taken
	if arrived && t.Delivered > min(firstWindow, t.ReceiveBuffer/4) {
		return max(t.ReceiveBuffer, 4*t.Delivered)
	}
	return t.ReceiveBuffer
}

func noDelay(fd, on int) error { return unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NODELAY, on) }

// open makes a socket that is bound to t's address. The caller owns it.
func (r *Restored) open(t *TCP) (int, error) {
	create := r.actorSocket
	if t.standIn {
		create = newSocket
	}
	fd, err := create(t.kind())
	if err != nil {
		return -1, err
	}
	err = errors.Join(t.setOptions(fd, true), t.sizeBuffers(fd))
	if t.Marked || t.far() {
		err = errors.Join(err, setInt(fd, unix.SO_MARK, OutsideMark))
	}
	if t.far() && (t.standIn || t.relayed()) {
		err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TRANSPARENT, 1))
	}
	if err == nil && bound(t.Local) {
		err = bindShared(fd, t.Family, t.Local)
	}
	if err != nil {
		unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

// sizeBuffers gives fd t's buffers. That must precede the handshake, which fixes the scale of the window.
func (t *TCP) sizeBuffers(fd int) error {
	if t.ReceiveBuffer == 0 {
		return nil
	}
	return setBuffers(fd, t.SendBuffer, t.receiveRoom(), t.BufferLock)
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

// refillTCP writes t's unread bytes to its peer.
func (r *Restored) refillTCP(t *TCP, peer int) error {
	if len(t.Inbound) == 0 {
		return nil
	}
	if err := errors.Join(setInt(peer, unix.SO_SNDBUFFORCE, roomy), noDelay(peer, 1), await(peer, unix.POLLOUT)); err != nil {
		return err
	}
	if err := sendMarked(peer, t.Inbound, t.Urgent); err != nil {
		return err
	}
	if t.Urgent != nil {
		if err := r.passMark(t); err != nil {
			return err
		}
	}
	if t.Delivered < len(t.Inbound) {
		return nil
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

// selfConnected reports whether t is its own peer, as a client becomes that is given the very port at which it keeps knocking.
func (t *TCP) selfConnected() bool { return t.Phase == Paired && t.Peer == t.ID }

// HasSelfConnected reports whether a TCP socket is connected to itself. s may be nil.
func (s *State) HasSelfConnected() bool {
	return s != nil && slices.ContainsFunc(s.TCP, (*TCP).selfConnected)
}

func (r *Restored) pair(all []*TCP, byID map[uint64]*TCP) error {
	var links []link
	for _, t := range all {
		if t.selfConnected() {
			if err := r.connectAgain(t); err != nil {
				return err
			} else if err := await(r.fds[t.ID], unix.POLLOUT); err != nil {
				return err
			}
		} else if t.Client {
			links = append(links, link{t, byID[t.Peer]})
		}
	}
	return r.connect(links)
}

// withStandIns returns a step that connects each socket to one of ours,
// which writes its unread bytes, does last, and is closed.
func (r *Restored) withStandIns(last func(t *TCP, standIn int) error) func([]*TCP) error {
	return func(all []*TCP) error {
		for len(all) > 0 {
			// Connections that have ended may have had the same addresses.
			var links []link
			var standIns []*TCP
			for taken := map[tuple]bool{}; len(links) < min(len(all), atOnce); {
				t := all[len(links)]
				if taken[t.tuple()] {
					break
				}
				taken[t.tuple()], taken[t.tuple().reverse()] = true, true
				standIn := r.peerOf(t)
				standIn.Phase, standIn.standIn = t.Phase, true
				links, standIns = append(links, linkWith(t, standIn)), append(standIns, standIn)
			}
			if err := r.connect(links); err != nil {
				return err
			}
			for i, standIn := range standIns {
				t, fd := all[i], r.fds[standIn.ID]
				if err := r.refillTCP(t, fd); err != nil {
					return fmt.Errorf("%s TCP socket at %v: %w", t.Phase, t.Local, err)
				}
				if err := last(t, fd); err != nil {
					return fmt.Errorf("%s TCP socket at %v: %w", t.Phase, t.Local, err)
				}
				delete(r.fds, standIn.ID)
				unix.Close(fd)
			}
			all = all[len(links):]
		}
		return nil
	}
}

// sendFIN ends what the stand-in writes, and waits for t to see it.
func (r *Restored) sendFIN(t *TCP, standIn int) error {
	if err := errors.Join(await(standIn, unix.POLLOUT), unix.Shutdown(standIn, unix.SHUT_WR)); err != nil {
		return err
	}
	return await(r.fds[t.ID], unix.POLLRDHUP)
}

// end resets a connection. After a FIN, and with the error taken, that looks like
// an orderly end, and leaves no TIME_WAIT in the way of the next connection.
func (r *Restored) end(t *TCP, standIn int) error {
	if !t.Failed {
		if err := r.sendFIN(t, standIn); err != nil {
			return err
		}
	}
	if err := disconnect(standIn); err != nil {
		return err
	}
	return r.awaitError(t)
}

// connectAgain begins anew, from this host, a connection that had yet to be made.
func (r *Restored) connectAgain(t *TCP) error {
	if err := r.bindTCP(t); err != nil {
		return err
	}
	return startConnect(r.fds[t.ID], t.Family, t.Remote)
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
	if to == t.Local { // It would reach itself. A closed socket shows no peer.
		to = nextPort(to)
	}
	connect := func() error { return startConnect(fd, t.Family, to) }
	if t.Automatic == nil {
		err = connect()
	} else {
		err = t.bindRefused(fd, to, connect)
	}
	if err != nil {
		return err
	}
	return r.awaitError(t)
}

// bindRefused runs connect so that the socket has its old address afterwards.
func (t *TCP) bindRefused(fd int, to netip.AddrPort, connect func() error) error {
	at := t.Local
	if t.Automatic.Address && chooses(at.Addr(), to) {
		at = netip.AddrPortFrom(wildcard(t.Family), at.Port())
	}
	if t.Automatic.Port {
		at = netip.AddrPortFrom(at.Addr(), 0)
	}
	return withOnlyPort(fd, t.Local.Port(), func() error {
		if !bound(at) {
			return connect()
		}
		return cmp.Or(bindShared(fd, t.Family, at), connect())
	})
}

func nextPort(a netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(a.Addr(), a.Port()%math.MaxUint16+1)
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
		err = errors.Join(setInt(fd, unix.SO_SNDBUFFORCE, roomy), sendMarked(fd, t.Outbound, t.Urgent))
	}
	if t.Closed {
		unix.Close(fd)
		delete(r.fds, t.ID)
	}
	return err
}
