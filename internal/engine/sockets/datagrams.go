package sockets

import (
	"bytes"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/nscall"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A peek at an offset skips an empty datagram that has been peeked at before. A
// plain peek does not, so the first in a queue can always be seen. Any other can
// be seen once, and then the queue cannot be saved until it has been seen empty.

// blindMark is the modification time of a socket whose queue may hide an empty datagram.
// The operation that sees the datagram sets it, so every later worker knows.
//
// Linux gives a new socket the times of the closed one whose memory it takes. So the
// access time says whose mark it is: the inode number, with the mark's nanoseconds.
var blindMark = unix.Timespec{Sec: 1, Nsec: 0x57e7}

// isBlind reports whether a socket bears a mark of its own. One that names no socket
// counts, because the release before this one set such marks on actors that may still run.
func isBlind(st *unix.Stat_t) bool {
	inherited := st.Atim.Nsec == blindMark.Nsec && uint64(st.Atim.Sec) != st.Ino
	return st.Mtim == blindMark && !inherited
}

const (
	pieceSize      = 16 << 10
	piecesAtOnce   = 32
	scratchPerCall = pieceSize + controlSize + unix.SizeofSockaddrAny
)

func (e *socketOperation) markBlind(inode uint64) *nscall.Call {
	return e.Add(unix.SYS_UTIMENSAT, e.fd, 0, amd64.Words(inode, uint64(blindMark.Nsec), uint64(blindMark.Sec), uint64(blindMark.Nsec)), 0)
}

// forgetIfDrained takes the mark from a socket whose queue is empty.
func (c *Common) forgetIfDrained(fd int) error {
	if ready, err := events(fd); err != nil || ready&unix.POLLIN != 0 {
		return err
	}
	c.blind = false
	return unix.Futimes(fd, make([]unix.Timeval, 2))
}

// peekDatagrams reads a whole queue of datagrams, which poll says is not empty.
func (c *capture) peekDatagrams(fd int, com *Common, limit int) ([]piece, error) {
	head, ok, err := c.peekFirst(fd, com, make([]byte, 1))
	var rest []piece
	switch own := com.peekOffset(); {
	case !ok || err != nil:
	case com.blind:
		err = c.backlog(com.ID, "empty datagram behind others in a socket's queue")
	case own > 0 || own == 0 && len(head.data) == 0: // the program's own peeks may have hidden one
		err = c.backlog(com.ID, "datagrams that were peeked at with SO_PEEK_OFF")
	default:
		rest, err = c.peekQueue(fd, com, limit)
	}
	if !ok || err != nil || len(head.data) > 0 {
		closeAll(head.fds)
		return rest, err
	}
	return append([]piece{head}, rest...), nil
}

// peekQueue reads a queue up to the first piece that brings the count to limit
// bytes. The pieces of a datagram are joined. The caller owns the descriptors.
func (c *capture) peekQueue(fd int, com *Common, limit int) (out []piece, err error) {
	if c.scratch == nil {
		c.scratch = make([]byte, piecesAtOnce*scratchPerCall)
	}
	headers := make([]*header, piecesAtOnce)
	if com.Type == unix.SOCK_SEQPACKET && com.ShutRead {
		headers = headers[:1] // a peek past its end would look like an empty packet
	}
	err = c.shield(func(int) error {
		for off := 0; ; {
			for i := range headers {
				b := c.scratch[i*scratchPerCall:][:scratchPerCall]
				headers[i] = newHeader(b[pieceSize+controlSize:], b[:pieceSize], b[pieceSize:][:controlSize])
			}
			pieces, err := c.peekAt(fd, com, off, headers...)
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
					return nil
				}
			}
			if len(pieces) < len(headers) {
				return err
			}
		}
	})
	if err != nil {
		closePieces(out)
		return nil, err
	}
	return out, nil
}

// checkNoneHidden fails unless pieces hold all the descriptors in a Unix socket's queue.
func checkNoneHidden(fd int, pieces []piece) error {
	info, err := os.ReadFile("/proc/self/fdinfo/" + strconv.Itoa(fd))
	if err != nil {
		return err
	}
	seen := 0
	for _, p := range pieces {
		seen += len(p.fds)
	}
	if !bytes.Contains(info, fmt.Appendf(nil, "scm_fds: %d\n", seen)) {
		return busy("descriptors in an empty packet at the end of a closed connection")
	}
	return nil
}
