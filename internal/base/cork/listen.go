package cork

import (
	"context"
	"crypto/tls"
	"net"
)

// Listener secures the connections of l, for a [net/http.Server] that speaks only HTTP/1.
func Listener(l net.Listener, conf *tls.Config) net.Listener { return listener{UnderListener(l), conf} }

type listener struct {
	net.Listener
	conf *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	under, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	secure := tls.Server(under, l.conf)
	return accepted{conn{secure, under.(*holder)}, secure}, nil
}

type accepted struct {
	conn
	secure *tls.Conn
}

// ConnectionState completes the handshake, since the server asks before it reads. If that fails, so does every read.
func (a accepted) ConnectionState() tls.ConnectionState {
	ctx, cancel := context.WithTimeout(context.Background(), 2*handshakeTime)
	defer cancel()
	_ = a.secure.HandshakeContext(ctx)
	return a.secure.ConnectionState()
}

// CloseWrite lets the server's answer to a request that it has not read arrive before the reset.
func (a accepted) CloseWrite() error { return a.secure.CloseWrite() }

// UnderListener passes the connections of l through [Under].
func UnderListener(l net.Listener) net.Listener { return underListener{l} }

type underListener struct{ net.Listener }

func (l underListener) Accept() (net.Conn, error) {
	plain, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Under(plain), nil
}
