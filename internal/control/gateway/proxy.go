package gateway

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/control/wire"
)

const (
	// maxHold is how long a request waits for its actor, and maxHeld how many may wait. One actor can have half.
	maxHold = 2 * time.Minute
	maxHeld = 40000
	// listenHold is how long it waits for a running actor to listen.
	listenHold = 5 * time.Second
	// newsHold is how long it waits for the route of an actor that may be new, or newly resumed.
	// Unless the leader then denies that the actor runs, it waits up to lateNewsHold.
	newsHold, lateNewsHold = 250 * time.Millisecond, 10 * time.Second
)

// deliveredHeader marks the gateway's own replies, and tells whether the actor may have seen the request.
const deliveredHeader = "Stet-Delivered"

// A refusal is a reply of the gateway's own. The actor has not seen the request.
type refusal struct {
	status int
	text   string
}

func (r refusal) Error() string { return r.text }

var (
	errNoRoute = refusal{http.StatusNotFound, "no actor has this URL: stet inspect shows an actor's URLs"}
	errNoNews  = refusal{http.StatusServiceUnavailable, "the controllers have not told the gateway of this URL: try again"}
)

func errAtRest(state string) refusal {
	return refusal{http.StatusServiceUnavailable, "the actor is not running: its state is " + state}
}

// parse splits a request's URL into a port and the escaped path that follows.
func parse(r *http.Request) (t wire.Port, path string, ok bool) {
	if r.Method == http.MethodConnect && r.URL.Path == "" {
		secret, id, _ := strings.Cut(r.URL.Hostname(), ".")
		t, ok = wire.ParsePort(id, r.URL.Port(), secret)
		return t, "", ok
	}
	parts := append(strings.SplitN(rawPath(r), "/", 5), "", "", "", "")
	t, ok = wire.ParsePort(parts[1], parts[2], parts[3])
	return t, "/" + parts[4], ok
}

// rawPath returns a request's path as the client wrote it. EscapedPath would
// decode and encode it anew if it has a character such as "|", and lose a "%2F".
func rawPath(r *http.Request) string { return cmp.Or(r.URL.RawPath, r.URL.EscapedPath()) }

func (r *route) admits(t wire.Port) bool {
	return r != nil && subtle.ConstantTimeCompare([]byte(r.tokens[t.Number]), []byte(t.Secret)) == 1
}

// target is like parse, but also knows a port by its own origin.
func (g *gateway) target(r *http.Request) (t wire.Port, path string, ownOrigin, ok bool) {
	if t, ownOrigin = r.Context().Value(sandboxPortKey{}).(wire.Port); !ownOrigin {
		t, ownOrigin = g.origins.port(r.Host)
	}
	if ownOrigin {
		return t, rawPath(r), true, true
	}
	t, path, ok = parse(r)
	return t, path, false, ok
}

// ServeHTTP implements http.Handler.
func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	g.requests.Add(1)
	t, path, ownOrigin, ok := g.target(r)
	switch {
	case !ok:
		g.fail(w, r, errNoRoute)
	case r.Method == http.MethodConnect:
		g.serveTCP(w, r, t, "HTTP/1.1 200 OK\r\n\r\n")
	case strings.EqualFold(r.Header.Get("Upgrade"), tunnel.Protocol):
		g.serveTCP(w, r, t, tunnel.Switching)
	default:
		g.serveWeb(w, r, t, path, ownOrigin)
	}
}

func portOf(t wire.Port) string { return strconv.Itoa(int(t.Number)) }

func (g *gateway) fail(w http.ResponseWriter, _ *http.Request, err error) {
	r, refused := errors.AsType[refusal](err)
	if !refused {
		r = refusal{http.StatusBadGateway, "the actor gave no reply, and may have received the request: send it again only if that is safe"}
	}
	g.failures.WithLabelValues(strconv.Itoa(r.status)).Inc()
	w.Header().Set(deliveredHeader, map[bool]string{true: "no", false: "maybe"}[refused])
	http.Error(w, "stet: "+r.text, r.status)
}

func (g *gateway) serveTCP(w http.ResponseWriter, r *http.Request, t wire.Port, reply string) {
	if r.ProtoMajor != 1 {
		g.fail(w, r, refusal{http.StatusHTTPVersionNotSupported, "raw TCP needs HTTP/1.1"})
		return
	}
	// A client that sends its bytes and shuts down its side without waiting has not left.
	ctx := context.WithoutCancel(r.Context())
	var actor tunnel.Conn
	err := g.hold(ctx, t, func(p *place) (final bool, err error) {
		actor, err = p.open(ctx, portOf(t))
		return err == nil, err
	})
	if err != nil {
		g.fail(w, r, err)
		return
	}
	client, err := tunnel.Accept(w, reply)
	if err != nil {
		tunnel.Abort(actor)
		return
	}
	g.join(client, actor)
}

// join carries a connection that has left HTTP.
func (g *gateway) join(client, actor tunnel.Conn) {
	tunnel.Join(g.ctx, client, actor)
	if pipe, ok := tunnel.Innermost(actor).(*tunnel.Pipe); ok {
		<-pipe.Context().Done() // A gateway that is stopping waits for its last bytes to arrive.
	}
}

// hold calls try with a place that takes requests, as often as it takes for try's result to be final.
func (g *gateway) hold(ctx context.Context, t wire.Port, try func(*place) (final bool, err error)) error {
	began := time.Now()
	var refusedAt time.Time
	runs := false // The leader has said so.
	resume, _ := ctx.Value(resumeKey{}).(func(context.Context) bool)
	for tries := 0; ; tries++ {
		r, waited := g.route(t.Actor), time.Since(began)
		var replaced chan struct{}
		switch admitted := r.admits(t); {
		case waited > maxHold:
			return refusal{http.StatusServiceUnavailable, fmt.Sprintf("the actor has not run for %v: stet inspect says why", maxHold)}
		case !admitted && r != nil && r.tokens[t.Number] != "": // A port's secret never changes.
			return errNoRoute
		case !admitted && !g.loaded.Load():
		case admitted && r.asleep:
			replaced = r.replaced
			r.wake()
		case admitted && r.rest != "" && resume != nil: // Its sandbox was being paused as the request came.
			runs, resume = resume(ctx), nil
			began = time.Now()
		case !admitted || r.rest != "": // The routes may be behind, so only the leader can deny a URL.
			if waited > newsHold && !runs {
				err := g.askLeader(ctx, t)
				if errors.Is(err, errNoRoute) {
					return err
				}
				runs = err == nil
			}
			if admitted && (waited > lateNewsHold || waited > newsHold && !runs) {
				return errAtRest(r.rest)
			} else if waited > lateNewsHold {
				return errNoNews
			}
		default:
			if replaced = r.replaced; !r.takesRequests(ctx) {
				break
			}
			final, err := try(r.place)
			if final {
				return err
			}
			if errors.Is(err, tunnel.ErrCrowded) {
				return refusal{http.StatusServiceUnavailable, err.Error() + ": try again later"}
			} else if !errors.Is(err, tunnel.ErrRefused) {
				refusedAt = time.Time{}
			} else if refusedAt.IsZero() {
				refusedAt = time.Now()
			} else if time.Since(refusedAt) > listenHold {
				return refusal{http.StatusBadGateway, "nothing listens on port " + portOf(t) + " of the actor"}
			}
		}
		if tries == 0 {
			free := g.held.TryFor(g.owner(t.Actor))
			if free == nil {
				return refusal{http.StatusServiceUnavailable, "too many requests are waiting: try again later"}
			}
			defer free()
		}
		select {
		case <-replaced:
		case <-time.After(retryDelay(waited)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takesRequests reports whether the route's worker says so before the route is replaced.
func (r *route) takesRequests(ctx context.Context) bool {
	if r.place == nil || r.place.fresh() {
		return r.place != nil
	}
	select {
	case result := <-r.place.probe():
		return result.Err == nil
	case <-r.replaced:
	case <-ctx.Done():
	}
	return false
}
