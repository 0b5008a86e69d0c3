package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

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
