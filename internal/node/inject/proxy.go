package inject

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// lastRequest is how long a request of HTTP/1 goes on after its client's end. A program may send one and exit at once.
const lastRequest = 5 * time.Second

// silent takes the errors of package http, which can quote what a server has sent.
var silent = log.New(io.Discard, "", 0)

// serve returns once the connection has ended, and every request on it.
func (s *session) serve(ctx context.Context, conn *tls.Conn) {
	defer s.upstream.CloseIdleConnections()
	defer context.AfterFunc(ctx, func() { tunnel.Abort(conn) })()
	var handling sync.RWMutex
	only := &oneConnection{conn: make(chan net.Conn, 1), address: conn.LocalAddr()}
	only.conn <- conn
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			handling.RLock()
			defer handling.RUnlock()
			s.handle(w, r)
		}),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed || state == http.StateHijacked {
				only.Close()
			}
		},
		ErrorLog: silent, MaxHeaderBytes: maxHeaderBytes, DisableGeneralOptionsHandler: true,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerStream: uploadWindow, MaxReceiveBufferPerConnection: uploadsWindow},
	}
	_ = server.Serve(only) // It ends with the connection.
	handling.Lock()
	defer handling.Unlock()
	conn.Close()
}

// A oneConnection is a listener that has no other.
type oneConnection struct {
	conn    chan net.Conn
	address net.Addr
	closing sync.Once
}

func (l *oneConnection) Accept() (net.Conn, error) {
	if conn, ok := <-l.conn; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *oneConnection) Close() error {
	l.closing.Do(func() { close(l.conn) })
	return nil
}

func (l *oneConnection) Addr() net.Addr { return l.address }

// refuse answers in the server's place.
func refuse(w http.ResponseWriter, status int, format string, args ...any) {
	http.Error(w, "stet: "+fmt.Sprintf(format, args...), status)
}

// asksFor reports whether a request's Host is the name, with at most a last dot and a port.
func asksFor(r *http.Request, name string) bool {
	host, port, _ := strings.Cut(r.Host, ":")
	return strings.ToLower(strings.TrimSuffix(host, ".")) == name && strings.Trim(port, "0123456789") == ""
}

func (s *session) handle(w http.ResponseWriter, r *http.Request) {
	switch method := strings.ToUpper(r.Method); {
	case method == http.MethodConnect || method == http.MethodTrace || method == "TRACK": // The last two ask for an echo.
		refuse(w, http.StatusMethodNotAllowed, "%s is not passed on to a host that gets a secret", method)
		return
	case !asksFor(r, s.name) || r.URL.Opaque != "":
		refuse(w, http.StatusMisdirectedRequest, "this connection serves only %s", s.name)
		return
	}
	free := s.requests.TryFor(s.owner)
	if free == nil {
		refuse(w, http.StatusServiceUnavailable, "the actor has its share of the egress node's requests: try again when some have ended")
		return
	}
	defer free()
	ctx := r.Context()
	if r.ProtoMajor == 1 {
		lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(ctx, func() { time.AfterFunc(lastRequest, cancel) })()
		ctx = lasting
		_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/1's writer has that.
	}
	g, err := s.grants.get(ctx, s.owner.Name, "")
	if err != nil {
		refuse(w, http.StatusServiceUnavailable, "%s", rpc.Message(err))
		return
	}
	added := http.Header{}
	for _, h := range g.headersFor(s.name) {
		if added.Set(h.Header, h.Value); h.Refusal != "" {
			refuse(w, http.StatusForbidden, "%s", h.Refusal)
			return
		}
	}
	s.forward(w, r.WithContext(ctx), added)
}

// forward follows no redirect: the actor does, on a connection for that host.
func (s *session) forward(w http.ResponseWriter, r *http.Request, added http.Header) {
	whole := false
	defer func() {
		if !whole && r.ProtoMajor == 1 { // A reply that is cut off never ends in good order.
			tunnel.Abort(s.near)
		}
	}()
	proxy := httputil.ReverseProxy{
		Transport: s.upstream, FlushInterval: -1, BufferPool: tunnel.Buffers, ErrorLog: silent,
		Rewrite: func(p *httputil.ProxyRequest) {
			in := p.In.URL
			p.Out.URL = &url.URL{Scheme: "https", Host: s.name, Path: in.Path, RawPath: in.RawPath, RawQuery: in.RawQuery, ForceQuery: in.ForceQuery}
			for name, values := range added {
				p.Out.Header[name] = values
			}
		},
		ModifyResponse: func(res *http.Response) error {
			res.Header.Del("Alt-Svc") // Another way to the server would pass no egress node.
			if _, typed := res.Header["Content-Type"]; !typed && res.StatusCode != http.StatusSwitchingProtocols {
				w.Header()["Content-Type"] = nil // Package http would guess one.
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			unreached, ok := errors.AsType[unreachedError](err)
			if !ok { // The server may have had the request, so the actor sees the failure that it would have seen.
				panic(http.ErrAbortHandler)
			}
			if dialing, ok := errors.AsType[*net.OpError](unreached.error); ok { // It names this node's address.
				unreached.error = dialing.Err
			}
			refuse(w, http.StatusBadGateway, "the egress node cannot reach or verify %s: %.300s", s.name, unreached.Error())
		},
	}
	proxy.ServeHTTP(w, r)
	whole = true
}
