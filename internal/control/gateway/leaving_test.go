package gateway

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// eachClient has clients of several kinds ask an app for a page.
func eachClient(t *testing.T, test func(t *testing.T, ask asker)) {
	for name, kind := range map[string]struct {
		http string
		tls  uint16
	}{"1.0": {"1.0", 0}, "1.1": {"1.1", 0}, "TLS 1.2": {"1.1", tls.VersionTLS12}, "TLS 1.3": {"1.1", tls.VersionTLS13}} {
		t.Run(name, func(t *testing.T) {
			test(t, func(app func(net.Conn, *http.Request)) (client tunnel.Conn, _ *bufio.Reader) {
				gateway := front(t, listen(t, requests(app)))
				if client, _ = dial(t, gateway); kind.tls == 0 {
					gateway.Start()
				} else {
					gateway.StartTLS()
					config := gateway.Client().Transport.(*http.Transport).TLSClientConfig
					config.ServerName, config.MaxVersion = "example.com", kind.tls
					client = tls.Client(client, config)
				}
				fmt.Fprintf(client, "GET %s HTTP/%s\r\nHost: x\r\n\r\n", published.URL(""), kind.http)
				return client, bufio.NewReader(client)
			})
		})
	}
}

type asker = func(app func(net.Conn, *http.Request)) (tunnel.Conn, *bufio.Reader)

func TestAClientThatHalfClosesGetsItsReply(t *testing.T) {
	eachClient(t, func(t *testing.T, ask asker) {
		noticed := make(chan struct{})
		client, in := ask(func(conn net.Conn, _ *http.Request) {
			<-noticed
			fmt.Fprint(conn, counted)
		})
		_ = client.CloseWrite()
		raw, _ := tunnel.Innermost(client).(*net.TCPConn).SyscallConn()
		_ = raw.Read(hasBytes)
		close(noticed)
		if reply := readReply(t, in); reply != "202 ok" {
			t.Error(reply)
		}
	})
}

func hasBytes(fd uintptr) bool {
	_, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
	return !errors.Is(err, syscall.EAGAIN)
}

func TestAHalfCloseDuringTheReplyIsPassedOn(t *testing.T) {
	eachClient(t, func(t *testing.T, ask asker) {
		client, in := ask(func(conn net.Conn, _ *http.Request) {
			fmt.Fprint(conn, counted[:len(counted)-1])
			_, _ = io.Copy(io.Discard, conn)
			fmt.Fprint(conn, "k")
		})
		_, _ = in.Peek(1)
		_ = client.CloseWrite()
		if reply := readReply(t, in); reply != "202 ok" {
			t.Error(reply)
		}
	})
}

func TestTheActorHearsOfAClientThatLeavesBeforeTheReply(t *testing.T) {
	eachClient(t, func(t *testing.T, ask asker) {
		heard := make(chan error)
		client, _ := ask(func(conn net.Conn, _ *http.Request) {
			heard <- conn.SetDeadline(time.Now().Add(30 * time.Second)) // Keepalives would take a minute.
			_, err := io.Copy(io.Discard, conn)
			heard <- err
		})
		if err := <-heard; err != nil {
			t.Fatal(err)
		}
		client.Close()
		if err := <-heard; errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error(err)
		}
	})
}
