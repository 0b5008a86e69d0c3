package gateway

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// boundUnsent keeps a client that has stopped reading from holding megabytes of the host's socket memory.
// Bytes in flight do not count, so it slows nobody.
func boundUnsent(_, _ string, raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, tunnel.Window/2)
	})
	return errors.Join(closed, err)
}

// A clientListener gives connections that are reset if the gateway dies. The kernel
// would close them in good order, and a stream that was cut off would look whole.
type clientListener struct{ net.Listener }

func (l clientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	tcp := conn.(*net.TCPConn)
	_ = tcp.SetLinger(0) // It is open.
	return clientConn{tcp}, nil
}

type clientConn struct{ *net.TCPConn }

func (c clientConn) Close() error {
	_ = c.SetLinger(-1) // It fails only if Close does.
	return c.TCPConn.Close()
}

// NetConn is for tunnel.Abort.
func (c clientConn) NetConn() net.Conn { return c.TCPConn }
