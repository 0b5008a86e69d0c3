package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// readReply returns a reply's status and body.
func readReply(t *testing.T, in *bufio.Reader) string {
	t.Helper()
	res, err := http.ReadResponse(in, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint(res.StatusCode, " ", string(body))
}

// answerFirst replies before it reads the request's body, and tells what it got.
func answerFirst(reply string, got chan<- string) func(net.Conn, *http.Request) {
	return func(conn net.Conn, r *http.Request) {
		fmt.Fprint(conn, reply)
		if strings.HasPrefix(reply, "HTTP/1.0") {
			_ = conn.(*net.TCPConn).CloseWrite()
		}
		body, err := io.ReadAll(r.Body)
		got <- fmt.Sprint(len(body), " ", err)
	}
}

const (
	counted = "HTTP/1.1 202 Accepted\r\nContent-Length: 2\r\n\r\nok"
	chunked = "HTTP/1.1 202 Accepted\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"
	unended = "HTTP/1.0 202 Accepted\r\n\r\nok"
)

func TestAnUploadGoesOnAfterTheReply(t *testing.T) {
	const size = 4 * tunnel.Window
	for name, c := range map[string]struct{ reply, version string }{
		"counted": {counted, "1.1"}, "chunked": {chunked, "1.1"}, "unended": {unended, "1.1"}, "an old client": {chunked, "1.0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := make(chan string, 2)
			conn, in := dial(t, serveRaw(t, answerFirst(c.reply, got)))
			fmt.Fprintf(conn, "POST %s HTTP/%s\r\nHost: x\r\nContent-Length: %d\r\n\r\nx", published.URL(""), c.version, size)
			if reply := readReply(t, in); reply != "202 ok" {
				t.Fatal(reply)
			}
			time.Sleep(200 * time.Millisecond) // A gateway that gives the request up has done so by now.
			if _, err := conn.Write(make([]byte, size-1)); err != nil {
				t.Fatal(err)
			}
			if got := <-got; got != fmt.Sprint(size, " <nil>") {
				t.Fatal("the actor got ", got)
			}
			if c.reply == counted {
				fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\n\r\n", published.URL(""))
				if reply := readReply(t, in); reply != "202 ok" {
					t.Fatal("the next request got ", reply)
				}
			}
		})
	}
}

func TestAnUploadByHTTP2GoesOnAfterTheReply(t *testing.T) {
	got := make(chan string, 1)
	gateway := front(t, listen(t, requests(answerFirst(counted, got))))
	gateway.EnableHTTP2 = true
	gateway.StartTLS()
	body, w := io.Pipe()
	go fmt.Fprint(w, "half ")
	res, err := gateway.Client().Post(published.URL(gateway.URL), "", body)
	if err != nil {
		t.Fatal(err)
	}
	defer res.Body.Close()
	if res.ContentLength >= 0 {
		t.Error("the reply has a length, so curl would stop sending at its end")
	}
	time.Sleep(1200 * time.Millisecond) // Longer than the end of a refusal is kept back.
	fmt.Fprint(w, "and half")
	w.Close()
	if reply, err := io.ReadAll(res.Body); string(reply) != "ok" || err != nil || res.ProtoMajor != 2 {
		t.Errorf("%s: %q, %v", res.Proto, reply, err)
	}
	if got := <-got; got != "13 <nil>" {
		t.Error("the actor got ", got)
	}
}

func TestAClientLosesItsConnectionIfTheRestOfItsUploadIsDropped(t *testing.T) {
	for _, status := range []string{"202", "413"} {
		answered := make(chan struct{})
		conn, in := dial(t, serveRaw(t, func(conn net.Conn, _ *http.Request) {
			fmt.Fprint(conn, strings.Replace(chunked, "202", status, 1))
			<-answered
			tunnel.Abort(conn)
		}))
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: 100000\r\n\r\nx", published.URL(""))
		if reply := readReply(t, in); reply != status+" ok" {
			t.Fatal(reply)
		}
		close(answered)
		var err error
		for ; err == nil; time.Sleep(10 * time.Millisecond) {
			_, err = conn.Write([]byte("x"))
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("after %s the gateway took the upload for a minute", status)
		}
	}
}

func TestAnUploadThatBreaksOffResetsTheActor(t *testing.T) {
	began, ended := make(chan struct{}), make(chan error, 1)
	gateway := front(t, listen(t, func(conn net.Conn) {
		_, _ = conn.Read(make([]byte, 1))
		close(began)
		_, err := io.Copy(io.Discard, conn)
		ended <- err
	}))
	gateway.Start()
	conn, _ := dial(t, gateway)
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: 100\r\n\r\nx", published.URL(""))
	<-began
	tunnel.Abort(conn)
	if <-ended == nil {
		t.Error("the actor's connection ended in good order")
	}
}

func TestAPathArrivesWithItsEscapes(t *testing.T) {
	conn, in := dial(t, serveRaw(t, func(conn net.Conn, r *http.Request) {
		fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(r.RequestURI), r.RequestURI)
	}))
	for path, want := range map[string]string{"/a|b/c%2Fd?e|": "/a|b/c%2Fd?e|", "//a{/c%2Fd": "//a%7B/c%2Fd", "/%41/../é": "/%41/../é"} {
		fmt.Fprintf(conn, "GET %s%s HTTP/1.1\r\nHost: x\r\n\r\n", published.URL(""), path)
		if got := readReply(t, in); got != "200 "+want {
			t.Errorf("%s: %s", path, got)
		}
	}
}

// upgrade returns both ends of a connection that has left HTTP. The client sends early before it has the reply.
func upgrade(t *testing.T, protocol, early string) (client, actor net.Conn) {
	accepted := make(chan net.Conn, 1)
	gateway := front(t, listen(t, func(conn net.Conn) {
		in := bufio.NewReader(conn)
		if protocol != tunnel.Protocol {
			_, _ = http.ReadRequest(in)
			fmt.Fprintf(conn, "HTTP/1.1 101 Switching\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocol)
		}
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		accepted <- tunnel.WithBuffered(conn, in)
		<-t.Context().Done()
	}))
	gateway.Start()
	conn, in := dial(t, gateway)
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n%s", published.URL(""), protocol, early)
	if reply := readReply(t, in); reply != "101 " {
		t.Fatal(reply)
	}
	return tunnel.WithBuffered(conn, in), <-accepted
}

func TestAnUpgradeKeepsTheBytesThatCameBeforeItsReply(t *testing.T) {
	client, actor := upgrade(t, "websocket", "early ")
	fmt.Fprint(client, "late")
	client.Close()
	if got, err := io.ReadAll(actor); string(got) != "early late" || err != nil {
		t.Errorf("%q, %v", got, err)
	}
}

func TestAResetArrivesAsOneAlthoughTheOtherSideIsSending(t *testing.T) {
	for i := range 24 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			quitter, sender := upgrade(t, []string{tunnel.Protocol, "websocket"}[i%2], "")
			if i%4 > 1 {
				quitter, sender = sender, quitter
			}
			// Once all buffers are full, the gateway both reads and writes when the reset comes.
			for err := error(nil); err == nil; {
				_ = sender.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
				_, err = sender.Write(make([]byte, 1<<16))
			}
			tunnel.Abort(quitter)
			if _, err := io.ReadAll(sender); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("the stream ended with %v", err)
			}
		})
	}
}

// Curl asks before each large upload, and stops sending if a reply that has ended says that the connection closes.
func TestAClientThatAsksFirstIsToldOnceToSendAndThenNotToStop(t *testing.T) {
	got := make(chan string, 1)
	conn, in := dial(t, serveRaw(t, answerFirst("HTTP/1.1 100 Continue\r\n\r\n"+counted, got)))
	fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n", published.URL(""))
	if reply := readReply(t, in); reply != "100 " {
		t.Fatal(reply)
	}
	for {
		res, err := http.ReadResponse(in, nil)
		if err != nil {
			t.Fatal(err)
		}
		res.Body.Close()
		if res.StatusCode != http.StatusAccepted || res.Close {
			t.Errorf("then came %s, closing: %v", res.Status, res.Close)
		}
		if res.StatusCode != http.StatusContinue {
			break
		}
	}
	fmt.Fprint(conn, "body")
	if got := <-got; got != "4 <nil>" {
		t.Error("the actor got ", got)
	}
}

func TestAFailureThatEndsTheConnectionSaysSo(t *testing.T) {
	for _, reply := range []string{"", "HTTP/1.1 413 Large\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"} {
		conn, in := dial(t, serveRaw(t, func(conn net.Conn, _ *http.Request) {
			fmt.Fprint(conn, reply)
			conn.Close()
		}))
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: 100\r\n\r\nx", published.URL(""))
		res, err := http.ReadResponse(in, nil)
		if err != nil {
			t.Fatal(err)
		}
		res.Body.Close()
		if !res.Close {
			t.Errorf("after %s the client would use its connection again", res.Status)
		}
	}
}
