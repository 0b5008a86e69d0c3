package tunnel_test

import (
	"errors"
	"io"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

func TestASocketReportsAResetThatAWriteHasMetFirst(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for _, whole := range []bool{false, true} {
		peer, errDial := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
		accepted, errAccept := l.AcceptTCP()
		if err := errors.Join(errDial, errAccept); err != nil {
			t.Fatal(err)
		}
		socket := tunnel.NewSocket(accepted)
		defer socket.Close()
		_, _ = peer.Write([]byte("sent"))
		if whole {
			_ = peer.CloseWrite()
		}
		tunnel.Abort(peer)
		for err := error(nil); err == nil; {
			_, err = socket.Write([]byte("x"))
		}
		if got, err := io.ReadAll(socket); string(got) != "sent" || (err == nil) != whole {
			t.Errorf("a stream that is whole: %v gave %q, %v", whole, got, err)
		}
	}
}

func TestAPipeThatIsResetGetsNoOrderlyEnd(t *testing.T) {
	pipe := tunnel.NewPipe(t.Context())
	tunnel.Abort(pipe)
	if _, err := pipe.Await(pipe.Context(), 0); !errors.Is(err, tunnel.ErrReset) {
		t.Error(err)
	}
}

// Signals keep coming, as no call can have one pending at the right instant. It cannot fail by chance.
func TestASignalHoldsUpNoUrgentByte(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, errDial := net.Dial("tcp", l.Addr().String())
	far, errAccept := l.Accept()
	if err := errors.Join(errDial, errAccept); err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	defer far.Close()
	with := func(conn net.Conn, f func(fd int) error) {
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		if _ = raw.Control(func(fd uintptr) { err = f(int(fd)) }); err != nil {
			t.Fatal(err)
		}
	}
	with(near, func(fd int) error { return syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_OOBINLINE, 1) })
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, socket := syscall.Gettid(), tunnel.NewSocket(near.(*net.TCPConn))
	go func() {
		for t.Context().Err() == nil {
			_ = syscall.Tgkill(syscall.Getpid(), thread, syscall.SIGURG)
			_ = syscall.Nanosleep(&syscall.Timespec{Nsec: 20000}, nil)
		}
	}()
	for range 50000 {
		with(far, func(fd int) error { return syscall.Sendto(fd, []byte{1}, syscall.MSG_OOB, nil) })
		_ = near.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := socket.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
}
