package inject

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
)

// refuseAll answers the requests on a connection whose server has failed its handshake, and asks the actor to connect anew.
// It returns once the connection has ended.
func (s *session) refuseAll(ctx context.Context, conn *tls.Conn, why error) {
	if failure, ok := errors.AsType[*net.OpError](why); ok { // It names this node's address.
		why = failure.Err
	}
	r := refuse(http.StatusBadGateway, "the egress node cannot reach or verify %s: %.300s", s.name, why.Error())
	only := &oneConnection{conn: make(chan net.Conn, 1), address: conn.LocalAddr()}
	only.conn <- conn
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Connection", "close")
			w.WriteHeader(r.status)
			_, _ = io.WriteString(w, r.text) // The connection ends either way.
		}),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				only.Close()
			}
		},
		ErrorLog: log.New(io.Discard, "", 0), MaxHeaderBytes: maxRequestHead, DisableGeneralOptionsHandler: true,
		HTTP2: &http.HTTP2Config{MaxReadFrameSize: recordSize, MaxReceiveBufferPerConnection: maxRequestHead},
	}
	_ = server.Serve(only) // It ends with the connection.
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
