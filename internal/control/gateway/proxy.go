package gateway

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

const (
	// maxHold is how long a request waits for its actor, and maxHeld how many may wait.
	maxHold = 2 * time.Minute
	maxHeld = 20000
	// listenHold is how long it waits for a running actor to listen.
	listenHold = 5 * time.Second
	// newsHold is how long it waits for the route of an actor that may be new, or newly resumed.
	// If the leader then says that the actor runs, it waits up to lateNewsHold.
	newsHold, lateNewsHold = 250 * time.Millisecond, 10 * time.Second
)

// A refusal is a reply of the gateway's own. The actor has not seen the request.
type refusal struct {
	status int
	text   string
}

func (r refusal) Error() string { return r.text }

var errNoRoute = refusal{http.StatusNotFound, "no actor has this URL: stet inspect shows an actor's URLs"}

// A target is the part of a URL that names a port of an actor.
type target struct{ id, port, token string }

// parse splits a request's URL into a target and the escaped path that follows.
func parse(r *http.Request) (t target, path string) {
	if r.Method == http.MethodConnect && r.URL.Path == "" {
		t.token, t.id, _ = strings.Cut(r.URL.Hostname(), ".")
		t.port = r.URL.Port()
		return t, ""
	}
	parts := append(strings.SplitN(r.URL.EscapedPath(), "/", 5), "", "", "", "")
	return target{parts[1], parts[2], parts[3]}, "/" + parts[4]
}

func (r *route) admits(t target) bool {
	port, err := strconv.ParseUint(t.port, 10, 16)
	return r != nil && err == nil && t.token != "" && subtle.ConstantTimeCompare([]byte(r.tokens[uint32(port)]), []byte(t.token)) == 1
}

// ServeHTTP implements http.Handler.
func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	g.requests.Add(1)
	t, path := parse(r)
	switch {
	case t.token == "":
		g.fail(w, r, errNoRoute)
	case r.Method == http.MethodConnect:
		g.serveTCP(w, r, t, "HTTP/1.1 200 OK\r\n\r\n")
	case strings.EqualFold(r.Header.Get("Upgrade"), tunnel.Protocol):
		g.serveTCP(w, r, t, tunnel.Switching)
	default:
		_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/2 is so already.
		proxy := httputil.ReverseProxy{
			Transport: sender{g, t}, BufferPool: tunnel.Buffers, FlushInterval: 5 * time.Millisecond,
			ErrorHandler: g.fail, ErrorLog: g.log,
			Rewrite: func(p *httputil.ProxyRequest) {
				plain, _ := url.PathUnescape(path) // EscapedPath made it.
				p.Out.URL = &url.URL{Scheme: "http", Host: "actor:" + t.port, Path: plain, RawPath: path, RawQuery: r.URL.RawQuery, ForceQuery: r.URL.ForceQuery}
				p.SetXForwarded()
				p.Out.Header.Set("X-Forwarded-Prefix", "/"+t.id+"/"+t.port+"/"+t.token)
			},
		}
		proxy.ServeHTTP(w, r)
	}
}

func (g *gateway) fail(w http.ResponseWriter, _ *http.Request, err error) {
	r, refused := errors.AsType[refusal](err)
	if !refused {
		r = refusal{http.StatusBadGateway, "the actor gave no reply, and may have received the request: send it again only if that is safe"}
	}
	g.failures.WithLabelValues(strconv.Itoa(r.status)).Inc()
	w.Header().Set("Stet-Delivered", map[bool]string{true: "no", false: "maybe"}[refused])
	http.Error(w, "stet: "+r.text, r.status)
}

func (g *gateway) serveTCP(w http.ResponseWriter, r *http.Request, t target, reply string) {
	if r.ProtoMajor != 1 {
		g.fail(w, r, refusal{http.StatusHTTPVersionNotSupported, "raw TCP needs HTTP/1.1"})
		return
	}
	// A client that sends its bytes and shuts down its side without waiting has not left.
	ctx := context.WithoutCancel(r.Context())
	var actor tunnel.Conn
	var at *place
	err := g.hold(ctx, t, func(p *place) (final bool, err error) {
		actor, err = p.open(ctx, t.port)
		at = p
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
	tunnel.Join(at.ctx, client, actor)
}

// A sender is the transport of one request.
type sender struct {
	gateway *gateway
	target  target
}

func (s sender) RoundTrip(r *http.Request) (res *http.Response, err error) {
	var sent atomic.Bool
	r = r.WithContext(trackSending(r.Context(), &sent))
	if r.Body != nil {
		r.Body = io.NopCloser(r.Body) // A try that sends nothing leaves it for the next.
	}
	err = s.gateway.hold(r.Context(), s.target, func(p *place) (bool, error) {
		res, err = p.transport().RoundTrip(r) //nolint:bodyclose // The caller's to close.
		return sent.Load(), err
	})
	return res, err
}

// hold calls try with a place that takes requests, as often as it takes for try's result to be final.
func (g *gateway) hold(ctx context.Context, t target, try func(*place) (final bool, err error)) error {
	began := time.Now()
	var refusedAt time.Time
	runs := sync.OnceValue(func() bool { return g.leaderSeesRunning(ctx, t.id) })
	noNews := func(waited time.Duration) bool {
		return waited > lateNewsHold || waited > newsHold && !runs()
	}
	for tries := 0; ; tries++ {
		r, waited := g.route(t.id), time.Since(began)
		var replaced chan struct{}
		switch admitted := r.admits(t); {
		case waited > maxHold:
			return refusal{http.StatusServiceUnavailable, fmt.Sprintf("the actor has not run for %v: stet inspect says why", maxHold)}
		case !admitted && (r != nil || g.loaded.Load() && noNews(waited)):
			return errNoRoute
		case !admitted:
		case r.asleep:
			replaced = r.replaced
			r.wake()
		case r.rest != "" && noNews(waited):
			return refusal{http.StatusServiceUnavailable, "the actor is not running: its state is " + r.rest}
		default:
			if replaced = r.replaced; !r.takesRequests(ctx) {
				break
			}
			final, err := try(r.place)
			if final {
				return err
			}
			if !errors.Is(err, tunnel.ErrRefused) {
				refusedAt = time.Time{}
			} else if refusedAt.IsZero() {
				refusedAt = time.Now()
			} else if time.Since(refusedAt) > listenHold {
				return refusal{http.StatusBadGateway, "nothing listens on port " + t.port + " of the actor"}
			}
		}
		if tries == 0 {
			defer g.held.Add(-1)
			if g.held.Add(1) > maxHeld {
				return refusal{http.StatusServiceUnavailable, "too many requests are waiting: try again later"}
			}
		}
		select {
		case <-replaced:
		case <-time.After(min(10*time.Millisecond+waited/10, 250*time.Millisecond)):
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
