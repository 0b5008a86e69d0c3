package relay

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// counters are what the kernel has counted of a socket. Only their differences mean anything.
type counters struct {
	// Taken counts the bytes that have left the receive queue, and Written those given to the send queue.
	Taken, Written uint64
	// Queued is Written again, as far as that can be had without regard to the socket's state.
	Queued uint64

	over bool
}

// count reads the counters of a socket that nothing uses meanwhile.
// From then on the socket has urgent bytes in line with the others, for one that is not hides all behind it from a count.
func count(fd int) (counters, error) {
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1); err != nil {
		return counters{}, err
	}
	for {
		before, errBefore := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
		unread, errIn := unix.IoctlGetInt(fd, unix.SIOCINQ)
		unacked, errOut := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
		if err := errors.Join(errBefore, errIn, errOut, err); err != nil {
			return counters{}, err
		}
		if info.Bytes_received != before.Bytes_received || info.Bytes_acked != before.Bytes_acked {
			continue // A packet came in between.
		}
		c := counters{
			Taken: info.Bytes_received - uint64(unread), Written: info.Bytes_acked + uint64(unacked),
			Queued: info.Bytes_sent - info.Bytes_retrans + uint64(info.Notsent_bytes), over: info.State == unix.BPF_TCP_CLOSE,
		}
		// The end of a stream is counted like a byte.
		if slices.Contains([]uint8{unix.BPF_TCP_CLOSE_WAIT, unix.BPF_TCP_CLOSING, unix.BPF_TCP_LAST_ACK, unix.BPF_TCP_CLOSE}, info.State) {
			c.Taken--
		}
		if info.State != unix.BPF_TCP_ESTABLISHED && info.State != unix.BPF_TCP_CLOSE_WAIT {
			c.Written--
		}
		return c, nil
	}
}

var errWasReset = errors.New("it was reset while no worker ran")

// since returns how far a socket has come since its counters were first.
func since(fd int, first counters) (taken, written uint64, err error) {
	now, err := count(fd)
	if err != nil {
		return 0, 0, err
	}
	taken, written = now.Taken-first.Taken, now.Written-first.Written
	// A connection that is over may have had no ends to count. Then its error is still
	// pending, or else a write has taken it, and so this side had not ended.
	if events, err := pending(fd); now.over && (err != nil || events&unix.POLLERR != 0 || written != now.Queued-first.Queued) {
		if err == nil && events&unix.POLLERR != 0 && endedFirst(fd) {
			return taken, now.Queued - first.Queued, nil
		}
		return 0, 0, errWasReset
	}
	return taken, written, nil
}

// endedFirst reports whether the peer's orderly end came before the pending error. A peek behind the
// last byte then finds that end and leaves the error. Otherwise it takes the error, and the socket is given up.
func endedFirst(fd int) bool {
	unread, err := unix.IoctlGetInt(fd, unix.SIOCINQ)
	if err != nil || unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, unread) != nil {
		return false
	}
	n, _, err := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, -1) == nil && n == 0 && err == nil
}
