package gateway

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// clientOptions keeps a client that has stopped reading from holding megabytes of the host's socket memory.
// Bytes in flight do not count, so it slows nobody. It also has urgent bytes read with the others, and not dropped.
func clientOptions(_, _ string, raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) {
		err = errors.Join(
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, tunnel.Window/2),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_OOBINLINE, 1))
	})
	return errors.Join(closed, err)
}

// A clientListener gives connections that never end in good order after a failure.
type clientListener struct{ net.Listener }

func (l clientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &clientSocket{Socket: tunnel.NewSocket(conn.(*net.TCPConn))}, nil
}
