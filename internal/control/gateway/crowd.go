package gateway

import (
	"net"
	"net/http"

	"github.com/stet-run/stet/internal/base/fair"
)

var errCrowded = refusal{http.StatusServiceUnavailable, "the actor has too many connections at this gateway: try again later"}

// share divides a server's descriptors among clients' hosts, and among actors, whose requests take two each.
func (g *gateway) share(server *http.Server, files int) {
	note, before := fair.Connections(files*2/5), server.ConnState
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if note(c, state); before != nil {
			before(c, state)
		}
	}
	places, next := &fair.Places{Total: files / 4}, server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if t, _, _, ok := g.target(r); ok && g.route(t.Actor).admits(t) { // Nobody without the secret takes an actor's places.
			free := places.TryFor(g.owner(t.Actor))
			if free == nil {
				g.fail(w, r, errCrowded)
				return
			}
			defer free()
		}
		next.ServeHTTP(w, r)
	})
}

// tunnelsTo returns the places of the tunnels to a worker. Each takes one of the host's ports, of which probes need some too.
func (g *gateway) tunnelsTo(address string) *fair.Places {
	places, ok := g.tunnels.Load(address)
	if !ok {
		places, _ = g.tunnels.LoadOrStore(address, &fair.Places{Total: fair.Ports() * 7 / 8})
	}
	return places.(*fair.Places)
}
