package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/sockets"
)

const threadNamespace = "/proc/thread-self/ns/net"

// Enter runs f on a thread in the network namespace ns; nil means the
// caller's. Sockets that f opens stay there. Goroutines that it starts do not.
func Enter(ns *os.File, f func() error) error {
	if ns == nil {
		return f()
	}
	return visit(ns, func(func()) error { return f() })
}

// visit is Enter for an f that may leave early, and so give up its thread.
func visit(ns *os.File, f func(leave func()) error) error {
	return away(func(leave func()) error {
		if err := setns(ns); err != nil {
			return fmt.Errorf("enter network namespace: %w", err)
		}
		return f(leave)
	})
}

// away runs f on a thread whose network namespace it may change, until it calls leave.
func away(f func(leave func()) error) error {
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		home, err := os.Open(threadNamespace)
		if err != nil {
			runtime.UnlockOSThread()
			done <- err
			return
		}
		leave := sync.OnceFunc(func() {
			defer home.Close()
			// A thread that cannot go home stays locked, and so ends with this goroutine.
			if setns(home) == nil {
				runtime.UnlockOSThread()
			}
		})
		err = f(leave)
		leave()
		done <- err
	}()
	return <-done
}

func setns(ns *os.File) error {
	raw, err := ns.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = unix.Setns(int(fd), unix.CLONE_NEWNET) })
	return errors.Join(closed, err)
}

// NewNamespace creates a network namespace with its loopback up. It lasts
// while a descriptor, a socket or a process holds it.
func NewNamespace() (ns *os.File, err error) {
	err = away(func(func()) error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}); err != nil {
			return err
		}
		ns, err = os.Open(threadNamespace)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create network namespace: %w", err)
	}
	return ns, nil
}

// Netlink calls f with a handle on the links and routes of ns.
func Netlink(ns *os.File, f func(*netlink.Handle) error) error {
	var h *netlink.Handle
	err := Enter(ns, func() (err error) {
		h, err = netlink.NewHandle(unix.NETLINK_ROUTE)
		return err
	})
	if err != nil {
		return err
	}
	defer h.Close()
	return f(h)
}

// IsOwn reports whether the namespace ns takes an address for its own, or for a broadcast.
func IsOwn(ns *os.File, addr netip.Addr) (own bool, err error) {
	err = Netlink(ns, func(h *netlink.Handle) error {
		routes, err := h.RouteGet(addr.AsSlice())
		if errors.Is(err, unix.ENETUNREACH) {
			return nil
		}
		own = err == nil && routes[0].Type != unix.RTN_UNICAST
		return err
	})
	return own, err
}

// RemoveLink deletes the named link, if it exists.
func RemoveLink(h *netlink.Handle, name string) error {
	link, err := h.LinkByName(name)
	if err == nil {
		err = h.LinkDel(link)
	}
	if isGone(err) {
		return nil
	}
	return err
}

func isGone(err error) bool {
	return errors.As(err, new(netlink.LinkNotFoundError)) || errors.Is(err, unix.ENODEV)
}

// IPNet converts an address and its prefix length for package netlink.
func IPNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}

// DialFrom connects to addr from the namespace ns. Proto is "tcp" or "udp".
func DialFrom(ctx context.Context, ns *os.File, proto string, addr netip.AddrPort) (net.Conn, error) {
	return dial(ctx, ns, proto, addr, func(string, string, syscall.RawConn) error { return nil })
}

// dial needs a thread only to make the socket, and none while it waits.
func dial(ctx context.Context, ns *os.File, proto string, addr netip.AddrPort, prepare func(_, _ string, _ syscall.RawConn) error) (conn net.Conn, err error) {
	if ns == nil {
		return (&net.Dialer{Control: prepare}).DialContext(ctx, proto, addr.String())
	}
	err = visit(ns, func(leave func()) error {
		// With a literal address the dialer opens its socket on the calling thread.
		left := false
		conn, err = (&net.Dialer{Control: func(network, address string, raw syscall.RawConn) error {
			if left { // The dialer tries again if it has connected to itself, and this socket is in another namespace.
				return unix.ECONNREFUSED
			}
			left = true
			leave()
			return prepare(network, address, raw)
		}}).DialContext(ctx, proto, addr.String())
		return err
	})
	return conn, err
}

// Dial connects to a TCP port from inside an actor's namespace. It reaches
// listeners on 127.0.0.1, on ::1 and on the actor's own address.
func Dial(ctx context.Context, netns *os.File, port int) (net.Conn, error) {
	// The mark tells a cut that this end is not the actor's own.
	mark := withOptions(socketOption{unix.SOL_SOCKET, unix.SO_MARK, sockets.OutsideMark}, urgentInline)
	var first error
	for _, addr := range []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback(), Address} {
		conn, err := dialQueued(ctx, netns, netip.AddrPortFrom(addr, uint16(port)), mark)
		if err == nil {
			return conn, nil
		}
		if first == nil {
			first = err
		}
	}
	return nil, first
}

// dialQueued connects again for as long as the listener forgets the connection. No cut could save such a one, and its bytes would wait for minutes.
func dialQueued(ctx context.Context, netns *os.File, to netip.AddrPort, prepare func(_, _ string, _ syscall.RawConn) error) (net.Conn, error) {
	for {
		conn, err := dial(ctx, netns, "tcp", to, prepare)
		if err != nil {
			return nil, err
		}
		var forgotten bool
		_ = Enter(netns, func() (err error) { // In doubt it is used.
			forgotten, err = sockets.Forgotten(to, conn.LocalAddr().(*net.TCPAddr).AddrPort())
			return err
		})
		if !forgotten || !isEstablished(conn.(*net.TCPConn)) { // The program may have reset it already.
			return conn, nil
		}
		reset(conn)
	}
}

func isEstablished(conn *net.TCPConn) (is bool) {
	raw, _ := conn.SyscallConn() // It is open.
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)
		is = err == nil && info.State == unix.BPF_TCP_ESTABLISHED
	})
	return is
}

// A socketOption is an integer for setsockopt.
type socketOption struct{ level, name, value int }

// urgentInline must be set before a connection is made, as the kernel drops an urgent byte that another overtakes.
var urgentInline = socketOption{unix.SOL_SOCKET, unix.SO_OOBINLINE, 1}

// withOptions returns a Control function for a dialer or a listener.
func withOptions(options ...socketOption) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) {
			for _, o := range options {
				err = errors.Join(err, unix.SetsockoptInt(int(fd), o.level, o.name, o.value))
			}
		})
		return errors.Join(closed, err)
	}
}
