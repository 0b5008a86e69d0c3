package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// awaitEvent returns once poll gives that event for fd.
func awaitEvent(fd int, event int16) {
	for fds := []unix.PollFd{{Fd: int32(fd), Events: event}}; fds[0].Revents&event == 0; {
		_, _ = unix.Poll(fds, -1) // A signal may end it early.
	}
}

// abandon has a program send a text, perhaps end it, and then reset the connection, as a kernel does that has forgotten a closed socket.
func abandon(t *testing.T, program *net.TCPConn, fd int, ends bool) {
	_, err := io.WriteString(program, "the tail")
	check(t, err)
	if awaitEvent(fd, unix.POLLIN); ends {
		check(t, program.CloseWrite())
		awaitEvent(fd, unix.POLLRDHUP)
	}
	check(t, errors.Join(program.SetLinger(0), program.Close()))
	awaitEvent(fd, unix.POLLERR)
}

func TestAResetAfterAnOrderlyEndTakesNothingAway(t *testing.T) {
	for name, test := range map[string]struct {
		ends, written, restarted bool
		want                     error
	}{
		"after its end":                   {ends: true, want: io.EOF},
		"after its end, and met by write": {ends: true, written: true, want: io.EOF},
		"after its end and a restart":     {ends: true, restarted: true, want: io.EOF},
		"without an end":                  {want: tunnel.ErrReset},
		"without one, and met by write":   {written: true, want: tunnel.ErrReset},
		"without one, after a restart":    {restarted: true, want: tunnel.ErrReset},
	} {
		t.Run(name, func(t *testing.T) {
			c, program := connected(t)
			const head, whole = uint64(len("head ")), uint64(len("head the tail"))
			_, err := io.WriteString(program, "head ")
			check(t, err)
			_, err = c.socket.Await(t.Context(), head-1)
			check(t, errors.Join(err, c.socket.Discard(head)))
			if test.restarted {
				c, err = crash(t, c)
				check(t, err)
			}
			defer c.close(false)
			check(t, c.socket.control(func(fd int) error { abandon(t, program, fd, test.ends); return nil }))
			if test.written && c.socket.Deliver(t.Context(), []byte("x")) == nil {
				t.Fatal("a write has succeeded after a reset")
			}
			for _, taken := range []uint64{head, whole} {
				check(t, c.socket.Discard(taken))
				if available, err := c.socket.Await(t.Context(), whole); available != whole || !errors.Is(err, test.want) {
					t.Errorf("it ends at %d with %v, want %d and %v", available, err, whole, test.want)
				}
			}
			c.socket.Flushed()
			if _, err := c.socket.Await(t.Context(), whole); !errors.Is(err, tunnel.ErrReset) {
				t.Errorf("once all has been passed on it gives %v, and so stays half open", err)
			}
		})
	}
}

func TestASocketThatWasResetBeforeItWasTakenOverHasNoOrderlyEnd(t *testing.T) {
	l := listen(t)
	near, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	program, err := l.Accept()
	check(t, err)
	fd, err := release(near)
	check(t, err)
	abandon(t, program.(*net.TCPConn), fd, false)
	c, err := new(Node).newConn(record{Role: inbound}, fd)
	check(t, err)
	defer c.close(false)
	if _, err := c.socket.Await(t.Context(), uint64(len("the tail"))); !errors.Is(err, tunnel.ErrReset) {
		t.Errorf("got %v, want a reset", err)
	}
}

// A move or a restart could not carry a socket that a probe has had reset.
func TestAnActorsSocketIsProbedOnlyOnceItsLastByteIsSafe(t *testing.T) {
	c, _ := connected(t)
	probes := func() (on int) {
		check(t, c.socket.control(func(fd int) (err error) {
			on, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE)
			return err
		}))
		return on
	}
	if probes() != 0 {
		t.Error("it is probed from the start")
	}
	c, err := crash(t, c)
	check(t, err)
	defer c.close(false)
	if c.socket.Flushed(); probes() == 0 {
		t.Error("nothing would tell that the actor has closed it")
	}
}

// The far end has closed in good order, and the reset stands for its kernel's answer to a later keep-alive.
func TestARestartKeepsTheEndOfAForwardedStreamThatWasResetLater(t *testing.T) {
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
		t.Fatalf("before the restart it ends at %d with %v", available, err)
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

// A move can bring one whose two ends have both passed. Its last bytes are still to be saved.
func TestASocketWhoseConnectionIsOverKeepsItsAddresses(t *testing.T) {
	c, program := connected(t)
	defer c.close(false)
	want := c.socket.atPeer()
	check(t, errors.Join(program.CloseWrite(), c.socket.Finish(t.Context())))
	check(t, c.socket.control(func(fd int) error { awaitEvent(fd, unix.POLLHUP); return nil }))
	if got := c.socket.atPeer(); got != want || !got[0].IsValid() {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAFlushWaitsForAConnectionThatIsBeingJoined(t *testing.T) {
	node, err := Open(Config{})
	check(t, err)
	defer node.Close()
	set := node.NewSet("a", 1, heardActor{}, HoldNone, nil)
	c, program := connected(t)
	defer c.close(false)
	_, err = io.WriteString(program, "last words")
	check(t, errors.Join(err, program.Close(), c.socket.control(func(fd int) error { awaitEvent(fd, unix.POLLRDHUP); return nil })))
	netns := networktest.Namespace(t)
	ctx, cancel := context.WithCancel(t.Context())
	set.joining.RLock()
	time.AfterFunc(200*time.Millisecond, func() {
		defer cancel()
		defer set.joining.RUnlock()
		set.mu.Lock()
		defer set.mu.Unlock()
		set.addLocked(c)
	})
	if err := set.Flush(ctx, netns); !errors.Is(err, context.Canceled) {
		t.Errorf("it has returned %v, though no byte has left", err)
	}
}

func TestNoTwoDurableConnectionsHaveTheSameAddresses(t *testing.T) {
	node, err := Open(Config{})
	check(t, err)
	defer node.Close()
	set := node.NewSet("a", 1, heardActor{}, HoldAll, nil)
	set.Start()
	toActor, err := net.Dial("tcp", listen(t).Addr().String())
	check(t, err)
	set.conns["old"] = &conn{atActor: [2]netip.AddrPort{netip.MustParseAddrPort(toActor.RemoteAddr().String()), netip.MustParseAddrPort(toActor.LocalAddr().String())}}
	defer delete(set.conns, "old")
	if err := set.Open("new", toActor, func(tunnel.Instant) {}, func() (tunnel.Conn, error) { return nil, io.EOF }); !errors.Is(err, ErrLater) {
		t.Errorf("got %v, want the gateway to call again", err)
	}
}
