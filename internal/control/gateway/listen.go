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

// A clientListener gives connections that never end in good order after a failure.
type clientListener struct{ net.Listener }

func (l clientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tunnel.NewSocket(conn.(*net.TCPConn)), nil
}
