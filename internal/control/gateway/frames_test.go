package gateway

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"golang.org/x/net/http2"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// The client sends nothing until it has the reply's end, and does so twice on one connection.
func TestAReplyOfHTTP2EndsWhileItsUploadGoesOn(t *testing.T) {
	const size, replySize = 4 * tunnel.Window, 16000
	for _, scheme := range []string{"http", "https"} {
		for _, trailer := range []http.Header{nil, {"Sum": {"7"}}} {
			t.Run(fmt.Sprint(scheme, " ", len(trailer)), func(t *testing.T) {
				t.Parallel()
				got := make(chan string, 4)
				g, address, trust := serveBy(t, scheme, listen(t, func(conn net.Conn) {
					frames, read := http2.NewFramer(conn, conn), readOn(got)
					_ = frames.WriteSettings()
					_, _ = io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
					for frame, err := frames.ReadFrame(); err == nil && read(frames, frame); frame, err = frames.ReadFrame() {
						if h := frame.Header(); h.Type == http2.FrameHeaders {
							const status200 = 0x88
							_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: h.StreamID, BlockFragment: []byte{status200}, EndHeaders: true})
							_ = frames.WriteData(h.StreamID, false, make([]byte, replySize))
							_, _ = conn.Write(lastFrame(h.StreamID, trailer))
							read = readOn(got)
						}
					}
				}))
				g.route(published.Actor).place.roster.onlyHTTP2.Store(published.Number, true)
				transport := &http.Transport{Protocols: cleartextHTTP2(false), TLSClientConfig: trust}
				transport.Protocols.SetHTTP2(true)
				conn, err := transport.NewClientConn(t.Context(), scheme, address)
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				for range 2 {
					body, w := io.Pipe()
					req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, published.URL(scheme+"://"+address), body)
					res, err := conn.RoundTrip(req)
					if err != nil {
						t.Fatal(err)
					}
					defer res.Body.Close()
					if n, err := io.Copy(io.Discard, res.Body); n != replySize || err != nil || res.Trailer.Get("Sum") != trailer.Get("Sum") {
						t.Fatalf("the reply has %d bytes and the trailer %v: %v", n, res.Trailer, err)
					}
					if _, err := w.Write(make([]byte, size)); err != nil || w.Close() != nil {
						t.Fatal(err)
					}
					if got := <-got; got != fmt.Sprint(size, " <nil>") {
						t.Fatal("the actor got ", got)
					}
				}
			})
		}
	}
}
