package sockets

import (
	"cmp"
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Automatic says which parts of a socket's address the kernel has chosen. A disconnect gives those up.
type Automatic struct {
	Address, Port bool `cbor:",omitempty"`
}

func (a *Automatic) hasPort() bool { return a != nil && a.Port }

// automatic returns nil if the kernel cannot be read.
func automatic(fd int) (*Automatic, error) {
	const addressLock, portLock = 4, 8 // SOCK_BINDADDR_LOCK and SOCK_BINDPORT_LOCK
	q := newQueueReader()
	if q == nil {
		return nil, nil
	}
	locks := q.Field("sock", q.sock(fd), "sk_userlocks")
	return &Automatic{Address: locks&addressLock == 0, Port: locks&portLock == 0}, q.Err
}

// withOnlyPort has the kernel choose that port during f. It ignores one that is outside the ephemeral range.
func withOnlyPort(fd int, port uint16, f func() error) error {
	if err := unix.SetsockoptInt(fd, unix.SOL_IP, ipLocalPortRange, int(port)<<16|int(port)); err != nil {
		return err
	}
	return errors.Join(f(), unix.SetsockoptInt(fd, unix.SOL_IP, ipLocalPortRange, 0))
}

// wildcard returns the address of a socket that was given none.
func wildcard(family int) netip.Addr {
	if family == unix.AF_INET {
		return netip.IPv4Unspecified()
	}
	return netip.IPv6Unspecified()
}

// chooses reports whether a connect to remote would give a socket the address local.
func chooses(local netip.Addr, remote netip.AddrPort) bool {
	family := familyOf(remote.Addr())
	fd, err := newSocket(kind{family, unix.SOCK_DGRAM, unix.IPPROTO_UDP})
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	if putAddress(unix.SYS_CONNECT, fd, encodeInet(family, remote)) != nil {
		return false
	}
	t, err := inetAddresses(fd, family)
	return err == nil && t.local.Addr() == local
}

// bindAnywhere binds to an address that the actor need not have, as IP_FREEBIND once allowed.
func bindAnywhere(fd, family int, a netip.AddrPort) error {
	return errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_FREEBIND, 1),
		bindInet(fd, family, a),
		unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_FREEBIND, 0))
}

// bindShared binds a TCP socket so that others can be bound beside it, and leaves it with SO_REUSEADDR.
// The first on a port is bound without that option: the port would remember it, and admit anyone who has it for good.
func bindShared(fd, family int, a netip.AddrPort) error {
	err := bindAnywhere(fd, family, a)
	if err := setInt(fd, unix.SO_REUSEADDR, 1); err != nil {
		return err
	}
	if errors.Is(err, unix.EADDRINUSE) {
		return bindAnywhere(fd, family, a)
	}
	return err
}

// bind gives a UDP socket its address, and leaves to the kernel what that had chosen.
func (u *UDP) bind(fd int) error {
	at := u.Local
	if at.Port() == 0 { // A disconnect has given it up.
		return cmp.Or(bindAnywhere(fd, u.Family, at), u.disconnect(fd))
	}
	if u.Automatic != nil && u.Automatic.Address && u.Remote.IsValid() && chooses(at.Addr(), u.Remote) {
		at = netip.AddrPortFrom(wildcard(u.Family), at.Port())
	}
	if u.Automatic.hasPort() {
		err := withOnlyPort(fd, at.Port(), func() error { return bindAnywhere(fd, u.Family, netip.AddrPortFrom(at.Addr(), 0)) })
		if got, errName := inetAddresses(fd, u.Family); errors.Join(err, errName) == nil && got.local.Port() == at.Port() {
			return nil
		}
		// The actor has narrowed the ephemeral range since.
		if err := u.disconnect(fd); err != nil {
			return err
		}
	}
	return bindAnywhere(fd, u.Family, at)
}
