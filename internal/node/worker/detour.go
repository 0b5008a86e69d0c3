package worker

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A detour takes the connections of a worker that cannot reach the store through other workers, so that its actors can be
// saved and moved. Those only pass bytes on: TLS and the key stay the worker's own. A nil one is never taken.
type detour struct {
	tls *tls.Config
	// direct is the store without the detour.
	direct blob.Store
	route  atomic.Pointer[route]
}

// A route lasts until ctx ends, and so do its connections.
type route struct {
	via []string
	ctx context.Context
	end context.CancelFunc
	// proven says that the store has answered by it, and not directly.
	proven atomic.Bool
}

func newDetour(config Config) (*detour, error) {
	direct, err := blob.NewS3(config.Store)
	return &detour{tls: config.Identity.ClientTLS(pki.Worker), direct: direct}, err
}

// offer has new connections go through the workers at those addresses, unless there are none or a route is in use.
func (d *detour) offer(via []string) {
	if d == nil || len(via) == 0 {
		return
	}
	r := &route{via: via}
	if r.ctx, r.end = context.WithCancel(context.Background()); !d.route.CompareAndSwap(nil, r) {
		r.end()
	}
}

// taken reports whether the worker depends on others to reach the store.
func (d *detour) taken() bool {
	r := d.current()
	return r != nil && r.proven.Load()
}

func (d *detour) current() *route {
	if d == nil {
		return nil
	}
	return d.route.Load()
}

// check returns the result of a probe of store. It leaves a route that is needless, or that fails, as the leader then offers another.
func (d *detour) check(store blob.Store, probe func(blob.Store) error) error {
	r, err := d.current(), probe(store)
	if r == nil {
		return err
	}
	if err != nil { // It may have met connections from before.
		err = probe(store)
	}
	if err == nil && probe(d.direct) != nil {
		r.proven.Store(true)
	} else {
		d.route.Store(nil)
		r.end()
	}
	return err
}

// dial is [blob.Config.Detour].
func (d *detour) dial(ctx context.Context, address string) (_ net.Conn, taken bool, _ error) {
	r := d.current()
	if r == nil {
		return nil, false, nil
	}
	via := r.via[rand.IntN(len(r.via))]
	conn, err := tunnel.Detour(ctx, d.tls, via, address)
	if err != nil {
		return nil, true, &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("by way of %s: %w", via, err)}
	}
	return detoured{conn, context.AfterFunc(r.ctx, func() { tunnel.Abort(conn) })}, true, nil
}

type detoured struct {
	net.Conn
	forget func() bool
}

// Close drops what has not been sent, as that of any connection to the store does.
func (c detoured) Close() error {
	c.forget()
	tunnel.Abort(c.Conn)
	return nil
}

// serveDetour connects another worker to one of this one's own endpoints of the store, and to nothing else.
func (w *worker) serveDetour(rw http.ResponseWriter, req *http.Request) {
	to := req.PathValue("to")
	if !slices.ContainsFunc(w.Store.Endpoints, func(endpoint string) bool {
		u, err := url.Parse(endpoint)
		return err == nil && to == net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme]))
	}) {
		http.Error(rw, "that is no endpoint of the store", http.StatusForbidden)
		return
	}
	tunnel.Serve(rw, tunnel.Switching, func(accept tunnel.Accepter) error {
		store, err := (&net.Dialer{Timeout: peerPatience}).DialContext(req.Context(), "tcp", to)
		if err != nil {
			return err
		}
		defer store.Close()
		peer, err := accept()
		if err == nil {
			tunnel.Join(w.ctx, peer, tunnel.NewSocket(store.(*net.TCPConn)))
		}
		return err
	})
}
