package sockets

import (
	"errors"
	"fmt"
	"math"

	"golang.org/x/sys/unix"
)

// An urgent byte ends every read and every count that reaches it, even once the program has taken it
// with MSG_OOB. Only the kernel's memory shows where it is. It is saved in line, with its place.

// urgentTaken is the kernel's TCP_URG_READ.
const urgentTaken = 0x400

// findUrgent notes the urgent byte among those that t has yet to read. The writer may be nil.
func (c *capture) findUrgent(t, writer *tcpSocket) error {
	ready, err := events(t.fd)
	sending := writer != nil && writer.info.Unacked+writer.info.Notsent_bytes > 0
	if err != nil || ready&(unix.POLLIN|unix.POLLPRI) == 0 && !sending {
		return err
	}
	q := newQueueReader()
	if q == nil {
		return hiddenUrgent(ready)
	}
	sock := q.sock(t.fd)
	// The writer forgets its mark only when the reader has it, so it is asked first.
	if sending {
		from := q.sock(writer.fd)
		after, acked := q.Number(from+q.urgentEnd, 4), q.Number(from+q.unacked, 4)
		switch ahead := int32(after - acked); {
		case ahead >= math.MaxUint16:
			// Linux then announces a false place, and a packet that it repeats makes the reader drop the byte there.
			return c.backlog(t.ID, "urgent byte behind over 64 KiB that have yet to be sent")
		case ahead > 0:
			t.Urgent = q.markAt(sock, after-1)
		}
	}
	if arrived := q.mark(sock); arrived != nil && (t.Urgent == nil || arrived.At >= t.Urgent.At) {
		t.Urgent = arrived
	}
	t.shield = c.shield
	return q.Err
}

func hiddenUrgent(ready int16) error {
	if ready&unix.POLLPRI != 0 {
		return busy("urgent byte pending")
	}
	return nil
}

// mark returns the mark that a struct sock knows of, or nil.
func (q *queueReader) mark(sock uint64) *Mark {
	state := q.Number(sock+q.urgent, 2)
	if state == 0 {
		return nil
	}
	m := q.markAt(sock, q.Number(sock+q.urgentAt, 4))
	if m != nil {
		m.Taken = state == urgentTaken
	}
	return m
}

// markAt returns a mark at a sequence number, or nil if a struct sock has been read past it.
func (q *queueReader) markAt(sock, sequence uint64) *Mark {
	at := int32(sequence - q.Number(sock+q.unread, 4))
	if at < 0 {
		return nil
	}
	return &Mark{At: int(at)}
}

// inline makes the calls of during with t's urgent byte among the others.
func (t *tcpSocket) inline(during func(*socketOperation)) error {
	own, _ := t.option(unix.SOL_SOCKET, unix.SO_OOBINLINE)
	e := socketOperation{fd: t.fd}
	e.set(unix.SOL_SOCKET, unix.SO_OOBINLINE, 1)
	during(&e)
	e.set(unix.SOL_SOCKET, unix.SO_OOBINLINE, own)
	return e.Run(t.shield)
}

// unread returns the length of t's receive queue.
func (t *tcpSocket) unread() (int, error) {
	if t.Urgent == nil {
		return unix.IoctlGetInt(t.fd, unix.SIOCINQ)
	}
	n := make([]byte, 4)
	err := t.inline(func(e *socketOperation) { e.Add(unix.SYS_IOCTL, t.fd, unix.SIOCINQ, n) })
	return int(native.Uint32(n)), err
}

// peekAcrossMark fills buf from the head of t's receive queue, and returns how much there was.
func (t *tcpSocket) peekAcrossMark(buf []byte) (n int, err error) {
	at := min(t.Urgent.At, len(buf))
	var results []func() (int, error)
	err = t.inline(func(e *socketOperation) {
		e.set(unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0)
		for _, part := range [][]byte{buf[:at], buf[at:]} {
			if len(part) > 0 {
				results = append(results, e.peek(newHeader(nil, part, nil)).Result)
			}
		}
		e.set(unix.SOL_SOCKET, unix.SO_PEEK_OFF, t.peekOffset())
	})
	for _, result := range results {
		got, errPeek := result()
		n, err = n+got, errors.Join(err, errPeek)
	}
	return n, err
}

// sendMarked writes a stream's bytes, one of which may be urgent.
func sendMarked(fd int, data []byte, m *Mark) error {
	if m != nil && m.At < len(data) {
		if err := unix.Send(fd, data[:m.At+1], unix.MSG_OOB|unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL); err != nil {
			return fmt.Errorf("refill queue: %w", err)
		}
		data = data[m.At+1:]
	}
	return send(fd, nil, data, nil)
}

// passMark takes the urgent byte if the program had, and has counts go past it until t is complete.
func (r *Restored) passMark(t *TCP) error {
	fd := r.fds[t.ID]
	if t.Urgent.Taken {
		if err := await(fd, unix.POLLPRI); err != nil {
			return err
		}
		if _, _, err := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_OOB); err != nil {
			return fmt.Errorf("take the urgent byte: %w", err)
		}
	}
	return setInt(fd, unix.SO_OOBINLINE, 1)
}
