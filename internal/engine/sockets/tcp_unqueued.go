package sockets

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"
)

// A listener whose backlog is full drops the end of a handshake. The client has its connection
// all the same, and may write. Nothing acknowledges those bytes, so its send queue has them all.

// mostWaiting is how many clients a restore can put in one accept queue: the default of net.core.somaxconn.
const mostWaiting = 4096

// saveUnqueued saves what such clients have written. They then count as having no hidden bytes.
func (c *capture) saveUnqueued(clients []*tcpSocket) error {
	unqueued := slices.DeleteFunc(slices.Clone(clients), func(t *tcpSocket) bool { return t.queued || !t.wrote })
	if len(unqueued) == 0 || len(clients) > mostWaiting {
		return nil
	}
	return c.shield(func(int) error {
		for _, t := range unqueued {
			if err := c.saveSendQueue(t); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *capture) saveSendQueue(t *tcpSocket) error {
	held, err := unix.IoctlGetInt(t.fd, unix.SIOCOUTQ)
	if err != nil {
		return err
	}
	written := max(held-count(t.ShutWrite), 0)
	data, err := c.peekUnsent(t, written, held)
	if err != nil {
		return err
	}
	var urgent *Mark
	if q := newQueueReader(); q != nil {
		urgent = q.sentMark(q.sock(t.fd))
		err = q.Err
	}
	info, errInfo := tcpInfo(t.fd)
	if err = cmp.Or(err, errInfo); err != nil {
		return err
	}
	if info.Bytes_acked > 1 || len(data) != written { // The one is its SYN.
		return busy("a client has just got into the queue at %v", t.Remote)
	}
	t.Outbound, t.Urgent, t.wrote = slices.Clone(data), urgent, false
	return c.chargeTCP(len(data))
}

// sentMark returns the place of an urgent byte among those that a socket has yet to deliver, or nil.
func (q *queueReader) sentMark(sock uint64) *Mark {
	if ahead := int32(q.Number(sock+q.urgentEnd, 4) - q.Number(sock+q.unacked, 4)); ahead > 0 {
		return &Mark{At: int(ahead) - 1}
	}
	return nil
}
