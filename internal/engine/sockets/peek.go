package sockets

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/nscall"
)

const (
	peekFlags   = unix.MSG_PEEK | unix.MSG_DONTWAIT | unix.MSG_CMSG_CLOEXEC
	controlSize = 2048 // holds the 253 descriptors that one message may carry
)

// A piece is what one peek returned.
type piece struct {
	data, from []byte
	creds      *unix.Ucred
	fds        []int
	more       bool // the datagram goes on in the next piece
	urgent     bool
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

// A socketOperation is an operation on one socket.
type socketOperation struct {
	nscall.Batch
	fd int
}

func (e *socketOperation) set(level, name, value int) *nscall.Call {
	return e.Add(unix.SYS_SETSOCKOPT, e.fd, level, name, native.AppendUint32(nil, uint32(value)), 4)
}

func (e *socketOperation) peek(h *header) *nscall.Call {
	return e.Add(unix.SYS_RECVMSG, e.fd, &h.msg, peekFlags)
}

// peekAt makes one peek for each header, the first at offset from, and puts
// SO_PEEK_OFF back. It returns what there was.
func (c *capture) peekAt(fd int, com *Common, from int, headers ...*header) ([]piece, error) {
	e := socketOperation{fd: fd}
	set := e.set(unix.SOL_SOCKET, unix.SO_PEEK_OFF, from)
	peeks := make([]*nscall.Call, len(headers))
	for i, h := range headers {
		if peeks[i] = e.peek(h); from >= 0 && com.Type != unix.SOCK_STREAM {
			e.markBlind(com.ID).IfZero(peeks[i])
		}
	}
	e.set(unix.SOL_SOCKET, unix.SO_PEEK_OFF, com.peekOffset())
	if err := e.Run(c.shield); err != nil {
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
func (c *capture) peekFirst(fd int, com *Common, buf []byte) (piece, bool, error) {
	h := newHeader(make([]byte, unix.SizeofSockaddrAny), buf, make([]byte, controlSize))
	if com.peekOffset() >= 0 {
		pieces, err := c.peekAt(fd, com, -1, h)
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
