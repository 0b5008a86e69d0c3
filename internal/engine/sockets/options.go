package sockets

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// A kind is the arguments of socket(2).
type kind struct{ family, typ, protocol int }

func (c *Common) kind() kind { return kind{c.Family, c.Type, c.Protocol} }

type optionName struct{ level, name int }

func level(l int, names ...int) []optionName {
	out := make([]optionName, len(names))
	for i, n := range names {
		out[i] = optionName{l, n}
	}
	return out
}

const (
	soPassRights     = 83
	ipLocalPortRange = 51
)

// The options that read back as they were set, in the order that a restore sets them.
var (
	socketOptions = level(unix.SOL_SOCKET,
		unix.SO_RCVTIMEO, unix.SO_SNDTIMEO, unix.SO_RCVLOWAT, unix.SO_PEEK_OFF, unix.SO_LINGER,
		unix.SO_REUSEADDR, unix.SO_KEEPALIVE, unix.SO_BROADCAST, unix.SO_OOBINLINE, unix.SO_PRIORITY,
		unix.SO_TIMESTAMP, unix.SO_TIMESTAMPNS, unix.SO_TIMESTAMPING, unix.SO_LOCK_FILTER)
	localOptions = level(unix.SOL_SOCKET, unix.SO_PASSCRED, unix.SO_PASSSEC, unix.SO_PASSPIDFD, soPassRights)
	inetOptions  = append(level(unix.SOL_IP,
		unix.IP_TOS, unix.IP_TTL, unix.IP_MINTTL, unix.IP_OPTIONS, unix.IP_MTU_DISCOVER, unix.IP_RECVERR,
		unix.IP_FREEBIND, unix.IP_BIND_ADDRESS_NO_PORT, ipLocalPortRange),
		level(unix.SOL_SOCKET,
			unix.SO_REUSEPORT, unix.SO_BINDTODEVICE, unix.SO_DONTROUTE, unix.SO_ZEROCOPY, unix.SO_MAX_PACING_RATE)...)
	inet6Options = level(unix.SOL_IPV6,
		unix.IPV6_V6ONLY, unix.IPV6_TCLASS, unix.IPV6_UNICAST_HOPS, unix.IPV6_MTU_DISCOVER, unix.IPV6_RECVERR)
	tcpOptions = level(unix.SOL_TCP,
		unix.TCP_NODELAY, unix.TCP_CORK, unix.TCP_KEEPIDLE, unix.TCP_KEEPINTVL, unix.TCP_KEEPCNT,
		unix.TCP_SYNCNT, unix.TCP_LINGER2, unix.TCP_DEFER_ACCEPT, unix.TCP_USER_TIMEOUT, unix.TCP_NOTSENT_LOWAT,
		unix.TCP_CONGESTION, unix.TCP_FASTOPEN, unix.TCP_INQ, unix.TCP_THIN_LINEAR_TIMEOUTS)
	udpOptions = append(level(unix.SOL_IP,
		unix.IP_PKTINFO, unix.IP_RECVTOS, unix.IP_RECVTTL, unix.IP_RECVORIGDSTADDR, unix.IP_MULTICAST_TTL,
		unix.IP_MULTICAST_LOOP, unix.IP_MULTICAST_IF, unix.IP_MULTICAST_ALL),
		optionName{unix.SOL_UDP, unix.UDP_SEGMENT}, optionName{unix.SOL_UDP, unix.UDP_GRO},
		optionName{unix.SOL_UDP, unix.UDP_CORK},
		optionName{unix.SOL_SOCKET, unix.SO_RXQ_OVFL}, optionName{unix.SOL_SOCKET, unix.SO_NO_CHECK})
	udp6Options = level(unix.SOL_IPV6,
		unix.IPV6_RECVPKTINFO, unix.IPV6_RECVTCLASS, unix.IPV6_RECVHOPLIMIT, unix.IPV6_RECVORIGDSTADDR,
		unix.IPV6_DONTFRAG, unix.IPV6_MULTICAST_HOPS, unix.IPV6_MULTICAST_LOOP, unix.IPV6_MULTICAST_IF)
	netlinkOptions = level(unix.SOL_NETLINK,
		unix.NETLINK_PKTINFO, unix.NETLINK_BROADCAST_ERROR, unix.NETLINK_NO_ENOBUFS, unix.NETLINK_CAP_ACK,
		unix.NETLINK_EXT_ACK, unix.NETLINK_GET_STRICT_CHK)
)

// beforeBind holds the options that decide what bind and connect do, or that a connected socket refuses.
var beforeBind = map[optionName]bool{
	{unix.SOL_TCP, unix.TCP_FASTOPEN}:           true,
	{unix.SOL_IPV6, unix.IPV6_V6ONLY}:           true,
	{unix.SOL_IP, unix.IP_BIND_ADDRESS_NO_PORT}: true,
	{unix.SOL_SOCKET, unix.SO_BINDTODEVICE}:     true,
}

func (k kind) options() [][]optionName {
	switch {
	case k.family == unix.AF_UNIX:
		return [][]optionName{socketOptions, localOptions}
	case k.family == unix.AF_NETLINK:
		return [][]optionName{socketOptions, localOptions, netlinkOptions}
	case k.family == unix.AF_INET && k.typ == unix.SOCK_STREAM:
		return [][]optionName{inetOptions, socketOptions, tcpOptions}
	case k.family == unix.AF_INET:
		return [][]optionName{inetOptions, socketOptions, udpOptions}
	case k.typ == unix.SOCK_STREAM:
		return [][]optionName{inetOptions, inet6Options, socketOptions, tcpOptions}
	}
	return [][]optionName{inetOptions, inet6Options, socketOptions, udpOptions, udp6Options}
}

// readOptions calls f with each option of fd. The value is valid only during
// the call, and is empty if this kernel lacks the option.
func readOptions(fd int, k kind, f func(optionName, []byte)) error {
	var buf [40]byte
	for _, list := range k.options() {
		for _, o := range list {
			n, err := getOption(fd, o.level, o.name, buf[:])
			if errors.Is(err, unix.ENOPROTOOPT) || errors.Is(err, unix.EOPNOTSUPP) {
				n, err = 0, nil
			}
			if err != nil {
				return fmt.Errorf("get option %d at level %d: %w", o.name, o.level, err)
			}
			f(o, buf[:n])
		}
	}
	return nil
}

// learnKind reads the options of a new socket, in readOptions's order, unless they are known.
func (c *capture) learnKind(k kind) error {
	if c.fresh[k] != nil {
		return nil
	} else if !k.supported() {
		return tracee.Unsupported("socket of family %d, type %d, protocol %d", k.family, k.typ, k.protocol)
	}
	fd, err := newSocket(k)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	var values [][]byte
	if err = readOptions(fd, k, func(_ optionName, v []byte) { values = append(values, bytes.Clone(v)) }); err == nil {
		c.fresh[k] = values
	}
	return err
}

// saveOptions fills in com's options, buffers and filter.
func (c *capture) saveOptions(fd int, com *Common) error {
	fresh := c.fresh[com.kind()]
	err := readOptions(fd, com.kind(), func(o optionName, v []byte) {
		if !bytes.Equal(v, fresh[0]) {
			com.Options = append(com.Options, Option{o.level, o.name, bytes.Clone(v)})
		}
		fresh = fresh[1:]
	})
	if err != nil {
		return err
	}
	r := optionReader{fd: fd}
	com.SendBuffer = r.int(unix.SOL_SOCKET, unix.SO_SNDBUF)
	com.ReceiveBuffer = r.int(unix.SOL_SOCKET, unix.SO_RCVBUF)
	com.BufferLock = r.int(unix.SOL_SOCKET, unix.SO_BUF_LOCK)
	if r.err != nil {
		return r.err
	}
	if com.Filter, err = getFilter(fd); errors.Is(err, unix.EACCES) {
		return tracee.Unsupported("socket with an eBPF filter")
	}
	return err
}

// option returns a saved integer option, and whether it differs from a new socket's.
func (c *Common) option(level, name int) (int, bool) {
	if value := c.rawOption(level, name); value != nil {
		return int(int32(native.Uint32(value))), true
	}
	return 0, false
}

func (c *Common) rawOption(level, name int) []byte {
	for _, o := range c.Options {
		if o.Level == level && o.Name == name {
			return o.Value
		}
	}
	return nil
}

// refusals are the answers to an option that names what this host lacks, or that no longer applies to the socket.
var refusals = []error{unix.EINVAL, unix.ENOENT, unix.ENOPROTOOPT, unix.EOPNOTSUPP, unix.EADDRNOTAVAIL}

// setOptions sets either the options that must precede bind, or the others.
func (c *Common) setOptions(fd int, early bool) error {
	for _, o := range c.Options {
		name := optionName{o.Level, o.Name}
		if last := c.deviceLast && name == (optionName{unix.SOL_SOCKET, unix.SO_BINDTODEVICE}); (beforeBind[name] && !last) != early {
			continue
		}
		err := unix.SetsockoptString(fd, o.Level, o.Name, string(o.Value))
		if slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
			slog.Warn("a restored socket has lost an option that this host refuses it", "level", o.Level, "option", o.Name, "err", err)
		} else if err != nil {
			return fmt.Errorf("set option %d at level %d: %w", o.Name, o.Level, err)
		}
	}
	return nil
}

// finish sets the filter, the buffers and the remaining options.
func (c *Common) finish(fd int) error {
	if c.Filter != nil {
		if err := setFilter(fd, c.Filter); err != nil {
			return fmt.Errorf("attach filter: %w", err)
		}
	}
	if c.SendBuffer != 0 {
		if err := setBuffers(fd, c.SendBuffer, c.ReceiveBuffer, c.BufferLock); err != nil {
			return err
		}
	}
	if err := c.setOptions(fd, false); err != nil {
		return err
	}
	if c.NonBlock {
		return unix.SetNonblock(fd, true)
	}
	return nil
}

// roomy is a buffer size that no refill reaches.
const roomy = 1 << 30

// setBuffers sets sizes as getsockopt reports them, which is twice what setsockopt takes.
func setBuffers(fd, send, receive, lock int) error {
	return errors.Join(
		setInt(fd, unix.SO_SNDBUFFORCE, send/2),
		setInt(fd, unix.SO_RCVBUFFORCE, receive/2),
		setInt(fd, unix.SO_BUF_LOCK, lock))
}

func setInt(fd, name, value int) error {
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, name, value); err != nil {
		return fmt.Errorf("set socket option %d: %w", name, err)
	}
	return nil
}

// An optionReader reads integer options and keeps the first error.
type optionReader struct {
	fd  int
	err error
}

func (r *optionReader) int(level, name int) int {
	v, err := unix.GetsockoptInt(r.fd, level, name)
	if err != nil && r.err == nil {
		r.err = fmt.Errorf("get option %d at level %d: %w", name, level, err)
	}
	return v
}
