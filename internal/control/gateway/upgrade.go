package gateway

import (
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/tunnel"
)

type clientKey struct{}

// clientOf returns the connection on which a request came.
func clientOf(r *http.Request) net.Conn { return r.Context().Value(clientKey{}).(net.Conn) }

// An upgraded is the actor's side of a connection that has left HTTP, such as a WebSocket.
// The proxy would close both sides in good order whatever has happened, and this passes a reset on as one.
type upgraded struct {
	io.ReadWriteCloser
	client, actor         net.Conn
	readEnded, writeEnded atomic.Bool
}

func (u *upgraded) Read(p []byte) (int, error) {
	n, err := u.ReadWriteCloser.Read(p)
	if errors.Is(err, io.EOF) {
		u.readEnded.Store(true)
	} else if err != nil {
		tunnel.Abort(u.client)
	}
	return n, err
}

func (u *upgraded) Write(p []byte) (int, error) {
	n, err := u.ReadWriteCloser.Write(p)
	if err != nil && !u.readEnded.Load() {
		tunnel.Abort(u.client)
	}
	return n, err
}

func (u *upgraded) CloseWrite() error {
	u.writeEnded.Store(true)
	return u.actor.(tunnel.Conn).CloseWrite()
}

func (u *upgraded) Close() error {
	if !u.writeEnded.Load() {
		tunnel.Abort(u.actor)
	}
	return u.ReadWriteCloser.Close()
}
