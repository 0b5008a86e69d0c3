package gateway

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// front returns a gateway that has yet to start, and whose one published port is at an address.
func front(t *testing.T, address string) *httptest.Server {
	g, _ := gatewayTo(t, workerOf(t, address))
	server := httptest.NewUnstartedServer(g)
	server.Listener = clientListener{server.Listener}
	trackClients(server.Config)
	t.Cleanup(server.Close)
	return server
}

// workerOf returns a worker whose actor listens at an address.
func workerOf(t *testing.T, address string) *httptest.Server {
	ctx := t.Context()
	worker := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tunnel.Serve(w, tunnel.Switching, func(accept tunnel.Accepter) error {
			if strings.HasPrefix(r.URL.Path, "/streams/") { // The gateway has missed the stream's last frame.
				return tunnel.ErrReset
			}
			actor, err := net.Dial("tcp", address)
			if err != nil {
				return err
			}
			transport, err := accept()
			if err != nil {
				return err
			}
			pipe := tunnel.NewPipe(ctx)
			defer pipe.Reset()
			go tunnel.Join(ctx, pipe, tunnel.NewSocket(actor.(*net.TCPConn)))
			return tunnel.Run(pipe.Context(), pipe, transport, 0)
		})
	}))
	t.Cleanup(worker.Close)
	return worker
}

// gatewayTo returns a gateway whose one actor is at a worker.
func gatewayTo(t *testing.T, worker *httptest.Server) (*gateway, *place) {
	ctx := t.Context()
	g := &gateway{
		ctx: ctx, held: fair.Places{Total: maxHeld}, origins: origins{scheme: "http", domain: "localhost"}, failures: newFailures(),
		backlogs: tunnel.Backlogs(0), uploads: tunnel.Backlogs(0), tunnelTLS: worker.Client().Transport.(*http.Transport).TLSClientConfig,
	}
	g.tunnelTLS.ServerName = "example.com"
	p := g.newPlace(ctx, tunnel.Instance{Address: worker.Listener.Addr().String(), ID: published.Actor})
	p.confirmed.Store(new(time.Now().Add(time.Hour)))
	g.routes = map[string]*route{published.Actor: {tokens: tokens, place: p}}
	return g, p
}

// serve returns the URL of a gateway whose one published port is app.
func serve(t *testing.T, app http.HandlerFunc) string {
	actor := httptest.NewServer(app)
	t.Cleanup(actor.Close)
	gateway := front(t, actor.Listener.Addr().String())
	gateway.Start()
	return gateway.URL
}

// listen returns the address of a server that gives each connection to app, and then closes it.
func listen(t *testing.T, app func(net.Conn)) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				app(conn)
			}()
		}
	}()
	return l.Addr().String()
}

// requests gives each request on a connection to app, which writes its own reply.
func requests(app func(net.Conn, *http.Request)) func(net.Conn) {
	return func(conn net.Conn) {
		in := bufio.NewReader(conn)
		for r, err := http.ReadRequest(in); err == nil; r, err = http.ReadRequest(in) {
			app(conn, r)
		}
	}
}

func serveRaw(t *testing.T, app func(net.Conn, *http.Request)) *httptest.Server {
	gateway := front(t, listen(t, requests(app)))
	gateway.Start()
	return gateway
}

// dial connects to a gateway, for a minute at most.
func dial(t *testing.T, gateway *httptest.Server) (*net.TCPConn, *bufio.Reader) {
	conn, err := net.Dial("tcp", gateway.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return conn.(*net.TCPConn), bufio.NewReader(conn)
}
