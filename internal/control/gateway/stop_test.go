package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// dialStoppable connects to a gateway of app's. Stop returns once that has stopped, with no time for its connections.
func dialStoppable(t *testing.T, app func(net.Conn, *http.Request)) (_ *gateway, _ net.Conn, stop func()) {
	server := front(t, listen(t, requests(app)))
	g, l := server.Config.Handler.(*gateway), server.Listener.(clientListener).Listener
	g.ctx, g.reset = context.WithCancelCause(g.ctx)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- g.serveUsers(ctx, l, nil, time.Nanosecond) }()
	conn, _ := dial(t, server)
	return g, conn, func() { cancel(); <-stopped } //nolint:errcheck // It has none at a stop.
}

func TestAStoppingGatewayResetsAClientThatIsBehind(t *testing.T) {
	full := make(chan struct{})
	_, conn, stop := dialStoppable(t, func(conn net.Conn, _ *http.Request) {
		fmt.Fprint(conn, unended)
		for err := error(nil); err == nil; _, err = conn.Write(make([]byte, tunnel.Window)) {
			_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
		}
		close(full)
		<-t.Context().Done()
	})
	fmt.Fprintf(conn, "GET %s HTTP/1.0\r\n\r\n", published.URL(""))
	<-full
	stop()
	if n, err := io.Copy(io.Discard, conn); err == nil {
		t.Errorf("the reply has ended in good order after %d bytes", n)
	}
}

func TestAStoppingGatewayWaitsForAnActorThatHasYetToReadAnUpload(t *testing.T) {
	g, conn, stop := dialStoppable(t, func(conn net.Conn, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if fmt.Fprint(conn, counted); r.Method == http.MethodGet {
			<-t.Context().Done() // The gateway cannot tell how much it has read.
		}
	})
	fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\nx", published.URL(""))
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n", published.URL(""))
	if _, err := io.Copy(io.Discard, bufio.NewReader(conn)); err != nil {
		t.Fatal(err)
	}
	waiting, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if g.awaitIdle(waiting) {
		t.Error("the gateway would stop, and reset a connection that the actor has not ended")
	}
	stop()
}
