package local

import (
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheHubReadsAnUrgentByteWithTheOthers(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer l.Close()
	far, err := net.Dial("tcp", l.Addr().String())
	check(err)
	defer far.Close()
	near, err := l.Accept()
	check(err)
	stream := kernelStream(near)
	defer stream.Close()
	raw, err := far.(*net.TCPConn).SyscallConn()
	check(err)
	closed := raw.Control(func(fd uintptr) {
		err = errors.Join(unix.Send(int(fd), []byte("before!"), unix.MSG_OOB), unix.Shutdown(int(fd), unix.SHUT_WR))
	})
	check(errors.Join(closed, err))
	raw, err = near.(*net.TCPConn).SyscallConn()
	check(err)
	check(raw.Control(func(fd uintptr) { // One read then finds all of it there.
		for ended := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}; ended[0].Revents == 0; {
			_, _ = unix.Poll(ended, -1) // A signal may end it early.
		}
	}))
	if got, err := io.ReadAll(stream); string(got) != "before!" {
		t.Errorf("got %q, %v", got, err)
	}
}
