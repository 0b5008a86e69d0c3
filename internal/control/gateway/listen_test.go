package gateway

import (
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// accepted returns both ends of a client's connection.
func accepted(t *testing.T) (client, server *net.TCPConn) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := rpc.Listen(t.Context(), "127.0.0.1:0", clientOptions)
	check(err)
	defer l.Close()
	far, err := net.Dial("tcp", l.Addr().String())
	check(err)
	t.Cleanup(func() { far.Close() })
	near, err := l.Accept()
	check(err)
	t.Cleanup(func() { near.Close() })
	return far.(*net.TCPConn), near.(*net.TCPConn)
}

func onSocket(t *testing.T, conn *net.TCPConn, use func(fd int) error) {
	t.Helper()
	raw, err := conn.SyscallConn()
	if err == nil {
		closed := raw.Control(func(fd uintptr) { err = use(int(fd)) })
		err = errors.Join(closed, err)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestAClientsSocketHoldsLittleThatIsUnsent(t *testing.T) {
	_, conn := accepted(t)
	onSocket(t, conn, func(fd int) error {
		got, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		if got != tunnel.Window/2 {
			t.Errorf("its bound is %d, want %d", got, tunnel.Window/2)
		}
		return err
	})
}

func TestAClientsUrgentByteIsReadWithTheOthers(t *testing.T) {
	client, conn := accepted(t)
	onSocket(t, client, func(fd int) error {
		return errors.Join(unix.Send(fd, []byte("before!"), unix.MSG_OOB), unix.Shutdown(fd, unix.SHUT_WR))
	})
	onSocket(t, conn, func(fd int) error { // One read then finds all of it there.
		for ended := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}; ended[0].Revents == 0; {
			_, _ = unix.Poll(ended, -1) // A signal may end it early.
		}
		return nil
	})
	if got, err := io.ReadAll(conn); string(got) != "before!" {
		t.Errorf("got %q, %v", got, err)
	}
}
