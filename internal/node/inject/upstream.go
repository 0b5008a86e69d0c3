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
	// The windows of HTTP/2 bound what a stream, and a connection, hold for a reader that has stalled.
	streamWindow, connectionWindow = 1 << 20, 3 << 20
	maxStreams, maxHeaderBytes     = 128, 128 << 10
)

// An upstream is one session's way to its server. No other session shares its connections.
type upstream struct {
	*http.Transport
	far    Far
	config *tls.Config
	// first has been verified at the time made, and no request has taken it yet.
	first atomic.Pointer[tls.Conn]
	made  time.Time
}

// An unreachedError means that no byte of a request has been sent. So it cannot hold a secret.
type unreachedError struct{ error }

// newUpstream takes over the far end. If the handshake fails, each request tries another, and so learns why.
func newUpstream(ctx context.Context, far Far, config *tls.Config) *upstream {
	u := &upstream{far: far, config: config}
	u.Transport = &http.Transport{
		DialTLSContext: u.dial, ForceAttemptHTTP2: true, DisableCompression: true, ExpectContinueTimeout: time.Second,
		MaxConnsPerHost: 2, MaxResponseHeaderBytes: 2 * maxHeaderBytes,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: streamWindow, MaxReceiveBufferPerConnection: connectionWindow},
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
	conn := tls.Client(raw, u.config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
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

// close follows the last request.
func (u *upstream) close() {
	if first := u.first.Swap(nil); first != nil {
		first.Close()
	}
	u.CloseIdleConnections()
}
