package sockets

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// saveWaiting saves the connections that a listener has yet to accept, as far as
// the sockets at their other ends do not show them: who had connected, their bytes, and clients that are closed.
func (c *capture) saveWaiting(fd int, l *unixSocket) error {
	hidden := func(id uint64) bool { return id == 0 || c.unixTable[id] != nil && c.unixTable[id].out > 0 }
	l.unaccepted = make([]*unixSocket, len(l.entry.waiting))
	if len(l.entry.waiting) == 0 {
		return nil
	}
	q := newQueueReader()
	if q == nil {
		if slices.ContainsFunc(l.entry.waiting, hidden) {
			return c.backlog(l.ID, "unread bytes or a closed client in a connection that Unix socket %q has yet to accept", l.Name)
		}
		return nil
	}
	connections := q.packets(q.sock(fd) + q.receiveQueue)
	if len(connections) < len(l.entry.waiting) {
		return cmp.Or(q.Err, busy("the queue of Unix socket %q is changing", l.Name))
	}
	for i, id := range l.entry.waiting {
		if id != 0 && c.unixTable[id] == nil { // The client is outside.
			continue
		}
		server := q.Pointer(connections[i] + q.owner)
		cred := q.Pointer(server + q.peerCred)
		s := &unixSocket{Unix: &Unix{Creds: l.Creds}, peerName: q.unixName(q.Pointer(server + q.unixPeer))}
		s.peerCreds = c.innerCreds(q.creds(q.Pointer(server+q.peerPid), cred+q.euid, cred+q.egid))
		groups := q.Pointer(cred + q.groups)
		s.peerCreds.Groups = c.innerGroups(q.Block(groups+q.groupIDs, gidSize*int(q.Number(groups+q.groupCount, 4))))
		pieces, err := c.readUnixQueue(q, server, l.ID)
		if err = cmp.Or(c.saveMessages(s, pieces), err); err != nil {
			return err
		}
		l.unaccepted[i] = s
	}
	return nil
}

// linkWaiting fills in a listener's clients, and adds them to waiting.
func (c *capture) linkWaiting(l *unixSocket, byID map[uint64]*unixSocket, waiting map[uint64]bool) {
	for i, id := range l.entry.waiting {
		var client *Unix
		server := l.unaccepted[i]
		switch {
		case id == 0:
			client = c.addClosed(l.Type, server.peerName)
		case byID[id] != nil:
			client = byID[id].Unix
		default:
			continue // The client is outside, and the actor has seen nothing of it.
		}
		if server != nil {
			client.Outbound, client.Creds = server.Queue, server.peerCreds
		}
		l.Waiting, waiting[client.ID] = append(l.Waiting, client.ID), true
	}
}

// readUnixQueue returns the messages that wait at a struct sock.
// The holder of the socket with the inode could clear what stands in the way.
func (c *capture) readUnixQueue(q *queueReader, sock, inode uint64) (pieces []piece, err error) {
	var urgent uint64
	if q.unixUrgent != 0 {
		urgent = q.Pointer(sock + q.unixUrgent)
	}
	for _, skb := range q.packets(sock + q.receiveQueue) {
		control := skb + q.control
		data, consumed := q.payload(skb), int(q.Number(control+q.consumed, 4))
		if consumed > 0 && consumed >= len(data) { // an urgent byte that has been taken
			continue
		}
		p := piece{
			data: data[consumed:], urgent: skb == urgent, from: encodeUnix(q.unixName(q.Pointer(skb + q.owner))),
			creds: q.creds(q.Pointer(control+q.senderPid), control+q.senderUID, control+q.senderGID),
		}
		if list := q.Pointer(control + q.senderFiles); list != 0 {
			p.fds, err = c.findFiles(q, list, inode)
		}
		if pieces = append(pieces, p); err != nil || q.Err != nil {
			closePieces(pieces)
			return nil, cmp.Or(q.Err, err)
		}
	}
	return pieces, q.Err
}

// findFiles returns a descriptor for each file in a message's list. Only a
// receiver is given new ones, so they must be found among the actor's own, or be pipes that it has an end of.
func (c *capture) findFiles(q *queueReader, list, inode uint64) (fds []int, err error) {
	if c.described == nil {
		if err := c.listDescriptions(q); err != nil {
			return nil, err
		}
	}
	for i := range q.Number(list+q.fileCount, 2) {
		file := q.Pointer(list + q.files + 8*i)
		if other := c.pipes[q.Pointer(file+q.fileInode)]; c.described[file] == nil && other != nil {
			if err := c.reopenPipe(file, int(q.Number(file+q.fileFlags, 4)), other); err != nil {
				return fds, err
			}
		}
		take := c.described[file]
		if take == nil {
			return fds, c.backlog(inode, "a descriptor that no process holds, in a message that cannot be peeked at")
		}
		fd, err := take()
		if err != nil {
			return fds, err
		}
		fds = append(fds, fd)
	}
	return fds, nil
}

// reopenPipe makes a description that stands for a pipe's end which is only in flight. Its flags are
// all that such an end has of its own, and one more of its kind changes nothing for the other end.
func (c *capture) reopenPipe(file uint64, flags int, takeOther func() (int, error)) error {
	other, err := takeOther()
	if err != nil {
		return err
	}
	defer unix.Close(other)
	fd, err := unix.Open(fdPath(other), flags&unix.O_ACCMODE|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open a pipe that is in flight: %w", err)
	}
	c.reopened = append(c.reopened, fd)
	c.described[file] = func() (int, error) { return unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0) }
	_, err = unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags&^unix.O_ASYNC)
	return err
}

func (c *capture) listDescriptions(q *queueReader) error {
	c.described, c.pipes = map[uint64]func() (int, error){}, map[uint64]func() (int, error){}
	tables := slices.Clone(c.procs)
	for _, p := range c.procs {
		tables = append(tables, p.OwnTables()...)
	}
	for _, p := range tables {
		entries, err := os.ReadDir(p.Path("fd"))
		if err != nil {
			return err
		}
		for _, e := range entries {
			number, errName := strconv.Atoi(e.Name())
			fd, err := p.TakeFD(number)
			if err != nil {
				return errors.Join(errName, err)
			}
			file := q.File(fd)
			c.described[file] = func() (int, error) { return p.TakeFD(number) }
			if _, err := unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0); err == nil {
				c.pipes[q.Pointer(file+q.fileInode)] = c.described[file]
			}
			unix.Close(fd)
		}
	}
	return q.Err
}

// unixName returns the name of a struct sock, or nil.
func (q *queueReader) unixName(sock uint64) []byte {
	address := q.Pointer(sock + q.unixAddress)
	if address == 0 {
		return nil
	}
	return decodeUnix(q.Bytes(address+q.addressName, int(q.Number(address+q.addressLength, 4))))
}

// creds reads a struct pid, which may be missing, and the ids at two addresses.
func (q *queueReader) creds(pid, uid, gid uint64) *unix.Ucred {
	c := &unix.Ucred{Uid: uint32(q.Number(uid, 4)), Gid: uint32(q.Number(gid, 4))}
	if pid != 0 {
		const upidSize = 16 // one for each level of namespace, the outermost first
		c.Pid = int32(q.Number(pid+q.pidNumbers+q.ownLevel*upidSize, 4))
	}
	return c
}
