package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// DefaultStopTimeout is how long a gateway that is asked to stop waits for its connections.
const DefaultStopTimeout = 5 * time.Minute

// serveUsers serves until ctx ends. It then frees the port, and returns once the connections have ended or the time is up.
func (g *gateway) serveUsers(ctx context.Context, l net.Listener, public *tls.Config, timeout time.Duration) error {
	server := rpc.NewServer(g.ctx, public, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g.busy.Add(1) // The server does not count connections that were upgraded.
		defer g.busy.Add(-1)
		g.ServeHTTP(w, r)
	}))
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	if public != nil {
		if err := followFramesUnderTLS(server); err != nil {
			return err
		}
	}
	resetClients := trackClients(server)
	track := server.ConnContext
	server.ConnContext = func(base context.Context, conn net.Conn) context.Context {
		s := socketOf(conn)
		s.lingers = sync.OnceValue(func() bool { return ctx.Err() != nil && g.linger(s) })
		return track(base, conn)
	}
	g.share(server, fair.OpenFiles())
	server.Handler = &e2bHosts{gateway: g, next: server.Handler, asking: fair.Places{Total: maxOpening}}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- rpc.ServeOn(server, clientListener{l}) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	waiting, cancel := context.WithTimeout(g.ctx, cmp.Or(timeout, DefaultStopTimeout))
	defer cancel()
	err := server.Shutdown(waiting)
	if err != nil || !g.awaitIdle(waiting) {
		slog.Warn("the time to stop is up: resetting the connections that are left")
		g.reset(tunnel.ErrReset)
		told, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		g.awaitIdle(told)
		resetClients() // The server would close them in good order, which is how a whole reply of HTTP/1.0 ends.
	}
	return nil
}

// goodbye bounds the bytes with which a server ends a connection of HTTP/2 under TLS. Nobody waits for those, since an idle client may have vanished.
const goodbye = 128

// linger keeps a stopping gateway until a client of HTTP/2 has acknowledged its replies, and reports whether that is needed.
// A closed socket would answer the client's next window update with a reset, and drop what it has yet to send.
func (g *gateway) linger(s *clientSocket) bool {
	if s.frames.Load() == nil || s.Queued(unix.SIOCOUTQ) <= goodbye {
		return false
	}
	g.busy.Add(1)
	_ = s.SetDeadline(time.Time{})                       // TLS sets one when it closes.
	go func() { _, _ = io.Copy(io.Discard, s.Socket) }() // Finish meets a failure too.
	go func() {
		defer g.busy.Add(-1)
		defer s.Socket.Close()
		defer context.AfterFunc(g.ctx, func() { tunnel.Abort(s) })()
		_ = s.Finish() // It fails only if the client is gone or the time is up.
	}()
	return true
}

// outlast keeps a gateway that is stopping until the actor has ended a line that carries uploads.
// The gateway's end would reset the line, and drop what the actor has yet to read.
func (g *gateway) outlast(l *line) {
	if !l.awaited {
		l.awaited = true
		g.busy.Add(1)
		context.AfterFunc(l.Context(), func() { g.busy.Add(-1) })
	}
}

func (g *gateway) awaitIdle(ctx context.Context) bool {
	for g.busy.Load() > 0 && timers.Sleep(ctx, 20*time.Millisecond) == nil {
	}
	return g.busy.Load() == 0
}
