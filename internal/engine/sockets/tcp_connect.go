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

// atOnce is how many sockets init makes or accepts in one stop.
const atOnce = 250

// A link is the two ends of a connection that a restore makes.
type link struct{ client, server *TCP }

// linkWith returns the link between t and its peer.
func linkWith(t, peer *TCP) link {
	if t.Client {
		return link{t, peer}
	}
	return link{peer, t}
}

// peerOf describes a new socket for the other end of t's connection.
func (r *Restored) peerOf(t *TCP) *TCP {
	r.lastID++
	return &TCP{
		Common: Common{ID: r.lastID, Family: familyOf(t.Remote.Addr()), Type: unix.SOCK_STREAM, Protocol: unix.IPPROTO_TCP},
		Local:  t.Remote, Remote: t.Local, Client: !t.Client,
	}
}

// connect makes the connections, and records their sockets. Those to one address share a listener
// that lasts for just that: a listener for each would look through all the earlier ones' ports.
func (r *Restored) connect(links []link) error {
	type door struct {
		at              netip.AddrPort
		family, v6only  int
		device          string
		marked, standIn bool
	}
	var doors []door
	byDoor := map[door][]link{}
	for _, l := range links {
		s := l.server
		d := door{at: s.Local, family: s.Family, marked: s.Marked, standIn: s.standIn}
		d.v6only, _ = s.option(unix.SOL_IPV6, unix.IPV6_V6ONLY)
		d.device = string(s.rawOption(unix.SOL_SOCKET, unix.SO_BINDTODEVICE))
		if byDoor[d] = append(byDoor[d], l); len(byDoor[d]) == 1 {
			doors = append(doors, d)
		}
	}
	for _, d := range doors {
		if err := r.connectTo(byDoor[d]); err != nil {
			return fmt.Errorf("connect TCP sockets at %v: %w", d.at, err)
		}
	}
	return nil
}

func (r *Restored) connectTo(links []link) error {
	listener, err := r.open(links[0].server)
	if err != nil {
		return err
	}
	defer unix.Close(listener)
	if err := errors.Join(unix.SetNonblock(listener, true), unix.Listen(listener, math.MaxInt32)); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	defer disconnect(listener) //nolint:errcheck // frees the port even if the worker is forking
	for batch := range slices.Chunk(links, atOnce) {
		servers := map[netip.AddrPort]*TCP{}
		for _, l := range batch {
			servers[l.client.Local] = l.server
			// The accepted socket inherits the buffers, and the handshake fixes the scale of its window.
			if err := cmp.Or(l.server.sizeBuffers(listener), r.bindTCP(l.client)); err != nil {
				return err
			}
			fd := r.fds[l.client.ID]
			if err := startConnect(fd, l.client.Family, l.server.Local); err != nil {
				return err
			}
			if err := awaitQueue(listener, len(servers)); err != nil {
				return err
			}
		}
		accept := r.accept
		if links[0].server.standIn {
			accept = acceptHere
		}
		fds, err := accept(listener, len(batch))
		for _, fd := range fds {
			at, errName := inetAddresses(fd, links[0].server.Family)
			if server := servers[at.remote]; server != nil {
				r.fds[server.ID] = fd
			} else {
				unix.Close(fd)
				err = cmp.Or(err, errName, fmt.Errorf("a stranger connected from %v", at.remote))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitQueue waits until a listener has n connections to accept.
func awaitQueue(listener, n int) error {
	errLate := errors.New("a connection does not arrive")
	return until(errLate, func() error {
		info, err := tcpInfo(listener)
		if err == nil && int(info.Unacked) < n {
			return errLate
		}
		return err
	})
}

// acceptHere is like Restored.accept, with the worker's credentials.
func acceptHere(listener, n int) (fds []int, err error) {
	for range n {
		fd, _, err := unix.Accept4(listener, unix.SOCK_CLOEXEC)
		if err != nil {
			return fds, fmt.Errorf("accept: %w", err)
		}
		fds = append(fds, fd)
	}
	return fds, nil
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
