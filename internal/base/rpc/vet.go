package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/pki"
)

// lastWords is how long a handler may still write once its caller is revoked, so that it can say why it ends.
const lastWords = time.Second

// Vet refuses the requests of peers whose certificates id knows to be revoked, also on connections from before that.
// A request that is under way then ends, with that refusal as its context's cause, and so does a connection that a handler has taken over.
func Vet(id *pki.Identity, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if role, _ := pki.Peer(r.TLS); role == "" {
			h.ServeHTTP(w, r)
			return
		}
		if err := id.CheckPeer(r.TLS); err != nil {
			Refuse(w, r, connect.NewError(connect.CodeUnauthenticated, err))
			return
		}
		ctx, cancel := context.WithCancelCause(r.Context())
		defer cancel(nil)
		var mu sync.Mutex // The writer must not be used once the handler has returned.
		stream := http.NewResponseController(w)
		stop := id.OnRevoked(r.TLS, func(err error) {
			cancel(connect.NewError(connect.CodeUnauthenticated, err))
			mu.Lock()
			defer mu.Unlock()
			if stream != nil { // Both fail only on a connection that is closed.
				_ = stream.SetReadDeadline(time.Now())
				_ = stream.SetWriteDeadline(time.Now().Add(lastWords))
			}
		})
		defer func() {
			stop()
			mu.Lock()
			defer mu.Unlock()
			stream = nil
		}()
		if r.ProtoMajor == 1 {
			w = vettedWriter{w, id}
		}
		h.ServeHTTP(w, r.WithContext(ctx))
	})
}

// A vettedWriter keeps watch over a connection that outlives its handler.
type vettedWriter struct {
	http.ResponseWriter
	id *pki.Identity
}

func (w vettedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w vettedWriter) Flush() { _ = w.FlushError() }

func (w vettedWriter) FlushError() error { return http.NewResponseController(w.ResponseWriter).Flush() }

// Hijack returns the connection as it is, for callers need its type.
func (w vettedWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if secure, ok := conn.(*tls.Conn); ok {
		pki.Watch(secure, w.id.VerifyConnection)
	}
	return conn, buffered, err
}
