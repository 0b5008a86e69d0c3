package inject

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	handshakeTime = 10 * time.Second
	// freshFor is how long the first connection may wait for a request. Until then nobody would notice that its server has closed it.
	freshFor = 2 * time.Second
	// The windows of HTTP/2 bound what a reply, an upload and a connection's uploads hold for a reader that has stalled.
	replyWindow, uploadWindow, uploadsWindow = 512 << 10, 256 << 10, 3 << 20
	maxStreams, maxHeaderBytes               = 128, 128 << 10
)

// An upstream is one session's way to its server. No other session shares its connections.
type upstream struct {
	*http.Transport
	// session ends all its connections. The transport would keep one whose last stream is still being closed.
	session context.Context
	far     Far
	config  *tls.Config
	// first has been verified at the time made, and no request has taken it yet.
	first atomic.Pointer[tls.Conn]
	made  time.Time
}

// An unreachedError means that no byte of a request has been sent. So it cannot hold a secret.
type unreachedError struct{ error }

// newUpstream takes over the far end. If the handshake fails, each request tries another, and so learns why.
func newUpstream(ctx context.Context, far Far, config *tls.Config) *upstream {
	u := &upstream{session: ctx, far: far, config: config}
	u.Transport = &http.Transport{
		DialTLSContext: u.dial, ForceAttemptHTTP2: true, DisableCompression: true, ExpectContinueTimeout: time.Second,
		MaxConnsPerHost: 2, MaxResponseHeaderBytes: 2 * maxHeaderBytes,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: replyWindow},
	}
	first, _ := u.shakeHands(ctx, far.Conn)
	u.first.Store(first)
	u.made = time.Now()
	return u
}

// protocol returns the one that the server has chosen.
func (u *upstream) protocol() string {
	if first := u.first.Load(); first != nil && first.ConnectionState().NegotiatedProtocol == http2 {
		return http2
	}
	return http1
}

func (u *upstream) shakeHands(ctx context.Context, raw net.Conn) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	conn := tls.Client(boundConn{raw, context.AfterFunc(u.session, func() { raw.Close() })}, u.config)
	if err := conn.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (u *upstream) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	conn := u.first.Swap(nil)
	if conn != nil && time.Since(u.made) < freshFor {
		return conn, nil
	} else if conn != nil {
		conn.Close()
	}
	raw, err := u.far.Redial(ctx)
	if err == nil {
		conn, err = u.shakeHands(ctx, raw)
	}
	if err != nil {
		return nil, unreachedError{err}
	}
	return conn, nil
}

// A boundConn is closed at its session's end, unless it has been before.
type boundConn struct {
	net.Conn
	unbind func() bool
}

func (c boundConn) Close() error {
	c.unbind()
	return c.Conn.Close()
}
