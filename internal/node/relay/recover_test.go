package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/tunnel"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connected returns a new conn, and the program's end of it.
func connected(t testing.TB) (*conn, *net.TCPConn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer l.Close()
	near, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	program, err := l.Accept()
	check(t, err)
	t.Cleanup(func() { program.Close() })
	fd, err := release(near)
	check(t, err)
	c, err := new(Node).newConn(record{Role: inbound}, fd)
	check(t, err)
	return c, program.(*net.TCPConn)
}

// crash forgets all about a conn but what a holder keeps.
func crash(t *testing.T, c *conn) (*conn, error) {
	h := held{message: append([]byte(c.key), c.encode()...)}
	check(t, c.socket.control(func(fd int) (err error) { h.fd, err = unix.Dup(fd); return err }))
	c.socket.file.Close()
	return new(Node).recoverConn(h)
}

func TestTheKernelsCountersAreEnoughToCarryOn(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			c, program := connected(t)
			client := tunnel.NewPipe(t.Context())
			var users sync.WaitGroup
			for i, ends := range [][2]tunnel.Conn{{client, program}, {program, client}} {
				want := make([]byte, random.IntN(8<<20))
				_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(i)}).Read(want)
				users.Go(func() {
					if _, err := ends[0].Write(want); errors.Join(err, ends[0].CloseWrite()) != nil {
						t.Error(err)
					}
				})
				users.Go(func() {
					if got, err := io.ReadAll(ends[1]); err != nil || !bytes.Equal(got, want) {
						t.Errorf("got %d bytes and %v, want the %d that were written", len(got), err, len(want))
					}
				})
			}
			for done := false; !done; {
				near, far := net.Pipe()
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(5000))*time.Microsecond)
				result := make(chan error)
				go func() { result <- tunnel.Run(client.Context(), client, far, 0) }()
				errWorker, errGateway := tunnel.Run(ctx, c.socket, near, 0), <-result
				if cancel(); errors.Is(errWorker, tunnel.ErrReset) || errors.Is(errGateway, tunnel.ErrReset) {
					t.Fatal(errWorker, errGateway)
				}
				if done = errWorker == nil || errGateway == nil; !done {
					var err error
					c, err = crash(t, c)
					check(t, err)
				}
			}
			users.Wait()
			c.close(true)
		})
	}
}

// A reset leaves no end in the counters, so taking one off would shift the bytes that still wait.
func TestASocketThatWasResetIsNotRecovered(t *testing.T) {
	for _, errorTaken := range []bool{false, true} {
		c, program := connected(t)
		fmt.Fprint(program, "unread")
		check(t, errors.Join(program.SetLinger(0), program.Close()))
		if _, err := c.socket.Await(t.Context(), uint64(len("unread"))); !errors.Is(err, tunnel.ErrReset) {
			t.Fatalf("got %v, want a reset", err)
		}
		if errorTaken && c.socket.Deliver(t.Context(), []byte("x")) == nil {
			t.Fatal("a write has succeeded after a reset")
		}
		c, err := crash(t, c)
		if c.close(false); !errors.Is(err, errWasReset) {
			t.Errorf("got %v, want %v", err, errWasReset)
		}
	}
}
