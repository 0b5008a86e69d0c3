package sockets

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// While the actor is stopped, the bytes between a writer and its reader are
// fixed. The kernel may still move them along, and holds some on both sides
// until it acknowledges them. So the receive queue is always a prefix of them,
// the send queue is always a suffix, and one steady look at the counters gives
// their number. Nothing needs to be held still.

// A tally is the counters of one end at one instant.
type tally struct {
	state                    uint8
	in, out, unsent          int    // bytes unread, unacknowledged, unsent; the last two count a FIN
	sent, acked, received    uint64 // since the start; sent counts bytes alone, the others a FIN too
	segmentsIn, segmentsSent uint32
}

func (t *tcpSocket) tally() (tally, error) {
	info, err := tcpInfo(t.fd)
	if err != nil {
		return tally{}, err
	}
	t.info = info
	in, errIn := unix.IoctlGetInt(t.fd, unix.SIOCINQ)
	out, errOut := unix.IoctlGetInt(t.fd, unix.SIOCOUTQ)
	return tally{
		state: info.State, in: in, out: out, unsent: int(info.Notsent_bytes),
		sent: info.Bytes_sent - info.Bytes_retrans, acked: info.Bytes_acked, received: info.Bytes_received,
		segmentsIn: info.Segs_in, segmentsSent: info.Segs_out,
	}, errors.Join(errIn, errOut)
}

// syn returns 1 for the end that connected, whose acked counts its SYN, and 0 for the other.
func (w tally) syn(r tally) int {
	if w.out == w.unsent { // nothing is in flight
		return int(w.acked - r.received)
	}
	return int(w.acked-w.sent) + w.out - w.unsent - count(wroteFIN(w.state) && w.unsent == 0)
}

// unacknowledged returns how much r has received that w still holds.
func (w tally) unacknowledged(r tally) int { return int(r.received-w.acked) + w.syn(r) }

// undelivered returns how many of w's bytes have not reached r.
func (w tally) undelivered(r tally) int {
	return max(w.out-w.unacknowledged(r)-count(wroteFIN(w.state)), 0)
}

// errMoving says that packets or timers got in the way of a look.
var errMoving = errors.New("connection is moving")

// errUnshielded says that a send queue must be read.
var errUnshielded = errors.New("no shield is up")

func (c *capture) savePair(a, b *tcpSocket) error {
	if err := errors.Join(c.saveInside(a), c.saveInside(b)); err != nil {
		return err
	}
	const tries, rest = 8, 250 * time.Microsecond
	for range tries {
		err := c.savePairBytes(a, b, false)
		if errors.Is(err, errUnshielded) { // raising it takes too long to fit in a quiet moment
			err = c.shield(func() error { return c.savePairBytes(a, b, true) })
		}
		if !errors.Is(err, errMoving) {
			return err
		}
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(rest))), nil) // a short sleep only costs a try
	}
	return busy("connection to %v does not come to rest", a.Remote)
}

func (c *capture) savePairBytes(a, b *tcpSocket, shielded bool) error {
	var looks [4]tally
	for i := range looks {
		var err error
		if looks[i], err = []*tcpSocket{a, b}[i%2].tally(); err != nil {
			return err
		}
	}
	ta, tb := looks[0], looks[1]
	if ta != looks[2] || tb != looks[3] || ta.syn(tb)*tb.syn(ta) != 0 || ta.syn(tb)+tb.syn(ta) != 1 {
		return errMoving
	}
	a.Client, b.Client = ta.syn(tb) == 1, tb.syn(ta) == 1
	toA, toB := tb.undelivered(ta), ta.undelivered(tb)
	if toA+toB > 0 {
		if !shielded {
			return errUnshielded
		}
		if err := errors.Join(c.quiet(a, ta, tb), c.quiet(b, tb, ta)); err != nil {
			return err
		}
	}
	// Send queues come first, while it is certain to be quiet.
	tailA, errA := c.peekUnsent(b, toA, tb.out)
	tailB, errB := c.peekUnsent(a, toB, ta.out)
	if err := errors.Join(errA, errB); err != nil {
		return err
	}
	return cmp.Or(c.saveInbound(a, ta.in, tailA), c.saveInbound(b, tb.in, tailB))
}

// quiet returns errMoving if t may send a packet by itself very soon.
//
// While a send queue is open for reading, the kernel answers any packet by
// counting the whole queue as sent. That loses nothing, but the actor would
// wait for a retransmission.
func (c *capture) quiet(t *tcpSocket, own, peer tally) error {
	const (
		margin = 5 * time.Millisecond
		// An acknowledgment is delayed by 40 ms, on a clock that may tick every 10 ms.
		ackDueSoon = 25
	)
	e, err := c.findTCP(t.tuple())
	if err != nil {
		return err
	}
	// With a packet to send and room for it, only pacing can be holding it.
	mss := int(t.info.Snd_mss)
	paced := own.unsent >= mss && int(t.info.Snd_wnd)-(own.out-own.unsent) >= mss
	ackDue := peer.unacknowledged(own) > 0 && t.info.Last_data_recv >= ackDueSoon
	if paced || ackDue || e.timer && e.expires < margin {
		return errMoving
	}
	return nil
}

// peekUnsent returns the last n bytes of a send queue that holds about size.
func (c *capture) peekUnsent(t *tcpSocket, n, size int) ([]byte, error) {
	if n == 0 {
		return nil, nil
	}
	const noQueue, sendQueue = 0, 2
	const slack = 128 << 10 // the first packet may begin with acknowledged bytes
	reuse, _ := t.option(unix.SOL_SOCKET, unix.SO_REUSEADDR)
	h := newHeader(nil, make([]byte, size+slack), nil)
	clear(h.data) // take the page faults now

	e := socketErrand{fd: t.fd}
	e.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	opened := e.set(unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, sendQueue)
	peeked := e.peek(h)
	e.set(unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, noQueue)
	e.set(unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF_NO_WP)
	e.set(unix.SOL_SOCKET, unix.SO_REUSEADDR, reuse) // leaving repair mode clears it
	if err := e.Run(c.shield); err != nil {
		return nil, err
	}
	_, errOpen := opened.Result()
	got, errPeek := peeked.Result()
	if err := errors.Join(errOpen, errPeek); err != nil {
		return nil, fmt.Errorf("read send queue: %w", err)
	}
	if got < n {
		return nil, errMoving
	}
	return h.data[got-n : got], nil
}

// saveInbound saves the first n bytes of the receive queue, and then tail.
func (c *capture) saveInbound(t *tcpSocket, n int, tail []byte) error {
	t.Inbound, t.Delivered = tail, n
	if err := c.charge(n + len(tail)); err != nil || n == 0 {
		return err
	}
	p, _, err := c.peekFirst(t.fd, &t.Common, make([]byte, n, n+len(tail)))
	if err != nil {
		return err
	}
	if len(p.data) != n {
		return busy("urgent byte pending")
	}
	t.Inbound = append(p.data, tail...)
	return nil
}

// saveDelivered saves the bytes of a connection on which no more can arrive.
func (c *capture) saveDelivered(t *tcpSocket) error {
	n, err := unix.IoctlGetInt(t.fd, unix.SIOCINQ)
	if err != nil {
		return err
	}
	return c.saveInbound(t, n, nil)
}
