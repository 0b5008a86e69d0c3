package cork

import (
	"context"
	"crypto/tls"
	"net"
)

// Listener secures the connections of l, for a [net/http.Server] that speaks only HTTP/1.
func Listener(l net.Listener, conf *tls.Config) net.Listener { return listener{l, conf} }

type listener struct {
	net.Listener
	conf *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	plain, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	under := &holder{Conn: plain}
	secure := tls.Server(under, l.conf)
	return accepted{conn{secure, under}, secure}, nil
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
