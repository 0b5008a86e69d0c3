package relay

import (
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// The peer's window is full, so the end cannot be sent. The test counts the wakings of the socket's waiters.
func TestFinishSleepsWhileItsPeerDoesNotRead(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	defer l.Close()
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	check(err, unix.Connect(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: l.Addr().(*net.TCPAddr).Port}))
	s, err := newSocket(fd, 0, 0)
	check(err)
	defer s.file.Close()
	peer, err := l.Accept()
	check(err)
	defer peer.Close()
	for err == nil {
		_, err = unix.Write(fd, make([]byte, 1<<20))
	}
	watch, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	check(err, unix.EpollCtl(watch, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLOUT | unix.EPOLLET}))
	defer unix.Close(watch)

	finished := make(chan error, 1)
	go func() { finished <- s.Finish(t.Context()) }()
	for wakings := 0; ; {
		n, _ := unix.EpollWait(watch, make([]unix.EpollEvent, 1), 300) // A signal may interrupt it.
		if wakings += max(n, 0); wakings > 50 {
			t.Fatal("it keeps waking itself")
		} else if n == 0 && wakings > 0 {
			break
		}
	}
	_, err = io.Copy(io.Discard, peer)
	check(err, <-finished)
}
