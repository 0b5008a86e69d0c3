package sockets

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/errand"
)

const (
	peekFlags = unix.MSG_PEEK | unix.MSG_DONTWAIT | unix.MSG_CMSG_CLOEXEC

	pieceSize      = 16 << 10
	piecesAtOnce   = 32
	controlSize    = 2048 // holds the 253 descriptors that one message may carry
	scratchPerCall = pieceSize + controlSize + unix.SizeofSockaddrAny
)

// A piece is what one peek returned.
type piece struct {
	data, from []byte
	creds      *unix.Ucred
	fds        []int
	more       bool // the datagram goes on in the next piece
}

func closeAll(fds []int) {
	for _, fd := range fds {
		unix.Close(fd)
	}
}

func closePieces(pieces []piece) {
	for _, p := range pieces {
		closeAll(p.fds)
	}
}

// events returns what poll says of fd. Unlike SO_ERROR, it clears nothing.
func events(fd int) (int16, error) {
	fds := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN | unix.POLLPRI | unix.POLLRDHUP}}
	for {
		if _, err := unix.Poll(fds, 0); !errors.Is(err, unix.EINTR) {
			return fds[0].Revents, err
		}
	}
}

// peekOffset returns the actor's own SO_PEEK_OFF, which is negative if unused.
func (c *Common) peekOffset() int {
	if off, ok := c.option(unix.SOL_SOCKET, unix.SO_PEEK_OFF); ok {
		return off
	}
	return -1
}

// A socketErrand is an errand on one socket.
type socketErrand struct {
	errand.Errand
	fd int
}

func (e *socketErrand) set(level, name, value int) *errand.Call {
	return e.Add(unix.SYS_SETSOCKOPT, e.fd, level, name, native.AppendUint32(nil, uint32(value)), 4)
}

func (e *socketErrand) peek(h *header) *errand.Call {
	return e.Add(unix.SYS_RECVMSG, e.fd, &h.msg, peekFlags)
}

// peekAt makes one peek for each header, the first at offset from, and leaves
// SO_PEEK_OFF at back. It returns what there was.
func peekAt(fd, from, back int, headers []*header) ([]piece, error) {
	e := socketErrand{fd: fd}
	set := e.set(unix.SOL_SOCKET, unix.SO_PEEK_OFF, from)
	peeks := make([]*errand.Call, len(headers))
	for i, h := range headers {
		peeks[i] = e.peek(h)
	}
	e.set(unix.SOL_SOCKET, unix.SO_PEEK_OFF, back)
	if err := e.Run(); err != nil {
		return nil, err
	}
	_, failure := set.Result()
	var pieces []piece
	for i, h := range headers {
		n, err := peeks[i].Result()
		if err == nil {
			var p piece
			p, err = h.piece(n)
			pieces = append(pieces, p)
		}
		if !errors.Is(err, unix.EAGAIN) {
			failure = errors.Join(failure, err)
		}
	}
	if failure != nil {
		closePieces(pieces)
		return nil, fmt.Errorf("peek: %w", failure)
	}
	return pieces, nil
}

// peekFirst makes one peek at the head of the queue, into buf. It reports false if that is empty.
func peekFirst(fd int, com *Common, buf []byte) (piece, bool, error) {
	h := newHeader(make([]byte, unix.SizeofSockaddrAny), buf, make([]byte, controlSize))
	if back := com.peekOffset(); back >= 0 {
		pieces, err := peekAt(fd, -1, back, []*header{h})
		if len(pieces) == 0 {
			return piece{}, false, err
		}
		return pieces[0], true, nil
	}
	n, err := h.call(unix.SYS_RECVMSG, fd, peekFlags)
	if errors.Is(err, unix.EAGAIN) {
		return piece{}, false, nil
	}
	if err != nil {
		return piece{}, false, fmt.Errorf("peek: %w", err)
	}
	p, err := h.piece(n)
	return p, true, err
}

// peekQueue reads a queue up to the first piece that brings the count to limit
// bytes. The pieces of a datagram are joined. The caller owns the descriptors.
func (c *capture) peekQueue(fd int, com *Common, limit int) ([]piece, error) {
	if c.scratch == nil {
		c.scratch = make([]byte, piecesAtOnce*scratchPerCall)
	}
	var out []piece
	for off := 0; ; {
		headers := make([]*header, piecesAtOnce)
		for i := range headers {
			b := c.scratch[i*scratchPerCall:][:scratchPerCall]
			headers[i] = newHeader(b[pieceSize+controlSize:], b[:pieceSize], b[pieceSize:][:controlSize])
		}
		pieces, err := peekAt(fd, off, com.peekOffset(), headers)
		if err != nil {
			closePieces(out)
			return nil, err
		}
		for i, p := range pieces {
			if last := len(out) - 1; last >= 0 && out[last].more {
				closeAll(p.fds) // each piece brings the datagram's descriptors again
				out[last].data, out[last].more = append(out[last].data, p.data...), p.more
			} else {
				p.data, p.from = bytes.Clone(p.data), bytes.Clone(p.from)
				out = append(out, p)
			}
			if off += len(p.data); off >= limit && !p.more {
				closePieces(pieces[i+1:])
				return out, nil
			}
		}
		if len(pieces) < piecesAtOnce {
			return out, nil
		}
	}
}

// peekDatagrams reads a whole queue of datagrams, which poll says is not empty.
//
// A peek at an offset skips an empty datagram that has been peeked at before. A
// plain peek does not, so the first in a queue can always be seen. Any other can
// be seen once, and then the queue cannot be saved until it has been seen empty.
func (c *capture) peekDatagrams(fd int, com *Common, limit int) ([]piece, error) {
	head, ok, err := peekFirst(fd, com, make([]byte, 1))
	var rest []piece
	if ok && err == nil && c.blind[com.ID] {
		err = c.backlog(com.ID, "empty datagram behind others in a socket's queue")
	} else if ok && err == nil {
		rest, err = c.peekQueue(fd, com, limit)
	}
	if slices.ContainsFunc(rest, func(p piece) bool { return len(p.data) == 0 }) {
		c.blind[com.ID] = true
	}
	if !ok || err != nil || len(head.data) > 0 {
		closeAll(head.fds)
		return rest, err
	}
	return append([]piece{head}, rest...), nil
}

// forgetDrained clears the mark of each socket that has been closed or drained.
func (t *Tracker) forgetDrained(socks []Socket) {
	for inode := range t.blind {
		i := slices.IndexFunc(socks, func(s Socket) bool { return s.Inode == inode })
		if i < 0 {
			delete(t.blind, inode)
		} else if ready, err := events(socks[i].FD); err == nil && ready&unix.POLLIN == 0 {
			delete(t.blind, inode)
		}
	}
}

// piece decodes the result of a recvmsg that returned n.
func (h *header) piece(n int) (piece, error) {
	p := piece{data: h.data[:n], from: h.name[:h.msg.Namelen], more: h.msg.Flags&unix.MSG_TRUNC != 0}
	messages, err := unix.ParseSocketControlMessage(h.control[:h.msg.Controllen])
	for _, m := range messages {
		if m.Header.Level != unix.SOL_SOCKET {
			continue
		}
		switch m.Header.Type {
		case unix.SCM_RIGHTS:
			p.fds, err = unix.ParseUnixRights(&m)
		case unix.SCM_CREDENTIALS:
			p.creds, err = unix.ParseUnixCredentials(&m)
		case unix.SCM_PIDFD:
			unix.Close(int(int32(native.Uint32(m.Data))))
		}
	}
	if h.msg.Flags&unix.MSG_CTRUNC != 0 {
		err = errors.New("no room for the descriptors in a message")
	}
	return p, err
}
