package gateway

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/tunnel"
)

func TestAClientsSocketHoldsLittleThatIsUnsent(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := rpc.Listen(t.Context(), "127.0.0.1:0", boundUnsent)
	check(err)
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	check(err)
	defer client.Close()
	conn, err := l.Accept()
	check(err)
	defer conn.Close()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	check(err)
	check(raw.Control(func(fd uintptr) {
		if got, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); err != nil || got != tunnel.Window/2 {
			t.Errorf("its bound is %d (%v), want %d", got, err, tunnel.Window/2)
		}
	}))
}
