package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"net/textproto"
	"net/url"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/control/wire"
)

// An exchange is one HTTP request to an actor, and its reply.
type exchange struct {
	gateway   *gateway
	w         http.ResponseWriter
	r         *http.Request
	target    wire.Port
	path      string
	ownOrigin bool
	// certain is as in watchClient.
	certain context.Context
	body    body
	proxy   httputil.ReverseProxy
	// repeated says that a server of HTTP/2 has been sent the request in HTTP/1.
	repeated bool

	// These are set once the request has begun to leave: line and heed in HTTP/1, and stream in HTTP/2.
	place  *place
	upload *upload
	stream *stream
	line   *line
	// heed stops the client's leaving from ending the line, and reports whether it has not done so.
	heed func() bool

	// reply is nil unless the actor has given one.
	reply *http.Response
	// replied counts the bytes of its body, and endStream, unless nil, ends that for a client of HTTP/2.
	replied   int64
	endStream func(size int64, trailer http.Header) bool
}

// errSwitched keeps the proxy from a connection that has left HTTP.
var errSwitched = errors.New("the protocol was switched")

func (g *gateway) serveWeb(w http.ResponseWriter, r *http.Request, t wire.Port, path string, ownOrigin bool) {
	_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/2 is so already.
	present, certain, stop := g.watchClient(r)
	defer stop()
	x := &exchange{gateway: g, w: w, r: r, target: t, path: path, ownOrigin: ownOrigin, certain: certain, body: body{source: r.Body}}
	x.proxy = httputil.ReverseProxy{
		Rewrite: x.rewrite, Transport: x, ModifyResponse: x.editReply,
		BufferPool: tunnel.Buffers, FlushInterval: 5 * time.Millisecond, ErrorLog: g.log,
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			if !errors.Is(err, errSwitched) {
				x.reply = nil
				if x.unread() {
					x.announceClose()
				}
				g.fail(w, r, err)
			}
		},
	}
	whole := false
	defer func() {
		if whole {
			return
		}
		x.drop() // The proxy has panicked.
		// Only the connection's end ends a reply of HTTP/1.0, and the server would first wait for the rest of an upload.
		if !r.ProtoAtLeast(1, 1) || r.ProtoMajor == 1 && x.unread() {
			tunnel.Abort(clientOf(r).conn)
		}
	}()
	x.proxy.ServeHTTP(w, r.WithContext(present))
	whole = true
	if x.reply != nil && x.reply.StatusCode == http.StatusSwitchingProtocols {
		x.switchProtocols()
	} else {
		x.finish()
	}
}

func (x *exchange) rewrite(p *httputil.ProxyRequest) {
	r := x.r
	p.Out.URL = &url.URL{Scheme: "http", Host: "actor:" + portOf(x.target), Opaque: x.path, RawQuery: r.URL.RawQuery, ForceQuery: r.URL.ForceQuery}
	if strings.HasPrefix(x.path, "//") || strings.Contains(x.path, " ") { // As Opaque it would be taken for a host, or end early.
		p.Out.URL.Opaque, p.Out.URL.RawPath = "", escapeRest(x.path)
		p.Out.URL.Path, _ = url.PathUnescape(x.path) // The server has parsed it.
	}
	if len(r.Trailer) > 0 { // Their values arrive in r's own map, and can only follow chunks.
		p.Out.Trailer, p.Out.ContentLength = r.Trailer, -1
	}
	p.SetXForwarded()
	p.Out.Header.Set("X-Forwarded-Proto", x.gateway.origins.schemeOf(r))
	p.Out.Header.Del("X-Forwarded-Prefix")
	if !x.ownOrigin {
		p.Out.Header.Set("X-Forwarded-Prefix", x.target.URL(""))
		p.Out.Header.Del("Cookie")
	}
}

// escapeRest escapes the characters that a path may not have, and leaves its escapes as they are.
func escapeRest(path string) string {
	pieces := strings.Split(path, "%")
	for i, piece := range pieces {
		pieces[i] = (&url.URL{Path: piece}).EscapedPath()
	}
	return strings.Join(pieces, "%")
}

// RoundTrip has the actor get the request once.
func (x *exchange) RoundTrip(r *http.Request) (*http.Response, error) {
	err := x.gateway.hold(r.Context(), x.target, func(p *place) (final bool, err error) {
		if x.place = p; x.prefersHTTP2() {
			if final, err = x.sendHTTP2(r); !errors.Is(err, errHTTP1) || !p.current() { // A failover may have cut its answer off.
				return final, err
			}
			clientOf(x.r).declined.Store(x.target, true)
			p.roster.onlyHTTP2.Delete(x.target.Number)
		}
		if x.line, err = p.line(r.Context(), portOf(x.target), senderOf(x.r)); err != nil {
			return false, err
		}
		return x.sendHTTP1(r)
	})
	if err != nil {
		return nil, err
	}
	x.reply.Body = replyBody{x.reply.Body, x.reply, &x.replied}
	return x.reply, nil
}

// sendHTTP1 is final unless the server has not understood the request, which can then be sent in HTTP/2.
func (x *exchange) sendHTTP1(r *http.Request) (final bool, err error) {
	ctx := r.Context()
	if x.expects() { // The server would not say so once the actor has replied.
		x.w.WriteHeader(http.StatusContinue)
	}
	x.upload = startUpload(x.line, r, x.body.reader())
	stayed, sending := context.AfterFunc(ctx, x.hangUp), context.AfterFunc(x.certain, x.passEnd)
	x.heed = func() bool { sending(); return stayed() }
	defer x.place.idle.yieldTo(x.line)()
	if <-x.line.spoke; !x.line.used && x.line.hasFrame() {
		x.place.roster.onlyHTTP2.Store(x.target.Number, true)
		if !x.prefersHTTP2() {
			return true, refusal{http.StatusBadGateway, "the actor speaks only HTTP/2, which has no Upgrade"}
		} else if x.repeated || x.certain.Err() != nil || !x.body.rewind() || !x.heed() {
			return true, errHTTP2
		}
		tunnel.Abort(x.line.Pipe)
		x.line, x.upload, x.repeated = nil, nil, true
		return false, errHTTP2
	}
	x.body.forget()
	x.reply, err = x.line.receive(r, func(interim *http.Response) { //nolint:bodyclose // The proxy does.
		if interim.StatusCode == http.StatusContinue || !x.r.ProtoAtLeast(1, 1) { // The client has had one, or knows none.
			return
		}
		x.confine(interim.Header)
		_ = httptrace.ContextClientTrace(ctx).Got1xxResponse(interim.StatusCode, textproto.MIMEHeader(interim.Header)) // The proxy's never fails.
	})
	if err == nil {
		x.reply.Body = io.NopCloser(x.reply.Body) // Its own Close would read to the end.
	}
	return true, err
}

// expects reports whether a client of HTTP/1.1 waits to be told to send its body. The server has refused other expectations.
func (x *exchange) expects() bool {
	return x.r.ProtoMajor == 1 && x.r.ProtoMinor > 0 && x.r.Header.Get("Expect") != ""
}

// passEnd lets the actor see the end of the client's bytes, as it would without a gateway.
func (x *exchange) passEnd() {
	if <-x.upload.done; x.upload.delivered() {
		_ = x.line.CloseWrite() // A pipe's never fails.
	}
}

// hangUp closes the line: in good order only if the actor has all of the request.
func (x *exchange) hangUp() {
	if !x.upload.delivered() {
		tunnel.Abort(x.line.Pipe)
	}
	x.line.Close()
}

// drop gives up the stream or the line, if there is one.
func (x *exchange) drop() {
	if x.stream != nil {
		x.stream.close()
	} else if x.line != nil && x.heed() {
		x.hangUp()
	}
}

// editReply runs after the proxy has removed the headers that the reply's Connection names, so an actor cannot name ours.
func (x *exchange) editReply(res *http.Response) error {
	x.confine(res.Header)
	confineTrailer(res.Trailer)
	// A browser would remember the password, and send it to any other actor that names the same realm.
	if !x.ownOrigin && strings.HasPrefix(x.r.UserAgent(), "Mozilla/") {
		res.Header.Del("WWW-Authenticate")
	}
	if res.StatusCode == http.StatusSwitchingProtocols {
		asked := res.Request.Header.Get("Upgrade")
		if asked == "" || !strings.EqualFold(asked, res.Header.Get("Upgrade")) || !httpguts.HeaderValuesContainsToken(res.Header["Connection"], "Upgrade") {
			return errors.New("the actor has switched to a protocol that was not asked for")
		}
		return errSwitched
	}
	if res.Header["Content-Type"] == nil {
		x.w.Header()["Content-Type"] = nil // The server would guess one.
	}
	if res.ContentLength == 0 { // A status of gRPC without a body must come in the frame that ends the stream.
		x.proxy.FlushInterval = 0
	}
	if x.unread() {
		x.editEarlyReply(res)
	}
	return nil
}

// confine edits the header of each reply, also of interim ones.
func (x *exchange) confine(h http.Header) {
	h.Del(deliveredHeader)
	if x.ownOrigin {
		confineToHost(h)
	} else {
		confineToSandbox(h)
	}
}

// confineTrailer drops the fields that would escape the rules for headers.
func confineTrailer(h http.Header) {
	h.Del("Set-Cookie")
	h.Del(deliveredHeader)
}

// A replyBody counts its bytes, and confines the trailer that follows it.
type replyBody struct {
	io.ReadCloser
	reply *http.Response
	size  *int64
}

func (b replyBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	*b.size += int64(n)
	return n, err
}

func (b replyBody) Close() error {
	defer confineTrailer(b.reply.Trailer)
	return b.ReadCloser.Close()
}

// switchProtocols passes on a reply of 101, and then carries the connection.
func (x *exchange) switchProtocols() {
	<-x.upload.done
	if !x.upload.delivered() || !x.heed() {
		x.drop()
		panic(http.ErrAbortHandler)
	}
	var head strings.Builder
	fmt.Fprintf(&head, "HTTP/1.1 %s\r\n", x.reply.Status)
	_ = x.reply.Header.Write(&head) // A builder takes all.
	actor := tunnel.WithBuffered(x.line.Pipe, x.line.in)
	client, err := tunnel.Accept(x.w, head.String()+"\r\n")
	if err != nil {
		tunnel.Abort(actor)
		panic(http.ErrAbortHandler)
	}
	x.gateway.join(client, actor)
}
