package relay

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/inject"
)

// The buffers of a socket that faces an actor, as the kernel counts them. They are fixed,
// so that a peer that has stalled holds little of the host's memory.
const sendBuffer, receiveBuffer = tunnel.Window / 2, 3 * tunnel.Window / 2

// A socket is a TCP socket as the End of a stream.
type socket struct {
	file      *os.File
	raw       syscall.RawConn
	delivered atomic.Uint64
	flushed   atomic.Bool
	// passed is how much had been delivered when holds last found none of that waiting.
	passed atomic.Uint64
	// active is when bytes last passed, by fence.Now.
	active atomic.Int64
	// origin is what the kernel had counted as received at the stream's offset 0. It is nil if the connection was over before that was read.
	origin *uint64
	// facesActor says that its peer is an actor's socket.
	facesActor bool
	// seeks says that a peek may leave SO_PEEK_OFF set: the kernel has that for TCP, and no other process will read the socket.
	seeks bool
	// behind, unless nil, is its peer, which passes all on to the real far end.
	behind *inject.Link

	mu   sync.Mutex // Held during calls that use or change the fields below.
	kept uint64
	// broken says that a write has taken the error that would have told a reset from an orderly end.
	broken bool
	copied outputCopy
}

// newSocket takes over fd, whose receive queue begins at the offset kept.
func newSocket(fd int, kept, delivered uint64) (*socket, error) {
	err := errors.Join(
		unix.SetNonblock(fd, true),
		// If all its holders die, its peer must not see an orderly end.
		unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
		unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NODELAY, 1))
	s := &socket{file: os.NewFile(uintptr(fd), "socket"), kept: kept}
	s.delivered.Store(delivered)
	s.passed.Store(math.MaxUint64)
	s.active.Store(int64(fence.Now()))
	if err == nil {
		s.raw, err = s.file.SyscallConn()
	}
	if err != nil {
		s.file.Close()
		return nil, err
	}
	_ = s.seek(-1) // The last worker may have died within a peek. A kernel that lacks the option refuses it.
	return s, nil
}

func (s *socket) control(f func(fd int) error) (err error) {
	closed := s.raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return cmp.Or(closed, err)
}

// fixBuffers sizes a socket that faces an actor.
func (s *socket) fixBuffers(receive int) error {
	return s.control(func(fd int) error {
		// The kernel doubles what it is given. Without privilege, as in tests, it sets a limit.
		set := func(forced, plain, size int) error {
			if unix.SetsockoptInt(fd, unix.SOL_SOCKET, forced, size/2) == nil {
				return nil
			}
			return unix.SetsockoptInt(fd, unix.SOL_SOCKET, plain, size/2)
		}
		return errors.Join(
			set(unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, sendBuffer), set(unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, receive),
			unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, receive))
	})
}

// boundFar fixes how much a socket that faces another host holds for a peer that has stalled. The window can only grow.
func (s *socket) boundFar(window int) error {
	unsent := sendBuffer
	if s.behind != nil {
		unsent -= inject.Held
	}
	return s.control(func(fd int) error {
		const receiveLocked = 2
		// Without privilege, only a high low-water mark enlarges the buffer beyond the host's small limit.
		return errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, window),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, receiveLocked),
			unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, unsent))
	})
}

// undoOptions takes from a socket that was the actor's whatever would hold bytes back or hide them.
func (s *socket) undoOptions() error {
	return s.control(func(fd int) error {
		return errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, -1),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1),
			unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_CORK, 0))
	})
}

// reset cuts the connection off at once, whoever else holds the socket.
func (s *socket) reset() {
	_ = s.control(sockets.Reset) // One that has ended needs no reset.
	if s.behind != nil {
		s.behind.Reset()
	}
}

// wait calls try whenever the socket may have changed, until it reports true.
func (s *socket) wait(ctx context.Context, writing bool, try func(fd int) bool) error {
	poll, setDeadline := s.raw.Read, s.file.SetReadDeadline
	if writing {
		poll, setDeadline = s.raw.Write, s.file.SetWriteDeadline
	}
	defer context.AfterFunc(ctx, func() { _ = setDeadline(time.Unix(1, 0)) })() // A file that is closed wakes too.
	for ctx.Err() == nil {
		err := poll(func(fd uintptr) bool { return try(int(fd)) })
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if err := setDeadline(time.Time{}); err != nil { // It was this wait's or an earlier one's.
			return err
		}
	}
	return context.Cause(ctx)
}

func (s *socket) Offsets() (kept, delivered uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.kept, s.delivered.Load()
}

func (s *socket) Await(ctx context.Context, offset uint64) (available uint64, err error) {
	failure := s.wait(ctx, false, func(fd int) bool {
		available, err = s.look(fd)
		return available > offset || err != nil
	})
	if available > offset {
		err = nil
	}
	return available, cmp.Or(failure, err)
}

// look returns how far the stream has come into the socket, and io.EOF or tunnel.ErrReset if it ends there.
func (s *socket) look(fd int) (available uint64, end error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The count is read last: no byte can follow an end that was seen before it.
	events, errPoll := pending(fd)
	n, errCount := unix.IoctlGetInt(fd, unix.SIOCINQ)
	switch available = s.kept + uint64(n); {
	case errPoll != nil || errCount != nil:
		return 0, tunnel.ErrReset
	case events&unix.POLLERR != 0 || s.broken:
		// A peer that has closed is forgotten after a minute, and then answers with a reset. That must wait until its last byte is safe.
		if end = tunnel.ErrReset; !s.flushed.Load() && s.endedAt(fd, available) {
			end = io.EOF
		}
	case events&unix.POLLRDHUP != 0:
		end = io.EOF
	}
	return available, end
}

// ending returns the end that look finds, or nil.
func (s *socket) ending() (end error) {
	_ = s.control(func(fd int) error { _, end = s.look(fd); return nil }) // One that is closed is not saved.
	return end
}

// endedAt reports whether the peer's orderly end has arrived, after so many bytes. The kernel counts it as one more.
func (s *socket) endedAt(fd int, length uint64) bool {
	info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
	// A reset from this side clears the count.
	return err == nil && s.origin != nil && info.Bytes_received != 0 && info.Bytes_received == *s.origin+length+1
}

func pending(fd int) (int16, error) {
	fds := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
	for {
		if _, err := unix.Poll(fds, 0); !errors.Is(err, unix.EINTR) {
			return fds[0].Revents, err
		}
	}
}

// skipped takes the bytes that lie before those that a peek is for. Nobody reads it.
var skipped [64 << 10]byte

func (s *socket) Peek(p []byte, offset uint64) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.peekLocked(p, offset)
}

func (s *socket) peekLocked(p []byte, offset uint64) (n int) {
	if offset < s.kept {
		return 0
	}
	skip := int(offset - s.kept)
	if s.seeks && s.seek(skip) == nil {
		skip = 0
	}
	var buffers [][]byte
	for left := skip; left > 0; left -= len(skipped) {
		buffers = append(buffers, skipped[:min(left, len(skipped))])
	}
	_ = s.control(func(fd int) (err error) { // Await tells of any failure.
		n, _, _, _, err = unix.RecvmsgBuffers(fd, append(buffers, p), nil, unix.MSG_PEEK)
		return err
	})
	return max(n-skip, 0)
}

// seek has the next peek begin after so many bytes.
func (s *socket) seek(skip int) error {
	return s.control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, skip) })
}

func (s *socket) Discard(offset uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.kept < offset {
		s.active.Store(int64(fence.Now()))
		err := s.control(func(fd int) error {
			n, _, err := unix.Recvfrom(fd, skipped[:min(offset-s.kept, uint64(len(skipped)))], unix.MSG_TRUNC)
			if errors.Is(err, unix.EAGAIN) {
				// A read that begins at an urgent byte gives way to any signal.
				if unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ); unread > 0 {
					return nil
				}
			}
			if err == nil && n == 0 {
				err = io.ErrUnexpectedEOF
			}
			s.kept += uint64(max(n, 0))
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *socket) Deliver(ctx context.Context, p []byte) (err error) {
	failure := s.wait(ctx, true, func(fd int) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		for len(p) > 0 {
			n, errSend := unix.SendmsgN(fd, p, nil, nil, unix.MSG_NOSIGNAL)
			if errors.Is(errSend, unix.EAGAIN) {
				return false
			} else if errSend != nil {
				s.broken, err = true, tunnel.ErrReset
				break
			}
			p = p[n:]
			s.delivered.Add(uint64(n))
			s.active.Store(int64(fence.Now()))
		}
		return true
	})
	return cmp.Or(failure, err)
}

func (s *socket) Finish(ctx context.Context) (err error) {
	var shutdown sync.Once // Each would wake this wait again.
	failure := s.wait(ctx, true, func(fd int) (done bool) {
		shutdown.Do(func() { _ = unix.Shutdown(fd, unix.SHUT_WR) }) // It fails once the connection has ended.
		done, err = tunnel.Finished(fd)
		return done
	})
	if err = cmp.Or(failure, err); err != nil || s.behind == nil {
		return err
	}
	return s.behind.Finish(ctx)
}

// local returns its address, or the zero value once it is closed.
func (s *socket) local() netip.AddrPort { return s.atPeer()[1] }

// atPeer returns the local and the remote address of its peer.
func (s *socket) atPeer() (at [2]netip.AddrPort) {
	_ = s.control(func(fd int) (err error) { at[1], at[0], err = sockets.Addresses(fd); return err }) // One that is closed has none.
	return at
}

func (s *socket) Flushed() {
	if !s.flushed.Swap(true) && s.facesActor {
		_ = s.probe(1) // One that is closed needs none.
	}
}

// probe turns keep-alives on or off. Towards an actor they only tell whether a socket that has ended is still open. One that
// is not answers with a reset, so they wait until the last byte is safe: no move or restart can carry on from there.
func (s *socket) probe(on int) error {
	return s.control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, on) })
}

// owes reports whether its peer has ended in good order, and that end has yet to be passed on.
func (s *socket) owes() bool {
	var events int16
	err := s.control(func(fd int) (err error) { events, err = pending(fd); return err })
	return err == nil && events&unix.POLLRDHUP != 0 && !s.flushed.Load()
}

func (s *socket) isBroken() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.broken
}

// received returns how far the stream has come into the socket.
func (s *socket) received() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.receivedLocked()
}

func (s *socket) receivedLocked() uint64 {
	var n int
	_ = s.control(func(fd int) (err error) { n, err = unix.IoctlGetInt(fd, unix.SIOCINQ); return err }) // One that is closed has no more.
	return s.kept + uint64(n)
}
