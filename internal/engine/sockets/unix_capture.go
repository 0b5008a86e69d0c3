package sockets

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/xattr"
)

const gidSize = 4

// A unixSocket is a Unix socket during a capture.
type unixSocket struct {
	*Unix
	entry     *unixEntry
	peerName  []byte
	peerCreds Creds
	senders   [][]byte // the name of each message's sender
	// unaccepted has, for each waiting client of a listener, the other end if that had to be read.
	unaccepted []*unixSocket
}

func (c *capture) addUnix(s Socket, com Common, names unixNames) (err error) {
	if c.unixTable == nil {
		if c.unixTable, err = c.dumpUnix(); err != nil {
			return err
		}
	}
	e := c.unixTable[s.Inode]
	if e == nil {
		return tracee.Unsupported("Unix socket from another network namespace")
	}
	u := &unixSocket{Unix: &Unix{Common: com, Creds: Creds{Pid: s.NSPid, UID: com.UID, GID: com.GID}}, entry: e}
	c.unix = append(c.unix, u)
	c.state.Unix = append(c.state.Unix, u.Unix)
	u.ShutRead, u.ShutWrite = e.shutdown&shutRead != 0, e.shutdown&shutWrite != 0
	if err := c.saveNames(s.FD, u, names); err != nil {
		return err
	}
	if com.Net != 0 && com.Type == unix.SOCK_DGRAM {
		if u.QueueLimit, err = readQueueLimit(s.FD); err != nil {
			return err
		}
	}
	if e.state == listening {
		u.Listening, u.Backlog, u.Creds = true, e.out, u.peerCreds
		return c.saveWaiting(s.FD, u)
	}
	return c.saveUnixQueue(s.FD, u)
}

// unixNames are what can be asked of many Unix sockets at once.
type unixNames struct {
	own, peer []byte
	creds     *unix.Ucred
	groups    []byte
}

func readUnixNames(fd int) (n unixNames, err error) {
	if n.own, err = getAddress(unix.SYS_GETSOCKNAME, fd); err != nil {
		return n, fmt.Errorf("get address: %w", err)
	}
	if n.peer, err = getAddress(unix.SYS_GETPEERNAME, fd); err != nil && !errors.Is(err, unix.ENOTCONN) {
		return n, fmt.Errorf("get peer's address: %w", err)
	}
	if n.creds, err = unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED); err != nil {
		return n, fmt.Errorf("get peer's credentials: %w", err)
	}
	if n.groups, err = peerGroups(fd); err != nil {
		return n, fmt.Errorf("get peer's groups: %w", err)
	}
	return n, nil
}

// peerGroups returns an array of gid_t, with the host's ids.
func peerGroups(fd int) ([]byte, error) {
	size, err := getOption(fd, unix.SOL_SOCKET, unix.SO_PEERGROUPS, nil)
	if errors.Is(err, unix.ENODATA) { // It has no peer.
		return nil, nil
	} else if !errors.Is(err, unix.ERANGE) {
		return nil, err
	}
	groups := make([]byte, size)
	_, err = getOption(fd, unix.SOL_SOCKET, unix.SO_PEERGROUPS, groups)
	return groups, err
}

func (c *capture) innerGroups(host []byte) cbor.ByteString {
	var inner []byte
	for gid := range slices.Chunk(host, gidSize) {
		inner = native.AppendUint32(inner, uint32(c.innerID(native.Uint32(gid))))
	}
	return cbor.ByteString(inner)
}

func (c *capture) saveNames(fd int, u *unixSocket, names unixNames) (err error) {
	if u.Name = decodeUnix(names.own); u.entry.hasPeer {
		u.peerName = decodeUnix(names.peer)
	}
	if names.creds.Uid != math.MaxUint32 { // a datagram socket may have none
		u.peerCreds = c.innerCreds(names.creds)
		u.peerCreds.Groups = c.innerGroups(names.groups)
	}
	if u.Name != nil && !abstract(u.Name) {
		u.File, err = c.boundFile(fd, u.ID, u.Type != unix.SOCK_DGRAM && u.entry.hasPeer)
	}
	return err
}

// OpenBoundFile returns a handle on the file that a Unix socket is bound to, deleted or not.
func OpenBoundFile(fd int) (int, error) {
	const siocUnixFile = unix.SIOCPROTOPRIVATE
	return unix.IoctlRetInt(fd, siocUnixFile)
}

// boundFile finds the file that a socket is bound to, which may have been renamed.
// Nobody can connect to a connected stream socket, so its file is an ordinary one, and is left out.
func (c *capture) boundFile(fd int, id uint64, connected bool) (*File, error) {
	file, err := OpenBoundFile(fd)
	if err != nil {
		return nil, fmt.Errorf("open bound file: %w", err)
	}
	defer unix.Close(file)
	var st unix.Stat_t
	switch err := unix.Fstat(file, &st); {
	case err != nil:
		return nil, fmt.Errorf("find bound file: %w", err)
	case st.Nlink == 0:
		return nil, c.files.Orphan(file, &st, id, connected)
	case connected:
		return nil, nil
	}
	names, err := c.files.Names(file, &st)
	if err != nil {
		return nil, fmt.Errorf("find bound file: %w", err)
	}
	f := &File{Path: []byte(names[0]), Mode: st.Mode &^ unix.S_IFMT, UID: c.innerID(st.Uid), GID: c.innerID(st.Gid), Times: []unix.Timespec{st.Atim, st.Mtim}}
	for _, name := range names[1:] {
		f.Links = append(f.Links, []byte(name))
	}
	f.Xattrs, err = xattr.Read(c.sb, file)
	f.Xattrs = f.Xattrs.Exactly()
	return f, err
}

func fdPath(fd int) string { return "/proc/self/fd/" + strconv.Itoa(fd) }

func (c *capture) saveUnixQueue(fd int, u *unixSocket) error {
	ready, err := events(fd)
	if err != nil {
		return err
	}
	u.Reset = ready&unix.POLLERR != 0
	// Other than on a stream, a peek would take the error instead of the data.
	if u.Reset && (u.Type == unix.SOCK_DGRAM || u.Type == unix.SOCK_SEQPACKET && u.entry.in > 0) {
		return busy("error pending at a Unix socket that keeps message boundaries")
	}
	var pieces []piece
	urgent := ready&unix.POLLPRI != 0
	switch {
	case urgent:
		err = busy("urgent byte in a Unix socket")
	case u.Type == unix.SOCK_STREAM:
		pieces, err = c.peekStream(fd, u)
	case ready&unix.POLLIN == 0:
	case u.Type == unix.SOCK_DGRAM || !u.ShutRead:
		pieces, err = c.peekDatagrams(fd, &u.Common, math.MaxInt)
	case u.entry.in > 0: // beyond that, the end of the connection reads as empty packets
		pieces, err = c.peekDatagrams(fd, &u.Common, u.entry.in)
	}
	if err == nil && u.Type == unix.SOCK_SEQPACKET && u.ShutRead {
		err = checkNoneHidden(fd, pieces)
	}
	if q := newQueueReader(); q != nil && (urgent || u.Type != unix.SOCK_STREAM) && obstacle.In(err) {
		closePieces(pieces)
		pieces, err = c.readUnixQueue(q, q.sock(fd), u.ID)
	}
	if err != nil {
		closePieces(pieces)
		return err
	}
	return c.saveMessages(u, pieces)
}

// saveMessages makes pieces u's queue, and takes over their descriptors.
func (c *capture) saveMessages(u *unixSocket, pieces []piece) (err error) {
	for _, p := range pieces {
		m := Message{Data: p.data, Urgent: p.urgent}
		err = cmp.Or(err, c.charge(len(p.data)))
		if p.creds != nil && p.creds.Pid != 0 {
			m.Creds = new(c.innerCreds(p.creds))
		}
		for _, fd := range p.fds {
			if err != nil {
				unix.Close(fd)
				continue
			}
			var passed Passed
			passed, err = c.savePassed(fd, u.Creds.Pid)
			m.Passed = append(m.Passed, passed)
		}
		u.Queue, u.senders = append(u.Queue, m), append(u.senders, decodeUnix(p.from))
	}
	return err
}

// peekStream reads a stream's queue, in runs that share their descriptors and credentials.
func (c *capture) peekStream(fd int, u *unixSocket) ([]piece, error) {
	total := u.entry.in
	if total == 0 {
		return nil, nil
	}
	p, _, err := c.peekFirst(fd, &u.Common, make([]byte, total))
	if err == nil && len(p.data) == total && p.fds == nil {
		return []piece{p}, nil
	}
	closeAll(p.fds)
	if err != nil {
		return nil, err
	}
	return c.peekRuns(fd, u, total)
}

// peekRuns reads a stream's queue that holds descriptors, or several writers' bytes.
func (c *capture) peekRuns(fd int, u *unixSocket, total int) ([]piece, error) {
	var runs []piece
	buf, control := make([]byte, total), make([]byte, controlSize)
	for off := 0; off < total; {
		pieces, err := c.peekAt(fd, &u.Common, off, newHeader(nil, buf[off:], control))
		if err == nil && (len(pieces) == 0 || len(pieces[0].data) == 0) {
			err = busy("Unix socket's queue is shorter than its count")
		}
		plain := 0
		if err == nil && pieces[0].fds != nil {
			plain, err = c.lastWrite(fd, u, off, len(pieces[0].data))
		}
		if err != nil {
			closePieces(append(runs, pieces...))
			return nil, err
		}
		p := pieces[0]
		off += len(p.data)
		if plain > 0 {
			runs = append(runs, piece{data: p.data[:plain], creds: p.creds})
			p.data = p.data[plain:]
		}
		runs = append(runs, p)
	}
	return runs, nil
}

// lastWrite returns where the last write begins among the n bytes at off.
//
// A peek ends with the write that carried descriptors, but does not say where
// that began. It matters, for a reader gets them with its first byte. A peek
// whose last byte has nowhere to go returns the writes that it copied whole.
func (c *capture) lastWrite(fd int, u *unixSocket, off, n int) (int, error) {
	h := newHeader(nil, make([]byte, n-1), nil)
	h.addBadByte()
	pieces, err := c.peekAt(fd, &u.Common, off, h)
	if errors.Is(err, unix.EFAULT) {
		return 0, nil
	}
	if err != nil || len(pieces) == 0 {
		return 0, err
	}
	return len(pieces[0].data), nil
}

// savePassed takes over a descriptor in flight to the process.
func (c *capture) savePassed(fd int, nsPid pidns.ActorPID) (Passed, error) {
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		unix.Close(fd)
		return Passed{}, err
	}
	// A socket's file, opened with O_PATH, has a socket's mode but no options.
	if _, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); err != nil {
		ref, err := c.files.Passed(fd)
		return Passed{Ref: ref}, err
	}
	if c.enqueue(Socket{Inode: st.Ino, FD: fd, NSPid: nsPid}) {
		c.inFlight[st.Ino] = fd
	} else {
		unix.Close(fd)
	}
	return Passed{Socket: st.Ino}, nil
}

// linkUnix fills in what refers to other sockets, now that all are known.
func (c *capture) linkUnix() {
	byID := make(map[uint64]*unixSocket, len(c.unix))
	for _, u := range c.unix {
		byID[u.ID] = u
	}
	waiting := map[uint64]bool{}
	for _, l := range c.unix {
		c.linkWaiting(l, byID, waiting)
	}
	for _, u := range c.unix {
		if !u.entry.hasPeer || waiting[u.ID] {
			continue
		}
		var peer *Unix
		if p := byID[u.entry.peer]; p != nil {
			peer = p.Unix
		} else {
			peer = c.addClosed(u.Type, u.peerName)
			peer.Peer = u.ID
		}
		u.Peer, peer.Creds = peer.ID, u.peerCreds
	}
	known := senders{}
	for _, u := range c.state.Unix {
		known.add(u)
	}
	for _, u := range c.unix {
		for i := range u.Queue {
			u.Queue[i].From = c.sender(u, u.senders[i], known)
		}
	}
}

// addClosed records a socket that the actor does not hold.
func (c *capture) addClosed(typ int, name []byte) *Unix {
	u := &Unix{Common: Common{ID: c.newID(), Family: unix.AF_UNIX, Type: typ}, Name: name, Closed: true}
	c.state.Unix = append(c.state.Unix, u)
	return u
}

// senders finds sockets by what a receiver can tell of them. A peer of 0 stands for any.
type senders map[senderKey]*Unix

type senderKey struct {
	typ  int
	name string
	peer uint64
}

func (s senders) add(u *Unix) {
	s[senderKey{u.Type, string(u.Name), u.Peer}] = u
	if key := (senderKey{u.Type, string(u.Name), 0}); s[key] == nil {
		s[key] = u
	}
}

// sender returns a socket that can send to u again under the name.
func (c *capture) sender(u *unixSocket, name []byte, known senders) uint64 {
	if u.Peer != 0 && (u.Type != unix.SOCK_DGRAM || bytes.Equal(name, u.peerName)) {
		return u.Peer
	}
	best := known[senderKey{u.Type, string(name), u.ID}]
	if best == nil && name != nil && u.Name != nil {
		best = known[senderKey{u.Type, string(name), 0}]
	}
	if best == nil {
		best = c.addClosed(u.Type, name)
		best.Peer = u.ID
		known.add(best)
	}
	return best.ID
}
