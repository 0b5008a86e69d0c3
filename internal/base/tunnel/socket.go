package tunnel

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Socket is a TCP connection that never ends in good order after a failure: its peer
// is reset if this process dies, and its Read reports a reset also if a Write has met that first.
// The kernel gives a socket's error once, and after that an end of file.
type Socket struct {
	Conn
	tcp *net.TCPConn

	mu sync.Mutex // Held during each write to the kernel, which never waits.
	// failure is the first error that a write has taken.
	failure error
}

// NewSocket takes over conn.
func NewSocket(conn *net.TCPConn) *Socket {
	_ = conn.SetLinger(0) // It fails only if every other call does.
	return &Socket{Conn: conn, tcp: conn}
}

// Read implements net.Conn.
func (s *Socket) Read(p []byte) (int, error) {
	n, err := s.read(p)
	if errors.Is(err, io.EOF) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.failure != nil && !errors.Is(s.failure, syscall.EPIPE) { // EPIPE is for a reset that has followed the peer's end.
			err = &net.OpError{Op: "read", Net: "tcp", Err: s.failure}
		}
	}
	return n, err
}

// read is that of net.TCPConn, except at an urgent byte. A read that begins there gives way to any signal with EAGAIN, and no event follows.
func (s *Socket) read(p []byte) (n int, err error) {
	raw, err := s.tcp.SyscallConn()
	if err != nil || len(p) == 0 {
		return 0, err
	}
	interrupted := raw.Read(func(fd uintptr) bool {
		for {
			if n, err = syscall.Read(int(fd), p); !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
				return true
			}
			if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); ready == 0 && err == nil {
				return false
			}
		}
	})
	switch {
	case interrupted != nil:
		return 0, interrupted
	case err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: os.NewSyscallError("read", err)}
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// Write implements net.Conn.
func (s *Socket) Write(p []byte) (written int, err error) {
	raw, err := s.tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	interrupted := raw.Write(func(fd uintptr) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		for written < len(p) && err == nil {
			switch n, failure := syscall.Write(int(fd), p[written:]); {
			case failure == nil:
				written += n
			case errors.Is(failure, syscall.EAGAIN):
				return false
			case !errors.Is(failure, syscall.EINTR):
				s.failure = cmp.Or(s.failure, failure)
				err = &net.OpError{Op: "write", Net: "tcp", Err: os.NewSyscallError("write", failure)}
			}
		}
		return true
	})
	return written, cmp.Or(interrupted, err)
}

// Finish is CloseWrite, and returns once the peer has acknowledged all that was written, or else [ErrReset].
func (s *Socket) Finish() (err error) {
	raw, failure := s.tcp.SyscallConn()
	if failure != nil {
		return ErrReset
	}
	_ = s.tcp.CloseWrite() // It fails once the connection has ended.
	failure = raw.Write(func(fd uintptr) (done bool) {
		done, err = Finished(int(fd))
		return done
	})
	if failure != nil {
		return ErrReset
	}
	return err
}

// Finished reports whether a TCP socket whose sending side is shut down has nothing more to wait for, and [ErrReset] if bytes were lost.
func Finished(fd int) (done bool, _ error) {
	info, errInfo := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
	unacked, errCount := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	// The end itself counts as one. A peer that has closed may answer it with a reset.
	if errInfo != nil || errCount != nil || info.State == unix.BPF_TCP_CLOSE && unacked > 1 {
		return true, ErrReset
	}
	return unacked == 0 || info.State == unix.BPF_TCP_CLOSE, nil
}

// Queued returns the bytes in a queue, such as [unix.SIOCOUTQ], or 0 once it is closed.
func (s *Socket) Queued(queue uint) (n int) {
	if raw, err := s.tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), queue) })
	}
	return n
}

// SyscallConn implements [syscall.Conn].
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return s.tcp.SyscallConn() }

// Close closes the connection in good order.
func (s *Socket) Close() error {
	_ = s.tcp.SetLinger(-1) // It fails only if Close does.
	return s.tcp.Close()
}

// NetConn is for [Abort].
func (s *Socket) NetConn() net.Conn { return s.tcp }

// BoundUnsent has writes wait while so many bytes are unsent. It does nothing once the socket is closed.
func (s *Socket) BoundUnsent(n int) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, n) })
	}
}
