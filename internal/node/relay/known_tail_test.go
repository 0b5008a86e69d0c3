//go:build known

package relay

import (
	"errors"
	"io"
	"net"
	"testing"
)

// The far end has closed in good order, and the reset stands for its kernel's answer to a later keep-alive.
func TestKnownARestartResetsAForwardedStreamThatHadEnded(t *testing.T) {
	l := listen(t)
	near, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	far, err := l.Accept()
	check(t, err)
	fd, err := release(near)
	check(t, err)
	c, err := new(Node).newConn(record{Role: forwarded}, fd)
	check(t, err)
	abandon(t, far.(*net.TCPConn), fd, true)
	const whole = uint64(len("the tail"))
	if available, err := c.socket.Await(t.Context(), whole); available != whole || !errors.Is(err, io.EOF) {
		t.Skipf("before the restart it ends at %d with %v", available, err)
	}
	c, err = crash(t, c)
	if c != nil {
		defer c.close(false)
	}
	check(t, err)
	if available, err := c.socket.Await(t.Context(), whole); available != whole || !errors.Is(err, io.EOF) {
		t.Errorf("it ends at %d with %v, want %d and an orderly end", available, err, whole)
	}
}
