package gateway

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// A client is a connection to the gateway.
type client struct {
	conn net.Conn
	// gone is closed once it can send no further request.
	gone chan struct{}
	// declined has each wire.Port that has declined HTTP/2 for it.
	declined sync.Map
}

type clientKey struct{}

// trackClients lets the handlers of a server call [clientOf]. Reset resets the connections that it still has.
func trackClients(server *http.Server) (reset func()) {
	var open sync.Map
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		c := &client{conn: conn, gone: make(chan struct{})}
		open.Store(conn, c)
		return context.WithValue(ctx, clientKey{}, c)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state != http.StateClosed && state != http.StateHijacked {
			return
		}
		if c, ok := open.LoadAndDelete(conn); ok {
			close(c.(*client).gone)
		}
	}
	return func() {
		for conn := range open.Range {
			tunnel.Abort(conn.(net.Conn))
		}
	}
}

func clientOf(r *http.Request) *client { return r.Context().Value(clientKey{}).(*client) }

// A sender is whom a request is from. A proxy's connection has several.
type sender struct {
	*client
	forwardedFor string
}

func senderOf(r *http.Request) sender {
	return sender{clientOf(r), strings.Join(slices.Concat(r.Header["X-Forwarded-For"], r.Header["Forwarded"]), ",")}
}
