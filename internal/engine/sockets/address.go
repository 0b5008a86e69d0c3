package sockets

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"strconv"

	"golang.org/x/sys/unix"
)

func familyOf(a netip.Addr) int {
	if a.Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

// withZone notes the interface of an address that needs one.
func withZone(a netip.Addr, index uint32) netip.Addr {
	if index == 0 || !a.IsLinkLocalUnicast() && !a.IsLinkLocalMulticast() {
		return a
	}
	return a.WithZone(strconv.FormatUint(uint64(index), 10))
}

func zoneOf(a netip.Addr) uint32 {
	index, _ := strconv.ParseUint(a.Zone(), 10, 32) // no zone is index 0
	return uint32(index)
}

func decodeInet(b []byte) netip.AddrPort {
	port := binary.BigEndian.Uint16(b[2:])
	if native.Uint16(b) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(b[4:])), port)
	}
	return netip.AddrPortFrom(withZone(netip.AddrFrom16([16]byte(b[8:])).Unmap(), native.Uint32(b[24:])), port)
}

// encodeInet returns the sockaddr for a socket of the family.
func encodeInet(family int, a netip.AddrPort) []byte {
	b := make([]byte, inetAddressSize(family))
	native.PutUint16(b, uint16(family))
	binary.BigEndian.PutUint16(b[2:], a.Port())
	if family == unix.AF_INET {
		copy(b[4:], a.Addr().AsSlice())
		return b
	}
	*(*[16]byte)(b[8:]) = a.Addr().As16()
	native.PutUint32(b[24:], zoneOf(a.Addr()))
	return b
}

func inetAddressSize(family int) int {
	if family == unix.AF_INET {
		return unix.SizeofSockaddrInet4
	}
	return unix.SizeofSockaddrInet6
}

// inetAddresses returns a socket's addresses. The remote one is not valid if there has been none.
func inetAddresses(fd, family int) (tuple, error) {
	local, err := getAddress(unix.SYS_GETSOCKNAME, fd)
	if err != nil {
		return tuple{}, fmt.Errorf("get address: %w", err)
	}
	t := tuple{local: decodeInet(local)}
	// Unlike getpeername, this also answers before and after a connection.
	remote := make([]byte, inetAddressSize(family))
	switch _, err := getOption(fd, unix.SOL_SOCKET, unix.SO_PEERNAME, remote); {
	case err == nil:
		t.remote = decodeInet(remote)
	case !errors.Is(err, unix.ENOTCONN):
		return tuple{}, fmt.Errorf("get peer's address: %w", err)
	}
	return t, nil
}

// Addresses returns those of a TCP socket, also once its connection is over.
func Addresses(fd int) (local, remote netip.AddrPort, _ error) {
	family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err != nil {
		return local, remote, err
	}
	t, err := inetAddresses(fd, family)
	return t.local, t.remote, err
}

func bound(a netip.AddrPort) bool { return a.Port() != 0 || !a.Addr().IsUnspecified() }

func bindInet(fd, family int, a netip.AddrPort) error {
	if err := putAddress(unix.SYS_BIND, fd, encodeInet(family, a)); err != nil {
		return fmt.Errorf("bind %v: %w", a, err)
	}
	return nil
}

// decodeUnix returns the name in a sockaddr_un, or nil.
func decodeUnix(b []byte) []byte {
	if len(b) <= 2 {
		return nil
	}
	if name := b[2:]; abstract(name) {
		return name
	}
	name, _, _ := bytes.Cut(b[2:], []byte{0})
	return name
}

func encodeUnix(name []byte) []byte {
	return append(native.AppendUint16(nil, unix.AF_UNIX), name...)
}

func abstract(name []byte) bool { return len(name) > 0 && name[0] == 0 }

// newSocket makes a socket that only the worker will hold.
func newSocket(k kind) (int, error) {
	fd, err := unix.Socket(k.family, k.typ|unix.SOCK_CLOEXEC, k.protocol)
	if err != nil {
		return -1, fmt.Errorf("create socket: %w", err)
	}
	return fd, nil
}
