package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

func countedReply(body string) string {
	return fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

func TestALineWithBytesPastItsReplyIsNotUsedAgain(t *testing.T) {
	for _, size := range []int{2, 16 << 10} { // The surplus is in the line's buffer, or still in its tunnel.
		for range 50 {
			pipe := tunnel.NewPipe(t.Context())
			l := newLine(pipe, "80", sender{client: &client{}})
			_ = pipe.Deliver(t.Context(), []byte(countedReply(strings.Repeat("x", size))+countedReply("stale")))
			res, err := l.receive(nil, nil)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = io.ReadFull(res.Body, make([]byte, size))
			res.Body.Close()
			var idle idleLines
			l.listen()
			if idle.keep(l); idle.take("80", l.sender) != nil {
				t.Fatalf("after %d bytes and a surplus, the line was taken", size)
			}
		}
	}
}

// sloppy returns a gateway to a server that gives a first request the reply, and sends late once more has come on that connection.
func sloppy(t *testing.T, reply, late string) *httptest.Server {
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
	return gateway
}

// get makes a request on a connection, and returns the reply's status and body.
func get(t *testing.T, conn net.Conn, in *bufio.Reader, path, headers string) string {
	t.Helper()
	fmt.Fprintf(conn, "GET %s%s HTTP/1.1\r\nHost: x\r\n%s\r\n", published.URL(""), path, headers)
	return readReply(t, in)
}

func TestALateSurplusReachesNoOtherClient(t *testing.T) {
	for name, c := range map[string]struct{ first, second string }{
		"directly":         {},
		"through a proxy":  {"X-Forwarded-For: 192.0.2.1\r\n", "X-Forwarded-For: 192.0.2.2\r\n"},
		"through RFC 7239": {"Forwarded: for=192.0.2.1\r\n", "Forwarded: for=192.0.2.2\r\n"},
	} {
		gateway := sloppy(t, countedReply("first"), countedReply("another's"))
		conn, in := dial(t, gateway)
		get(t, conn, in, "", c.first)
		// The connection's next request is served only once the line is idle.
		fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
		if readReply(t, in); c.first == "" {
			conn, in = dial(t, gateway)
		}
		if got := get(t, conn, in, "/second", c.second); got != "200 its own" {
			t.Errorf("%s: the next client got %s", name, got)
		}
	}
}

func TestAnIdleLineServesItsSenderUntilThatGoesOrAnotherWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var idle idleLines
		one, other := sender{client: &client{gone: make(chan struct{})}}, sender{client: &client{}}
		keep := func(port string, from sender) *line {
			l := newLine(tunnel.NewPipe(t.Context()), port, from)
			idle.keep(l)
			return l
		}
		kept := keep("80", one)
		if idle.take("80", other) != nil || idle.take("80", one) != kept {
			t.Fatal("the line has not gone to its sender alone")
		}
		synctest.Wait()
		idle.keep(kept)
		elsewhere := keep("81", one)
		idle.yieldTo(&line{port: "80"})()
		idle.yieldTo(&line{port: "80", used: true})
		if time.Sleep(2 * yieldAfter); kept.hasSpoken() {
			t.Error("it was closed though nobody waits")
		}
		idle.yieldTo(&line{port: "80"})
		if time.Sleep(2 * yieldAfter); !kept.hasSpoken() || elsewhere.hasSpoken() {
			t.Error("a new line that waits must close those to its port, and no others")
		}
		close(one.gone)
		if synctest.Wait(); !elsewhere.hasSpoken() {
			t.Error("a line has outlived its client")
		}
	})
}

func TestALineIsIdleFromItsRequestOnHoweverLateTheReplyCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var idle idleLines
		from := sender{client: &client{}}
		l := newLine(tunnel.NewPipe(t.Context()), "80", from)
		reused := func(held, rest time.Duration) bool {
			time.Sleep(held)
			idle.keep(l)
			time.Sleep(rest)
			return idle.take("80", from) == l
		}
		for range 3 {
			if !reused(idleTimeout/3, idleTimeout/3) {
				t.Fatal("a line in steady use was closed")
			}
		}
		if reused(idleTimeout*2/3, idleTimeout*2/3) {
			t.Error("a request entered a line that its server may have closed")
		}
		l.Close()
	})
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
		conn, in := dial(t, sloppy(t, c.reply, late))
		fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: x\r\n%s", c.method, published.URL(""), c.rest)
		res, err := http.ReadResponse(in, &http.Request{Method: c.method})
		if err != nil {
			t.Fatal(err)
		}
		res.Body.Close()
		if got := get(t, conn, in, "/second", ""); got != "200 its own" {
			t.Errorf("%s: the next request got %s", name, got)
		}
	}
}
