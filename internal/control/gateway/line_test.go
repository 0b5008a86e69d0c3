package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/base/tunnel"
)

func countedReply(body string) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func TestALineWithBytesPastItsReplyIsNotUsedAgain(t *testing.T) {
	for _, size := range []int{2, 16 << 10} { // The surplus is in the line's buffer, or still in its tunnel.
		for range 50 {
			pipe := tunnel.NewPipe(t.Context())
			l := newLine(pipe, "80")
			_ = pipe.Deliver(t.Context(), []byte(countedReply(strings.Repeat("x", size))+countedReply("stale")))
			res, err := l.receive(nil, nil)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = io.ReadFull(res.Body, make([]byte, size))
			res.Body.Close()
			var idle idleLines
			l.listen()
			if idle.keep(l); idle.take("80") != nil {
				t.Fatalf("after %d bytes and a surplus, the line was taken", size)
			}
		}
	}
}

// afterOthers has one client make a request, and returns what a second then gets.
// The server gives the first the reply, and sends late once more has come on that connection.
func afterOthers(t *testing.T, method, rest, reply, late string) string {
	gateway := front(t, listen(t, func(conn net.Conn) {
		in := bufio.NewReader(conn)
		if r, err := http.ReadRequest(in); err == nil && r.URL.Path == "/second" {
			fmt.Fprint(conn, countedReply("its own"))
		} else if err == nil {
			fmt.Fprint(conn, reply)
			_, _ = io.Copy(io.Discard, r.Body)
			_, _ = in.Peek(1)
			fmt.Fprint(conn, late)
		}
	}))
	gateway.Start()
	first, in := dial(t, gateway)
	fmt.Fprintf(first, "%s %s HTTP/1.1\r\nHost: x\r\nConnection: close\r\n%s", method, published.URL(""), rest)
	_, _ = io.Copy(io.Discard, in)
	second, in := dial(t, gateway)
	fmt.Fprintf(second, "GET %s/second HTTP/1.1\r\nHost: x\r\n\r\n", published.URL(""))
	return readReply(t, in)
}

func TestWhatASloppyServerOwesOneRequestReachesNoOther(t *testing.T) {
	late := countedReply("another's")
	length := fmt.Sprintf("Content-Length: %d\r\n\r\n", len(late))
	for name, c := range map[string]struct{ method, rest, reply string }{
		"a body for HEAD":             {"HEAD", "\r\n", "HTTP/1.1 200 OK\r\n" + length},
		"a body for 204":              {"GET", "\r\n", "HTTP/1.1 204 No Content\r\n" + length},
		"chunks for 304":              {"GET", "\r\n", "HTTP/1.1 304 Not Modified\r\nTransfer-Encoding: chunked\r\n\r\n"},
		"a refused body that is left": {"POST", "Content-Length: 1\r\n\r\nx", "HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n"},
	} {
		if got := afterOthers(t, c.method, c.rest, c.reply, late); got != "200 its own" {
			t.Errorf("%s: the next client got %s", name, got)
		}
	}
}
