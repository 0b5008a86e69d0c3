package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// This file reaches servers that speak HTTP/2 without TLS, as those of gRPC do.

// errHTTP1 and errHTTP2 mean that the server speaks only that, and so has seen no request.
var (
	errHTTP1 = errors.New("the server does not speak HTTP/2")
	errHTTP2 = refusal{http.StatusServiceUnavailable, "the actor has turned out to speak only HTTP/2: try again"}
)

// A stream may be a wideWindow ahead of its client if it has a place for a backlog, and otherwise a narrowWindow.
const narrowWindow, wideWindow = 64 << 10, tunnel.Window

// A trunk is a line that carries HTTP/2. Like a line it has one sender.
type trunk struct {
	port   string
	sender sender
	window int
}

// A trunkSlot has a trunk's present connection, or nil. Those who want one meanwhile wait for it to be made.
type trunkSlot struct {
	mu   sync.Mutex
	conn *trunkConn
}

// A trunkConn is a trunk's connection.
type trunkConn struct {
	*http.ClientConn
	// unread says that the actor may have yet to read the end of an upload whose stream is over.
	unread atomic.Bool
}

// prefersHTTP2 reports whether the actor is first offered that. A server of HTTP/1 would log the offer as a bad request,
// so it is made only with a reason. A browser's choice under TLS is none.
func (x *exchange) prefersHTTP2() bool {
	if x.r.Header.Get("Upgrade") != "" {
		return false
	} else if _, only := x.place.roster.onlyHTTP2.Load(x.target.Number); only {
		return true
	}
	_, declined := clientOf(x.r).declined.Load(x.target)
	kind := x.r.Header.Get("Content-Type")
	grpc := strings.HasPrefix(kind, "application/grpc") && !strings.HasPrefix(kind, "application/grpc-web")
	return x.r.ProtoMajor == 2 && (x.r.TLS == nil || grpc) && !declined
}

// sendHTTP2 is final unless no connection could be had.
func (x *exchange) sendHTTP2(r *http.Request) (final bool, err error) {
	g, t := x.gateway, trunk{portOf(x.target), senderOf(x.r), narrowWindow}
	free := g.backlogs.TryFor(g.owner(x.target.Actor))
	if free != nil {
		t.window = wideWindow
	} else {
		free = func() {}
	}
	conn, err := x.place.reserve(r.Context(), t)
	if err != nil {
		free()
		return false, err
	}
	context.AfterFunc(r.Context(), free)
	ctx, cancel := context.WithCancel(r.Context())
	x.stream, x.upload = &stream{conn: conn, cancel: cancel, reply: http.NoBody}, newUpload(r, x.body.reader())
	x.body.forget()
	r = r.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		// This runs before the proxy's own.
		Got1xxResponse: func(_ int, h textproto.MIMEHeader) error { x.confine(http.Header(h)); return nil },
		WroteRequest:   func(info httptrace.WroteRequestInfo) { x.upload.end(info.Err) },
	}))
	if x.expects() && !x.repeated { // The server would not say so once the actor has replied.
		x.w.WriteHeader(http.StatusContinue)
	}
	if r.Header.Del("Expect"); r.Body != nil {
		// The transport closes a body to interrupt its Read, which the client's own does not allow.
		body, w := io.Pipe()
		r.Body, x.stream.cancel = body, func() { body.Close(); cancel() }
		go func() {
			_, err := unbuffered{w}.ReadFrom(x.upload)
			w.CloseWithError(err)
		}()
	}
	if x.reply, err = conn.RoundTrip(r); err != nil { //nolint:bodyclose // The stream does.
		x.upload.end(err)
		return true, err
	}
	x.stream.reply, x.reply.Body = x.reply.Body, io.NopCloser(x.reply.Body) // Its own Close would end the upload.
	return true, nil
}

// A stream carries one request on a trunk. It outlasts the reply for as long as the upload goes on.
type stream struct {
	conn   *trunkConn
	cancel func()
	reply  io.Closer
}

// close resets the stream, unless both the request and the reply are whole. It sends nothing more of the upload.
func (s *stream) close() {
	s.cancel()
	s.reply.Close()
}

// endsCall reports whether a whole reply has a status of gRPC, after which no server reads on.
func endsCall(res *http.Response) bool {
	return res.Header["Grpc-Status"] != nil || res.Trailer["Grpc-Status"] != nil
}

// reserve returns a connection that has room for one more request.
func (p *place) reserve(ctx context.Context, t trunk) (*trunkConn, error) {
	found, known := p.trunks.LoadOrStore(t, &trunkSlot{})
	slot := found.(*trunkSlot)
	slot.mu.Lock()
	defer slot.mu.Unlock()
	if known && slot.conn != nil && slot.conn.Reserve() == nil {
		return slot.conn, nil
	}
	conn, closed, err := p.dialHTTP2(ctx, t)
	if slot.conn = conn; err != nil {
		p.trunks.CompareAndDelete(t, slot)
		return nil, err
	}
	context.AfterFunc(closed, func() {
		slot.mu.Lock()
		defer slot.mu.Unlock()
		if slot.conn == conn {
			p.trunks.CompareAndDelete(t, slot)
		}
	})
	return conn, nil
}

// dialHTTP2 returns a connection with a reservation, once it has taken in the server's settings. Closed ends with its tunnel.
func (p *place) dialHTTP2(ctx context.Context, t trunk) (_ *trunkConn, closed context.Context, err error) {
	pipe, err := p.open(ctx, t.port)
	if err != nil {
		return nil, nil, err
	}
	l, heard := newLine(pipe, t.port, t.sender), make(chan struct{})
	hear := sync.OnceFunc(func() { close(heard) })
	settling, settle := context.WithCancel(ctx)
	defer settle()
	first := &firstFrame{taken: settle}
	defer p.idle.yieldTo(l)()
	defer func() {
		if err != nil {
			l.Close()
		}
		<-l.spoke
		hear()
	}()
	conn := new(trunkConn)
	transport := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true, IdleConnTimeout: idleTimeout, MaxResponseHeaderBytes: http.DefaultMaxHeaderBytes,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: t.window},
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return heardLine{l, heard, first, &conn.unread}, nil
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	conn.ClientConn, err = transport.NewClientConn(p.gateway.ctx, "http", "actor:"+t.port)
	if err == nil {
		err = conn.Reserve()
	}
	select {
	case <-l.spoke:
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	if !l.hasFrame() {
		err = errHTTP1
	}
	if err != nil {
		return nil, nil, err
	}
	const frameHeader = 9
	head, _ := l.in.Peek(3) // It has a frame.
	first.left = frameHeader + int(head[1])<<8 + int(head[2])
	hear()
	if <-settling.Done(); ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	p.gateway.outlast(l)
	return conn, pipe.Context(), nil
}

// A firstFrame is the server's. The transport has acted on it once it reads past its end, or closes the line.
// Before that it would reserve 100 streams, whatever the server's limit.
type firstFrame struct {
	left  int
	taken func()
}

// hasFrame reports whether a new line that has spoken begins with HTTP/2's SETTINGS or GOAWAY.
func (l *line) hasFrame() bool {
	const settings, goAway = 4, 7
	head, err := l.in.Peek(4)
	return err == nil && head[0] == 0 && (head[3] == settings || head[3] == goAway)
}

// A heardLine can be read once heard is closed.
type heardLine struct {
	*line
	heard  chan struct{}
	first  *firstFrame
	unread *atomic.Bool // As in trunkConn.
}

func (l heardLine) Read(p []byte) (int, error) {
	<-l.heard
	if l.first.left <= 0 {
		l.first.taken()
	}
	l.limit.N = int64(max(len(p), l.in.Size()))
	n, err := l.in.Read(p)
	if l.first.left -= n; err != nil {
		l.unread.Store(false)
	}
	return n, err
}

// Close ends only the gateway's side at first. A server sends window updates while it reads the end of an upload,
// and those would reset a closed line. Some drop what is unread even at that end, so they are then only asked to close.
// The transport calls Close again once they have.
func (l heardLine) Close() error {
	l.first.taken()
	timer := time.AfterFunc(maxStall, func() { l.line.Close() })
	context.AfterFunc(l.Context(), func() { timer.Stop() })
	if l.unread.Swap(false) {
		return http2.NewFramer(l.Pipe, nil).WriteGoAway(0, http2.ErrCodeNo, nil)
	}
	return l.CloseWrite()
}
