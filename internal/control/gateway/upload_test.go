package gateway

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// answerFirstInHTTP2 ends each reply as soon as it has the request's header. It then gives the connection's frames to next,
// and resets the connection once that returns false.
func answerFirstInHTTP2(next func(*http2.Framer, http2.Frame) bool, fields ...string) func(net.Conn) {
	var block strings.Builder
	for encoder := hpack.NewEncoder(&block); len(fields) > 0; fields = fields[2:] {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[0], Value: fields[1], Sensitive: true})
	}
	return func(conn net.Conn) {
		defer tunnel.Abort(conn)
		frames := http2.NewFramer(conn, conn)
		_ = frames.WriteSettings()
		_, _ = io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
		for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
			if h := frame.Header(); h.Type == http2.FrameHeaders {
				_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: h.StreamID, BlockFragment: []byte(block.String()), EndHeaders: true})
				_ = frames.WriteData(h.StreamID, true, []byte("ok"))
			}
			if !next(frames, frame) {
				return
			}
		}
	}
}

// readOn takes one upload, and tells what it got as [answerFirst] does.
func readOn(got chan<- string) func(*http2.Framer, http2.Frame) bool {
	var size uint32
	return func(frames *http2.Framer, frame http2.Frame) bool {
		switch frame := frame.(type) {
		case *http2.RSTStreamFrame:
			got <- fmt.Sprint(size, " ", frame.ErrCode)
		case *http2.DataFrame:
			_, _ = frames.WriteWindowUpdate(0, frame.Length), frames.WriteWindowUpdate(frame.StreamID, frame.Length)
			if size += frame.Length; frame.StreamEnded() {
				got <- fmt.Sprint(size, " <nil>")
			}
		}
		return true
	}
}

func ignore(*http2.Framer, http2.Frame) bool { return true }

// frontOf starts a gateway that knows which version of HTTP its actor speaks.
func frontOf(t *testing.T, major int, app func(net.Conn)) *httptest.Server {
	server := front(t, listen(t, app))
	if major == 2 {
		server.Config.Handler.(*gateway).route(published.Actor).place.roster.onlyHTTP2.Store(published.Number, true)
	}
	server.Config.Protocols = cleartextHTTP2(true)
	server.Start()
	return server
}

// An uploader begins an upload of so many bytes, and returns once it has the reply's header.
// End ends the upload and, if the protocol tells, returns whether the exchange has failed.
type uploader func(t *testing.T, gateway *httptest.Server, size int) (body io.Writer, end func() error)

var uploaders = map[string]uploader{
	"HTTP/1.1": func(t *testing.T, gateway *httptest.Server, size int) (io.Writer, func() error) {
		conn, in := dial(t, gateway)
		fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n", published.URL(""), size)
		readReply(t, in)
		return conn, func() error { return nil }
	},
	"chunks": func(t *testing.T, gateway *httptest.Server, _ int) (io.Writer, func() error) {
		conn, in := dial(t, gateway)
		fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n", published.URL(""))
		readReply(t, in)
		return httputil.NewChunkedWriter(conn), func() error { _, err := fmt.Fprint(conn, "0\r\n\r\n"); return err }
	},
	"HTTP/2": func(t *testing.T, gateway *httptest.Server, _ int) (io.Writer, func() error) {
		res, w := postByHTTP2(t, gateway, -1)
		return w, func() error { w.Close(); _, err := io.ReadAll(res.Body); return err }
	},
}

func postByHTTP2(t *testing.T, gateway *httptest.Server, size int64) (*http.Response, io.WriteCloser) {
	client := &http.Client{Transport: &http.Transport{Protocols: cleartextHTTP2(false)}}
	body, w := io.Pipe()
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, published.URL(gateway.URL), body)
	req.ContentLength = size
	res, err := client.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { res.Body.Close(); client.CloseIdleConnections() })
	return res, w
}

func TestAnActorThatAnswersFirstGetsTheWholeUploadInEachPairOfProtocols(t *testing.T) {
	const size = 4 * tunnel.Window
	for name, begin := range uploaders {
		for _, major := range []int{1, 2} {
			t.Run(fmt.Sprint(name, " to HTTP/", major), func(t *testing.T) {
				got := make(chan string, 2)
				app := answerFirstInHTTP2(readOn(got), ":status", "202", "content-length", "2")
				if major == 1 {
					app = requests(func(conn net.Conn, r *http.Request) {
						if r.Method == "PRI" {
							fmt.Fprint(conn, "HTTP/1.1 400 Bad Request\r\n\r\n")
						} else {
							answerFirst(counted, got)(conn, r)
						}
					})
				}
				body, end := begin(t, frontOf(t, major, app), size)
				if _, err := body.Write(make([]byte, size)); err != nil {
					t.Fatal(err)
				}
				if err := end(); err != nil {
					t.Fatal(err)
				}
				if got := <-got; got != fmt.Sprint(size, " <nil>") {
					t.Fatal("the actor got ", got)
				}
			})
		}
	}
}

func TestAnUploadFailsIfItsActorOfHTTP2IsLostAfterTheReply(t *testing.T) {
	untilData := func(_ *http2.Framer, frame http2.Frame) bool { return frame.Header().Type != http2.FrameData }
	for _, size := range []int64{4 * tunnel.Window, -1} {
		gateway, began := frontOf(t, 2, answerFirstInHTTP2(untilData, ":status", "202")), time.Now()
		res, body := postByHTTP2(t, gateway, size) //nolint:bodyclose // The test's end does.
		if _, err := io.ReadFull(res.Body, make([]byte, 2)); err != nil {
			t.Fatal(err)
		}
		written := make(chan error, 1)
		go func() { _, err := body.Write(make([]byte, 4*tunnel.Window)); written <- err }()
		// A two-way stream's reply ends by itself once its upload has stood still for endHold.
		if _, err := io.ReadAll(res.Body); err == nil && (size >= 0 || time.Since(began) < endHold) {
			t.Errorf("with the length %d, the stream has ended in good order", size)
		}
		if size < 0 && <-written == nil {
			if _, err := body.Write(make([]byte, 16*tunnel.Window)); err == nil {
				t.Error("the upload has been taken")
			}
		}
	}
}

// Node drops what its streams hold when their connection ends.
func TestAnActorOfHTTP2IsLeftToEndAConnectionThatHasCarriedAnUpload(t *testing.T) {
	asked := make(chan bool, 2)
	app := answerFirstInHTTP2(func(_ *http2.Framer, frame http2.Frame) bool {
		if frame.Header().Type == http2.FrameGoAway {
			asked <- true
		}
		return len(asked) == 0
	}, ":status", "202", "content-length", "2")
	body, _ := uploaders["HTTP/1.1"](t, frontOf(t, 2, func(conn net.Conn) { app(conn); asked <- false }), 1)
	if fmt.Fprint(body, "x"); !<-asked {
		t.Error("the gateway has ended it")
	}
}

func TestAStatusOfGRPCEndsACallWhoseClientCouldSendOn(t *testing.T) {
	for _, size := range []int64{1, -1} {
		res, _ := postByHTTP2(t, frontOf(t, 2, answerFirstInHTTP2(ignore, ":status", "200", "grpc-status", "0")), size) //nolint:bodyclose // The test's end does.
		if reply, err := io.ReadAll(res.Body); string(reply) != "ok" || err != nil {
			t.Errorf("%q, %v", reply, err)
		}
	}
}

func TestNoPartOfABodyIsTakenForARequest(t *testing.T) {
	quoted := "DELETE " + published.URL("") + " HTTP/1.1\r\nHost: x\r\n\r\n"
	last := "GET /unknown HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n"
	for actor, app := range map[string]func(net.Conn){
		"refuses": answerFirstInHTTP2(ignore, ":status", "401", "content-length", "2"),
		"needs no more": answerFirstInHTTP2(func(frames *http2.Framer, frame http2.Frame) bool {
			return frame.Header().Type != http2.FrameHeaders || frames.WriteRSTStream(frame.Header().StreamID, http2.ErrCodeNo) == nil
		}, ":status", "200", "content-length", "2"),
	} {
		for framing, c := range map[string]struct{ header, rest string }{
			"a length":    {fmt.Sprint("Content-Length: ", len(quoted)), quoted},
			"a bad chunk": {"Transfer-Encoding: chunked", "no size\r\n" + quoted},
		} {
			t.Run(actor+" with "+framing, func(t *testing.T) {
				conn, in := dial(t, frontOf(t, 2, app))
				fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: x\r\n%s\r\n\r\n", published.URL(""), c.header)
				readReply(t, in)
				fmt.Fprint(conn, c.rest, last)
				if more, _ := io.ReadAll(in); len(more) > 0 && !strings.HasPrefix(string(more), "HTTP/1.1 404") {
					t.Errorf("the body got a reply: %q", more)
				}
			})
		}
	}
}

func TestAClientWhoseUploadTheGatewayRefusesLosesItsConnection(t *testing.T) {
	conn, in := dial(t, frontOf(t, 1, func(net.Conn) {}))
	stranger := published
	stranger.Secret = strings.Repeat("a", len(published.Secret))
	fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\nno size\r\n", stranger.URL(""))
	fmt.Fprint(conn, "GET /quoted HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
	if replies, _ := io.ReadAll(in); strings.Count(string(replies), "HTTP/1.1 404") != 1 {
		t.Errorf("one request got %q", replies)
	}
}
