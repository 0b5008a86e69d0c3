package sockets

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/nscall"
)

// While the actor is stopped, the bytes between a writer and its reader are fixed. The kernel
// may still move them along, and holds some on both sides until it acknowledges them. So the
// receive queue is always a prefix of them and the send queue always a suffix, and a suffix that
// is read first meets any prefix that is read later. Nothing needs to be held still.

// A tally is the counters of one end at one instant.
type tally struct {
	state                 uint8
	in, out, unsent       int    // bytes unread, unacknowledged, unsent; the last two count a FIN
	sent, acked, received uint64 // since the start; sent counts bytes alone, the others a FIN too
}

// tally repeats its look until no packet has come in between. They stop coming, as nobody reads.
func (t *tcpSocket) tally() (tally, error) {
	before, err := tcpInfo(t.fd)
	for ; err == nil; before = t.info {
		in, errIn := t.unread()
		out, errOut := unix.IoctlGetInt(t.fd, unix.SIOCOUTQ)
		var info *timedInfo
		if info, err = tcpInfo(t.fd); err != nil {
			break
		}
		if t.info = info; info.Bytes_acked == before.Bytes_acked && info.Bytes_received == before.Bytes_received {
			return tally{
				state: info.State, in: in, out: out, unsent: int(info.Notsent_bytes),
				sent: info.Bytes_sent - info.Bytes_retrans, acked: info.Bytes_acked, received: info.Bytes_received,
			}, errors.Join(errIn, errOut)
		}
	}
	return tally{}, err
}

// syn returns 1 for the end that connected, whose acked counts its SYN, and 0 for the other.
// It is too high for ever once the kernel has counted bytes as sent that were not: see quiet.
func (w tally) syn() int {
	return int(w.acked-w.sent) + w.out - w.unsent - count(wroteFIN(w.state) && w.unsent == 0)
}

// A flow is one direction of a connection.
type flow struct {
	writer, reader *tcpSocket
	w, r           tally
}

// unacknowledged returns how much the reader has received that the writer still holds.
func (f flow) unacknowledged() int { return int(f.r.received-f.w.acked) + count(f.writer.Client) }

// undelivered returns how many bytes had not reached the reader at the time of its tally.
func (f flow) undelivered() int {
	return max(f.w.out-f.unacknowledged()-count(wroteFIN(f.w.state)), 0)
}

func (c *capture) savePair(a, b *tcpSocket) error {
	if err := errors.Join(c.saveInside(a), c.saveInside(b)); err != nil {
		return err
	}
	if err := errors.Join(c.findUrgent(a, b), c.findUrgent(b, a)); err != nil {
		return err
	}
	there, back, err := flows(a, b)
	if err != nil {
		return err
	}
	client, other := there.w.syn(), back.w.syn()
	if client*other != 0 || client+other != 1 {
		if client, err = c.synBySequence(there); err != nil {
			return err
		}
	}
	b.Client, a.Client = client == 0, client == 1 // One that is connected to itself is a client.
	if there.undelivered()+back.undelivered() == 0 {
		return cmp.Or(c.saveInbound(a, back.r.in, nil), c.saveInbound(b, there.r.in, nil))
	}
	// Raising the shield takes too long to fit in a quiet moment.
	return c.shield(func(int) error {
		const tries, rest = 8, 250 * time.Microsecond
		for try := 1; ; try++ {
			if there, back, err = flows(a, b); err != nil {
				return err
			}
			if try == tries || c.quiet(there, back) && c.quiet(back, there) {
				break
			}
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(rest))), nil) // a short sleep only costs a try
		}
		tailB, errB := c.peekUnsent(a, there.undelivered(), there.w.out)
		tailA, errA := c.peekUnsent(b, back.undelivered(), back.w.out)
		if err := errors.Join(errA, errB); err != nil {
			return err
		}
		return cmp.Or(c.saveFlow(there, tailB), c.saveFlow(back, tailA))
	})
}

func flows(a, b *tcpSocket) (there, back flow, err error) {
	ta, errA := a.tally()
	tb, errB := b.tally()
	return flow{a, b, ta, tb}, flow{b, a, tb, ta}, errors.Join(errA, errB)
}

// saveFlow saves what has reached the reader by now, and the rest from the end of tail.
func (c *capture) saveFlow(f flow, tail []byte) (err error) {
	if f.r, err = f.reader.tally(); err != nil {
		return err
	}
	if f.undelivered() > len(tail) {
		return busy("connection to %v has been reset", f.writer.Remote)
	}
	return c.saveInbound(f.reader, f.r.in, tail[len(tail)-f.undelivered():])
}

// quiet reports whether the writer of out is unlikely to send a packet by itself very soon.
//
// While a send queue is open for reading, the kernel answers any packet by
// counting the whole queue as sent. That loses nothing, but the actor would
// wait for a retransmission.
func (c *capture) quiet(out, in flow) bool {
	const (
		margin = 5 * time.Millisecond
		// An acknowledgment is delayed by 40 ms, on a clock that may tick every 10 ms.
		ackDueSoon = 25
	)
	t := out.writer
	e, err := c.findTCP(t.tuple())
	// With a packet to send and room for it, only pacing can be holding it.
	mss := int(t.info.Snd_mss)
	paced := out.w.unsent >= mss && int(t.info.Snd_wnd)-(out.w.out-out.w.unsent) >= mss
	ackDue := in.unacknowledged() > 0 && t.info.Last_data_recv >= ackDueSoon
	return err == nil && !paced && !ackDue && (!e.timer || e.expires >= margin)
}

// The queues that repair mode can select.
const noQueue, receiveQueue, sendQueue = 0, 1, 2

// repair adds the calls of during to e, with a queue of t selected, and returns the call that selects it.
func (e *socketOperation) repair(t *tcpSocket, queue int, during func()) (opened *nscall.Call) {
	reuse, _ := t.option(unix.SOL_SOCKET, unix.SO_REUSEADDR)
	e.fd = t.fd
	e.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	opened = e.set(unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, queue)
	during()
	e.set(unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, noQueue)
	e.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP)
	e.set(unix.SOL_SOCKET, unix.SO_REUSEADDR, reuse) // leaving repair mode clears it
	return opened
}

// sequence returns the number that follows the last byte of one of t's queues.
func (c *capture) sequence(t *tcpSocket, queue int) (uint32, error) {
	var e socketOperation
	var read *nscall.Call
	value := make([]byte, 4)
	e.repair(t, queue, func() {
		read = e.Add(unix.SYS_GETSOCKOPT, t.fd, unix.SOL_TCP, unix.TCP_QUEUE_SEQ, value, native.AppendUint32(nil, 4))
	})
	if err := e.Run(c.shield); err != nil {
		return 0, err
	}
	_, err := read.Result()
	return native.Uint32(value), err
}

// synBySequence is like tally.syn for the writer, but always right, and slow.
func (c *capture) synBySequence(f flow) (syn int, err error) {
	err = c.shield(func(int) error {
		written, err := c.sequence(f.writer, sendQueue)
		for err == nil {
			before := f.r.received
			arrived, errArrived := c.sequence(f.reader, receiveQueue)
			f.r, err = f.reader.tally()
			if err = cmp.Or(err, errArrived); f.r.received == before {
				syn = int(f.w.acked-f.r.received) + f.w.out - int(written-arrived)
				break
			}
		}
		return err
	})
	if err == nil && syn != 0 && syn != 1 {
		err = busy("connection to %v has been reset", f.writer.Remote)
	}
	return syn, err
}

// peekUnsent returns the last n bytes of a send queue that held about size, or all that it still has.
func (c *capture) peekUnsent(t *tcpSocket, n, size int) ([]byte, error) {
	if n == 0 {
		return nil, nil
	}
	const slack = 128 << 10 // the first packet may begin with acknowledged bytes
	h := newHeader(nil, make([]byte, size+slack), nil)
	clear(h.data) // take the page faults now
	var e socketOperation
	var peeked *nscall.Call
	opened := e.repair(t, sendQueue, func() { peeked = e.peek(h) })
	if err := e.Run(c.shield); err != nil {
		return nil, err
	}
	_, errOpen := opened.Result()
	got, errPeek := peeked.Result()
	if err := errors.Join(errOpen, errPeek); err != nil {
		return nil, fmt.Errorf("read send queue: %w", err)
	}
	return h.data[max(got-n, 0):got], nil
}

// saveInbound saves the first n bytes of the receive queue, and then tail.
func (c *capture) saveInbound(t *tcpSocket, n int, tail []byte) error {
	t.Inbound, t.Delivered = tail, n
	if err := c.chargeTCP(n + len(tail)); err != nil || n == 0 {
		return err
	}
	head := make([]byte, n, n+len(tail))
	got, err := c.peekInbound(t, head)
	if err != nil {
		return err
	}
	if got != n {
		return busy("urgent byte pending")
	}
	t.Inbound = append(head, tail...)
	return nil
}

func (c *capture) peekInbound(t *tcpSocket, buf []byte) (int, error) {
	if t.Urgent != nil {
		return t.peekAcrossMark(buf)
	}
	p, _, err := c.peekFirst(t.fd, &t.Common, buf)
	return len(p.data), err
}

// saveDelivered saves the bytes of a connection on which no more can arrive.
func (c *capture) saveDelivered(t *tcpSocket) error {
	if err := c.findUrgent(t, nil); err != nil {
		return err
	}
	n, err := t.unread()
	if err != nil {
		return err
	}
	return c.saveInbound(t, n, nil)
}
