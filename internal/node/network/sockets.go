package network

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A tcpSocket is one as the kernel describes it. Its info is nil if it is only a request or in TIME-WAIT.
type tcpSocket struct {
	*netlink.Socket
	info *netlink.TCPInfo
}

// visitTCP calls visit, in an actor's namespace, for each TCP socket there.
func visitTCP(netns *os.File, visit func(s tcpSocket, local, remote netip.AddrPort)) error {
	end := func(ip net.IP, port uint16) netip.AddrPort {
		addr, _ := netip.AddrFromSlice(ip)
		return netip.AddrPortFrom(addr.Unmap(), port)
	}
	return Enter(netns, func() error {
		for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
			all, err := netlink.SocketDiagTCPInfo(family)
			if err != nil {
				return err
			}
			for _, found := range all {
				s := tcpSocket{found.InetDiagMsg, found.TCPInfo}
				visit(s, end(s.ID.Source, s.ID.SourcePort), end(s.ID.Destination, s.ID.DestinationPort))
			}
		}
		return nil
	})
}

func leadsOut(local, remote netip.AddrPort) bool {
	return local.Addr() == Address && remote.Addr() != Address && remote.Port() != 0
}

// A Closed is a socket that no process has. Both its counts take the end of a stream for one byte.
type Closed struct {
	Queued   uint32
	Received uint64
}

// Queued returns how much a peer outside the actor has yet to acknowledge of the TCP sockets in an actor's namespace. Relayed are the
// addresses of the worker's own sockets there, which count as outside. Closing has the sockets that have been closed, by their local
// and far ends. Open has those of the others that lead to relayed, by that address.
func Queued(netns *os.File, relayed ...netip.AddrPort) (closing map[[2]netip.AddrPort]Closed, open map[netip.AddrPort]uint32, _ error) {
	closing, open = map[[2]netip.AddrPort]Closed{}, map[netip.AddrPort]uint32{}
	return closing, open, visitTCP(netns, func(s tcpSocket, local, remote netip.AddrPort) {
		switch {
		case s.WQueue == 0 || s.info == nil:
		case s.INode == 0 && (leadsOut(local, remote) || slices.Contains(relayed, remote)):
			closing[[2]netip.AddrPort{local, remote}] = Closed{s.WQueue, s.info.Bytes_received}
		case slices.Contains(relayed, remote):
			open[remote] = s.WQueue
		}
	})
}

// Unsent returns the far ends of the sockets that are closing, as in [Queued].
func Unsent(netns *os.File) (remotes []netip.AddrPort, err error) {
	closing, _, err := Queued(netns)
	for ends := range closing {
		remotes = append(remotes, ends[1])
	}
	return remotes, err
}

// TimedOut returns how many TCP sockets in an actor's namespace have given up a peer that did not answer.
func TimedOut(netns *os.File) (count uint64, err error) {
	var text []byte
	if err := Enter(netns, func() (err error) { text, err = os.ReadFile("/proc/thread-self/net/netstat"); return err }); err != nil {
		return 0, err
	}
	names, rest, _ := strings.Cut(string(text), "\n")
	at, values := slices.Index(strings.Fields(names), "TCPAbortOnTimeout"), strings.Fields(rest)
	if at < 0 || at >= len(values) {
		return 0, errors.New("the kernel does not count the sockets that time out")
	}
	return strconv.ParseUint(values[at], 10, 64)
}

// Held reports whether a process has the TCP socket at those addresses in an actor's namespace.
func Held(netns *os.File, local, remote netip.AddrPort) (held bool, err error) {
	err = visitTCP(netns, func(s tcpSocket, l, r netip.AddrPort) { held = held || l == local && r == remote && s.INode != 0 })
	return held, err
}

// ResetOutward resets the connections that an actor has open to the outside. It needs CONFIG_INET_DIAG_DESTROY.
func ResetOutward(netns *os.File) error { return resetTo(netns, func(netip.Addr) bool { return true }) }

// isOpen reports whether a process has the socket, or it has bytes left to send.
func isOpen(s tcpSocket) bool { return s.INode != 0 || s.WQueue > 0 }

func resetTo(netns *os.File, chosen func(far netip.Addr) bool) error {
	var failure error
	err := visitTCP(netns, func(s tcpSocket, local, remote netip.AddrPort) {
		if leadsOut(local, remote) && isOpen(s) && chosen(remote.Addr()) {
			if err := netlink.SocketDestroy(net.TCPAddrFromAddrPort(local), net.TCPAddrFromAddrPort(remote)); !errors.Is(err, unix.ENOENT) {
				failure = cmp.Or(failure, err)
			}
		}
	})
	return errors.Join(err, failure)
}
