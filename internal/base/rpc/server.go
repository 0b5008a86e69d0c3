// Package rpc is the HTTP plumbing that the roles share: servers and clients
// under mutual TLS, and a client that follows whichever controller answers.
package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/pki"
)

// MaxMessage bounds the bytes of one request message.
const MaxMessage = 4 << 20

const (
	maxStreams = 1000
	// streamWindow is how much one stream holds for a reader that has stalled.
	streamWindow = 1 << 20
)

// windows gives a connection room for the windows of all its streams, so that none that has stalled holds up another.
// Net/http takes any size that HTTP/2 allows, although it documents only those below 4 MiB.
func windows() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams: maxStreams, MaxReceiveBufferPerStream: streamWindow, MaxReceiveBufferPerConnection: (maxStreams + 1) * streamWindow,
	}
}

// pings finds a dead peer on a connection that carries only quiet streams. Its large
// frames spare a server most of its work for a bulky reply.
func pings() *http.HTTP2Config {
	config := windows()
	config.SendPingTimeout, config.PingTimeout, config.MaxReadFrameSize = 2*time.Second, 4*time.Second, 256<<10
	return config
}

// Serve answers on l, with TLS unless config is nil, until ctx ends. It then
// drops every connection and returns nil.
func Serve(ctx context.Context, l net.Listener, config *tls.Config, h http.Handler) error {
	server := NewServer(ctx, config, h)
	defer context.AfterFunc(ctx, func() { server.Close() })()
	return ServeOn(server, l)
}

// NewServer returns the server that [Serve] would run, for a caller that stops it in its own way.
// Once ctx has ended it gives no answer, so that each caller tries again as after a crash.
func NewServer(ctx context.Context, config *tls.Config, h http.Handler) *http.Server {
	// Without pings: a client that the user has stopped keeps its streams.
	return &http.Server{
		Handler:           silentAfter(ctx, h),
		TLSConfig:         config,
		HTTP2:             windows(),
		ReadHeaderTimeout: 30 * time.Second,
		IdleTimeout:       10 * time.Minute,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          DebugLog(),
	}
}

// ServeOn returns once the server has failed, or has been told to stop.
func ServeOn(server *http.Server, l net.Listener) error {
	var err error
	if server.TLSConfig == nil {
		err = server.Serve(l)
	} else {
		err = server.ServeTLS(l, "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// DebugLog is for what net/http says about peers that hang up.
func DebugLog() *log.Logger { return slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug) }

// Only refuses the requests of peers that have none of the roles.
func Only(h http.Handler, roles ...pki.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if role, _ := pki.Peer(r.TLS); !slices.Contains(roles, role) {
			Refuse(w, r, Errorf(connect.CodePermissionDenied, "a certificate of role %q may not call %s: use one of role %s", role, r.URL.Path, roles[0]))
			return
		}
		h.ServeHTTP(w, r)
	})
}

// Refuse answers a request with err, in the protocol that the request uses.
func Refuse(w http.ResponseWriter, r *http.Request, err error) {
	_ = connect.NewErrorWriter().Write(w, r, err) // It fails only if the peer is gone.
}

// Errorf returns an error that keeps its code across a call.
func Errorf(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

// Message returns the text of err without its code.
func Message(err error) string {
	if e, ok := errors.AsType[*connect.Error](err); ok && e.Message() != "" {
		return e.Message()
	}
	return err.Error()
}

// Passing reports whether a failed call is worth repeating: the server said
// so, or no answer came from it.
func Passing(err error) bool {
	return err != nil && (!connect.IsWireError(err) || connect.CodeOf(err) == connect.CodeUnavailable)
}

// EndWith makes a two-way stream's Receive return when ctx ends. Without it, a
// Receive waits for the peer's next message for as long as the request is open.
func EndWith[Req, Res any](ctx context.Context, stream *connect.BidiStreamForClient[Req, Res]) {
	context.AfterFunc(ctx, func() { _ = stream.CloseRequest() })
}
