package tunnel

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/url"
)

// DetourPattern is answered by a worker with 101 once it has connected to that node of the store, for another worker that cannot.
// The bytes are passed on as they are, and form no stream.
const DetourPattern = "GET /detour/store/0/{to}"

// Detour returns a connection to the host:port of a node of the store, by way of the worker at via.
func Detour(ctx context.Context, config *tls.Config, via, to string) (Conn, error) {
	return Instance{Address: via, ID: "store"}.upgrade(ctx, config, "detour", url.PathEscape(to), http.Header{}, dialTimeout)
}
