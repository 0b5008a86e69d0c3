package sockets

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// The layouts and numbers here are those of sock_diag(7).

// TCP states, which Unix sockets borrow.
const (
	established = iota + 1
	synSent
	synRecv
	finWait1
	finWait2
	timeWait
	closed
	closeWait
	lastAck
	listening
	closing
)

const (
	shutRead  = 1
	shutWrite = 2
)

// A diagSocket asks sock_diag about the namespace that it was opened in.
// Goroutines may share it. The kernel answers within the call that asks, so it
// makes plain calls: a trip through Go's poller would cost ten times the lookup.
type diagSocket struct {
	fd  int
	mu  sync.Mutex
	buf [32 << 10]byte // the most that the kernel sends at once
}

// query returns the body of each reply.
func (d *diagSocket) query(request []byte, flags uint16) (replies [][]byte, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	b := native.AppendUint32(nil, uint32(unix.SizeofNlMsghdr+len(request)))
	b = native.AppendUint16(native.AppendUint16(b, unix.SOCK_DIAG_BY_FAMILY), unix.NLM_F_REQUEST|flags)
	_, err = unix.Write(d.fd, append(native.AppendUint64(b, 0), request...))
	for done := false; !done && err == nil; done = done || flags == 0 {
		var n int
		var messages []syscall.NetlinkMessage
		if n, err = unix.Read(d.fd, d.buf[:]); err == nil {
			messages, err = syscall.ParseNetlinkMessage(bytes.Clone(d.buf[:n]))
		}
		for _, m := range messages {
			if m.Header.Type != unix.NLMSG_DONE && m.Header.Type != unix.NLMSG_ERROR {
				replies = append(replies, m.Data)
			} else {
				done, err = true, errno(unix.Errno(-int32(native.Uint32(m.Data))))
			}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("query sock_diag: %w", err)
	}
	return replies, nil
}

func eachAttribute(b []byte, f func(typ uint16, value []byte)) error {
	attrs, err := netlink.UnmarshalAttributes(b)
	for _, a := range attrs {
		f(a.Type, a.Data)
	}
	return err
}

// A unixEntry describes a Unix socket.
type unixEntry struct {
	state, shutdown byte
	hasPeer         bool
	peer            uint64   // 0 if it is closed or not yet accepted
	waiting         []uint64 // 0 for a client that is closed
	in, out         int      // queued bytes; for a listener, out is the backlog
}

// dumpUnix lists the Unix sockets. Each namespace has a small table of its own.
func (c *capture) dumpUnix() (map[uint64]*unixEntry, error) {
	const (
		showPeer, showWaiting, showQueues               = 0x4, 0x8, 0x10
		attrPeer, attrWaiting, attrQueues, attrShutdown = 2, 3, 4, 6
	)
	request := make([]byte, 24)
	request[0] = unix.AF_UNIX
	native.PutUint32(request[4:], ^uint32(0))
	native.PutUint32(request[12:], showPeer|showWaiting|showQueues)
	// A dump has room for a page at a time until some reply has been read into a larger buffer, and ends in silence at
	// a listener whose clients do not fit. This lookup of no socket gets an error for a reply.
	_, _ = c.diag.query(request, 0)
	replies, err := c.diag.query(request, unix.NLM_F_DUMP)
	table := make(map[uint64]*unixEntry, len(replies))
	for _, m := range replies {
		e := &unixEntry{state: m[2]}
		table[uint64(native.Uint32(m[4:]))] = e
		err = errors.Join(err, eachAttribute(m[16:], func(typ uint16, v []byte) {
			switch typ {
			case attrPeer:
				e.hasPeer, e.peer = true, uint64(native.Uint32(v))
			case attrWaiting:
				for ; len(v) > 0; v = v[4:] {
					e.waiting = append(e.waiting, uint64(native.Uint32(v)))
				}
			case attrQueues:
				e.in, e.out = int(native.Uint32(v)), int(native.Uint32(v[4:]))
			case attrShutdown:
				e.shutdown = v[0]
			}
		}))
	}
	return table, err
}

// A tuple names one end of a connection.
type tuple struct{ local, remote netip.AddrPort }

func (t tuple) reverse() tuple { return tuple{t.remote, t.local} }

// inside reports whether the traffic stays in the namespace.
func (t tuple) inside() bool {
	l, r := t.local.Addr(), t.remote.Addr()
	return l == r || l.IsLoopback() || r.IsLoopback()
}

// An inetEntry describes a TCP or UDP socket. The zero value says that there is none.
type inetEntry struct {
	tuple
	state, shutdown byte
	inode           uint64 // 0 if it is closed or not yet accepted
	in, out         int    // queued bytes, counting a FIN as one
	timer           bool
	expires         time.Duration
	mark            uint32
	cookie          uint64
	received        uint64 // 0 unless the request has asked for attrInfo
}

// foreign reports whether a socket that the actor does not hold is the worker's, or connected to it.
func (e inetEntry) foreign() bool { return e.inode != 0 || e.mark == OutsideMark }

func inetRequest(family, protocol int) []byte {
	request := make([]byte, 56)
	request[0], request[1] = byte(family), byte(protocol)
	native.PutUint32(request[4:], 1<<(closing+1)-1)
	native.PutUint64(request[48:], ^uint64(0)) // any cookie
	return request
}

// The attributes of an inet_diag_msg.
const attrInfo, attrShutdown, attrMark = 2, 8, 15

func parseInet(b []byte) (inetEntry, error) {
	const bytesReceived = 128 // in struct tcp_info
	addr := func(ip, port []byte) netip.AddrPort {
		a := netip.AddrFrom16([16]byte(ip)).Unmap()
		if b[0] == unix.AF_INET {
			a = netip.AddrFrom4([4]byte(ip))
		}
		return netip.AddrPortFrom(withZone(a, native.Uint32(b[40:])), binary.BigEndian.Uint16(port))
	}
	e := inetEntry{
		tuple: tuple{addr(b[8:], b[4:]), addr(b[24:], b[6:])},
		state: b[1], timer: b[2] != 0,
		expires: time.Duration(native.Uint32(b[52:])) * time.Millisecond,
		in:      int(native.Uint32(b[56:])), out: int(native.Uint32(b[60:])),
		inode: uint64(native.Uint32(b[68:])), cookie: native.Uint64(b[44:]),
	}
	err := eachAttribute(b[72:], func(typ uint16, v []byte) {
		switch typ {
		case attrInfo:
			e.received = native.Uint64(v[bytesReceived:])
		case attrShutdown:
			e.shutdown = v[0]
		case attrMark:
			e.mark = native.Uint32(v)
		}
	})
	return e, err
}

// dumpInet lists the sockets of a family and protocol. It is slow: the kernel
// walks a table that the whole host shares.
func (c *capture) dumpInet(family, protocol int) ([]inetEntry, error) {
	k := kind{family: family, protocol: protocol}
	if entries, ok := c.dumps[k]; ok {
		return entries, nil
	}
	replies, err := c.diag.query(inetRequest(family, protocol), unix.NLM_F_DUMP)
	if err != nil {
		return nil, err
	}
	entries := make([]inetEntry, len(replies))
	for i, m := range replies {
		if entries[i], err = parseInet(m); err != nil {
			return nil, err
		}
	}
	c.dumps[k] = entries
	return entries, nil
}

// findTCP looks up one end of a connection by its hash.
func (c *capture) findTCP(t tuple) (inetEntry, error) {
	e, err := c.diag.receiver(t)
	if e.state == listening {
		return inetEntry{}, err
	}
	return e, err
}

// Forgotten reports whether a listener in the calling thread's namespace knows nothing of a client, as after it has answered with
// a SYN cookie and then found its queue full.
func Forgotten(server, client netip.AddrPort) (bool, error) {
	var c capture
	if err := c.openDiag(); err != nil {
		return false, err
	}
	defer unix.Close(c.diag.fd)
	e, err := c.diag.receiver(tuple{server, client})
	return e.state == listening, err
}

// receiver returns the TCP socket that would get a packet: the connection's end, or for want of that a listener.
func (d *diagSocket) receiver(t tuple) (inetEntry, error) {
	const loopback = 1
	request := inetRequest(familyOf(t.local.Addr()), unix.IPPROTO_TCP)
	binary.BigEndian.PutUint16(request[8:], t.local.Port())
	binary.BigEndian.PutUint16(request[10:], t.remote.Port())
	copy(request[12:], t.local.Addr().AsSlice())
	copy(request[28:], t.remote.Addr().AsSlice())
	native.PutUint32(request[44:], max(zoneOf(t.local.Addr()), loopback))
	replies, err := d.query(request, 0)
	if errors.Is(err, unix.ENOENT) {
		return inetEntry{}, nil
	}
	if err != nil {
		return inetEntry{}, err
	}
	return parseInet(replies[0])
}
