package relay

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// sendUrgent writes text, of which the last byte is urgent.
func sendUrgent(program *net.TCPConn, text string) error {
	raw, err := program.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = unix.Send(int(fd), []byte(text), unix.MSG_OOB) })
	return errors.Join(closed, err)
}

// relayed returns all that a far end gets of a conn.
func relayed(t *testing.T, c *conn) string {
	client := tunnel.NewPipe(t.Context())
	near, far := net.Pipe()
	done := make(chan error, 2)
	go func() { done <- tunnel.Run(client.Context(), client, far, 0) }()
	go func() { done <- tunnel.Run(t.Context(), c.socket, near, 0) }()
	got, err := io.ReadAll(client)
	check(t, errors.Join(err, client.CloseWrite()))
	check(t, errors.Join(<-done, <-done))
	c.close(true)
	return string(got)
}

func TestUrgentBytesAreRelayedInTheirPlace(t *testing.T) {
	c, program := connected(t)
	var want strings.Builder
	for n := range 50 {
		fmt.Fprint(&want, n, "!")
	}
	go func() {
		for piece := range strings.SplitAfterSeq(want.String(), "!") {
			if err := sendUrgent(program, piece); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Millisecond) // So that some are relayed between two.
		}
		if err := program.CloseWrite(); err != nil {
			t.Error(err)
		}
	}()
	if got := relayed(t, c); got != want.String() {
		t.Errorf("got %q, want %q", got, want.String())
	}
}

// The counters must take in the bytes behind it, or the next worker would carry on at a wrong offset.
func TestAnUrgentByteMayComeBeforeItsSocketIsTakenOver(t *testing.T) {
	l := listen(t)
	near, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	accepted, err := l.Accept()
	check(t, err)
	defer accepted.Close()
	program := accepted.(*net.TCPConn)
	check(t, sendUrgent(program, "before!"))
	_, err = io.WriteString(program, "after")
	check(t, errors.Join(err, program.CloseWrite()))
	fd, err := release(near)
	check(t, err)
	awaitEvent(fd, unix.POLLRDHUP)
	c, err := new(Node).newConn(record{Role: inbound}, fd)
	check(t, err)
	c, err = crash(t, c)
	check(t, err)
	if kept, _ := c.socket.Offsets(); kept != 0 {
		t.Fatalf("it carries on at %d", kept)
	}
	if got := relayed(t, c); got != "before!after" {
		t.Errorf("got %q", got)
	}
}
